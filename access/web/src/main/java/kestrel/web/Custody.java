package kestrel.web;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.Markets;
import kestrel.client.TransferBatch;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Call;

/**
 * Deposits and withdrawals. Each is a batch of one row whose id is the caller's reference, so funds decides it once. A 400
 * has not reached funds and leaves the reference unused; a 422 is that reference's answer for good.
 */
final class Custody {
    /** What a spreadsheet shows as it is. */
    private static final Pattern REFERENCE =
            Pattern.compile("[A-Za-z0-9]([ -~]{0," + (Call.Transfers.MAX_TEXT_CHARS - 2) + "}[!-~])?");

    private Custody() {}

    static CompletableFuture<Calls.Body> move(
            boolean withdrawing, Fields fields, ThreadContext thread, Key key, Client client) {
        String reference = fields.text(Field.REFERENCE);
        if (!REFERENCE.matcher(reference).matches()) {
            throw HttpError.malformed("reference has up to " + Call.Transfers.MAX_TEXT_CHARS
                    + " printable ASCII characters, starts with a letter or digit, and does not end with a space");
        }
        // The venue may take out the fees that it has earned.
        long account = fields.count(Field.ACCOUNT, withdrawing ? Listing.FEE_ACCOUNT : 1, Long.MAX_VALUE, 0);
        if (!key.allows(Key.Access.TRANSFER, account)) {
            throw HttpError.of(
                    Reason.FORBIDDEN, "this needs a transfer key or an operator's key for account " + account);
        }
        Markets markets = thread.markets();
        Asset asset;
        try {
            asset = markets.asset(fields.text(Field.ASSET));
        } catch (ClientException _) {
            return failUnlisted(markets, thread);
        }
        long units = units(fields, asset, markets);
        var row = new Call.Transfers.Row(account, asset.id(), withdrawing ? -units : units);
        return client.transfer(new TransferBatch(reference, List.of(row)), _ -> {})
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(explain(failure)))
                .thenApply(result -> {
                    if (!result.failures().isEmpty()) {
                        Reason reason = result.failures().getFirst().reason();
                        throw HttpError.of(
                                reason,
                                "nothing was moved (" + Words.of(reason)
                                        + "), and this reference always gets that answer; use a new one to try again");
                    }
                    return (_, out) -> {
                        out.text("reference", reference).text("kind", withdrawing ? "withdrawal" : "deposit");
                        out.number("account", account).text("asset", asset.name());
                        out.amount("amount", units, markets.unitSize(asset.id()));
                        out.flag("repeated", result.repeated() > 0);
                        if (result.isOnlyBooked()) {
                            out.flag("booked_only", true);
                        }
                        Epochs.write(result.epoch(), result.drill(), out);
                    };
                });
    }

    /** Another gateway may know the asset, and may have applied this very transfer. */
    private static CompletableFuture<Calls.Body> failUnlisted(Markets markets, ThreadContext thread) {
        return thread.loop.apis().hasWholeListing(markets, thread.loop).thenApply(sure -> {
            throw sure
                    ? new HttpError(400, Words.of(Reason.UNKNOWN_ASSET), "there is no such asset; /v1/listing has them")
                    : HttpError.of(
                            Reason.NOT_READY, "the gateway may not have had the latest assets; send the same again");
        });
    }

    private static long units(Fields fields, Asset asset, Markets markets) {
        try {
            return markets.units(asset.id(), fields.text(Field.AMOUNT));
        } catch (NumberFormatException _) {
            throw HttpError.malformed("amount must be a plain decimal string, like \"64000.5\"");
        } catch (ClientException e) {
            throw new HttpError(400, Words.of(Reason.BAD_AMOUNT), String.valueOf(e.getMessage()));
        }
    }

    private static Throwable explain(Throwable failure) {
        return HttpError.of(failure).code().equals(Words.of(Reason.BATCH_MISMATCH))
                ? new HttpError(409, "duplicate_reference", "the reference has been used for another transfer")
                : failure;
    }
}
