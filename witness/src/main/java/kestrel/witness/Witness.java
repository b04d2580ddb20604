package kestrel.witness;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.checker.History;
import kestrel.checker.Liquidity;
import kestrel.client.Client;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;

/** Records one thread's clients in a {@link History}. Requests and reports cost no allocation. */
public final class Witness {
    private final History history;

    public Witness(History history) {
        this.history = history;
    }

    /** Call it for each request that {@link Client#offer} took, before the client's next step. */
    public void sent(Request request) {
        long account = request.account;
        long id = request.clientOrderId;
        switch (request.action) {
            case NEW -> {
                if (request.market) {
                    history.sentMarket(
                            account, id, request.pair, Terms.of(request.side), request.quantity, request.maxSpend);
                } else {
                    history.sentLimit(
                            account,
                            id,
                            request.pair,
                            Terms.of(request.side),
                            Terms.of(request.tif),
                            request.price,
                            request.quantity);
                }
            }
            case MASS_CANCEL, REMOVE ->
                throw new IllegalArgumentException("the checker does not know " + request.action);
            case CANCEL -> history.sentCancel(account, id, request.pair, request.target);
            case REPLACE ->
                history.sentReplace(account, id, request.pair, request.target, request.price, request.quantity);
        }
    }

    public void heard(Report report) {
        long account = report.account;
        long id = report.clientOrderId;
        int pair = report.pair;
        switch (report.event) {
            case REFUSED -> history.refused(account, id, pair);
            case REJECTED -> history.rejected(account, id, pair, Terms.of(requireNonNull(report.reason)));
            case ACCEPTED -> history.accepted(account, id, pair, report.pairSeq, report.locked);
            case RESTING ->
                history.resting(
                        account,
                        id,
                        pair,
                        report.pairSeq,
                        Terms.of(requireNonNull(report.side)),
                        report.price,
                        report.quantity);
            case FILL ->
                history.fill(
                        account,
                        id,
                        pair,
                        report.pairSeq,
                        Terms.of(requireNonNull(report.side)),
                        report.price,
                        report.quantity,
                        report.tradeSeq,
                        report.maker ? Liquidity.MAKER : Liquidity.TAKER,
                        report.fee);
            case DONE -> history.done(account, id, pair, report.pairSeq, Terms.of(requireNonNull(report.outcome)));
            // The checker will find the request unanswered.
            case UNKNOWN -> {}
        }
    }

    /** Reads an account's balances, and records the answer. */
    public CompletableFuture<List<Balance>> read(Client client, long account) {
        return read(account, () -> client.balances(account));
    }

    /** The same, by any means. */
    public CompletableFuture<List<Balance>> read(long account, Supplier<CompletableFuture<List<Balance>>> reading) {
        long token = history.readStarted();
        return reading.get().whenComplete((rows, failure) -> {
            if (failure != null) {
                history.readFailed(token);
                return;
            }
            for (Balance row : rows) {
                history.readBalance(token, row.asset(), row.total(), row.available(), row.locked());
            }
            history.readAnswered(token, account, true);
        });
    }

    /**
     * Starts to record a batch of transfers that may race with trading. Call this before the batch is first sent, and
     * {@link #transferred} once a sending of it has succeeded.
     */
    public long transferring() {
        return history.transfersStarted();
    }

    public void transferred(long token, List<Call.Transfers.Row> rows, TransferBatch.Result result) {
        Set<Long> failed = new HashSet<>();
        result.failures().forEach(failure -> failed.add(failure.row()));
        for (int i = 0; i < rows.size(); i++) {
            if (!failed.contains((long) i)) {
                Call.Transfers.Row row = rows.get(i);
                history.transferApplied(token, row.account(), row.asset(), row.units());
            }
        }
        history.transfersEnded(token);
    }
}
