package kestrel.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/**
 * A listing's names, and exact conversion between decimal text and ticks, lots and units. Immutable. What the venue
 * would reject throws a {@link ClientException} with the {@link Reason}; text that is not a plain decimal number throws
 * {@link NumberFormatException}.
 */
public final class Markets {

    private record Sizes(List<Step> ticks, List<Step> lots, List<Step> units) {}

    private final Listing listing;
    private final Map<String, Pair> pairs = new HashMap<>();
    private final Map<String, Asset> assets = new HashMap<>();
    /** Made at first use, since a process may hold thousands of clients that convert nothing. A race only repeats that. */
    private @Nullable Sizes sizes;

    public Markets(Listing listing) {
        this.listing = listing;
        listing.pairs().forEach(pair -> pairs.put(pair.name(), pair));
        listing.assets().forEach(asset -> assets.put(asset.name(), asset));
    }

    public Listing listing() {
        return listing;
    }

    /** Whichever of the two has the later listing. Pairs and assets are only ever added. */
    public Markets orLater(Markets other) {
        boolean lacksSome = other.listing.pairs().size() > listing.pairs().size()
                || other.listing.assets().size() > listing.assets().size();
        return lacksSome ? other : this;
    }

    public Pair pair(int id) {
        return listing.pairs().get(id);
    }

    public Pair pair(String name) {
        Pair pair = pairs.get(name);
        if (pair == null) {
            throw new ClientException(Reason.UNKNOWN_PAIR, name);
        }
        return pair;
    }

    /** For a request: the pair's id, or else the name's {@link UnlistedPair} code, which leaves the verdict to funds. */
    public int pairOrCode(String name) {
        Pair pair = pairs.get(name);
        return pair == null ? UnlistedPair.code(name) : pair.id();
    }

    public Asset asset(int id) {
        return listing.assets().get(id);
    }

    public Asset asset(String name) {
        Asset asset = assets.get(name);
        if (asset == null) {
            throw new ClientException(Reason.UNKNOWN_ASSET, name);
        }
        return asset;
    }

    public Step tickSize(int pair) {
        return sizes().ticks.get(pair);
    }

    public Step lotSize(int pair) {
        return sizes().lots.get(pair);
    }

    public Step unitSize(int asset) {
        return sizes().units.get(asset);
    }

    public long ticks(int pair, CharSequence price) {
        return steps(price, tickSize(pair), Reason.BAD_PRICE, Reason.OFF_TICK);
    }

    public long lots(int pair, CharSequence quantity) {
        return steps(quantity, lotSize(pair), Reason.BAD_QUANTITY, Reason.OFF_LOT);
    }

    /** A positive amount of an asset. */
    public long units(int asset, CharSequence amount) {
        return steps(amount, unitSize(asset), Reason.BAD_AMOUNT, Reason.BAD_AMOUNT);
    }

    public String priceText(int pair, long ticks) {
        return text(ticks, tickSize(pair));
    }

    public String quantityText(int pair, long lots) {
        return text(lots, lotSize(pair));
    }

    public String amountText(int asset, long units) {
        return text(units, unitSize(asset));
    }

    public String feeText(Report fill) {
        return fill.side == null ? "0" : amountText(pair(fill.pair).receivedAsset(fill.side), fill.fee);
    }

    public String rebateText(Report fill) {
        return fill.side == null ? "0" : amountText(pair(fill.pair).paidAsset(fill.side), fill.rebate);
    }

    /** Empty only for a replace that locked more, on an account whose reports the client does not get. */
    public String lockedText(Report accepted) {
        if (accepted.locked == 0) {
            return "0";
        }
        return accepted.side == null ? "" : amountText(pair(accepted.pair).paidAsset(accepted.side), accepted.locked);
    }

    private Sizes sizes() {
        Sizes known = sizes;
        if (known == null) {
            known = new Sizes(Step.ticks(listing), Step.lots(listing), Step.units(listing));
            sizes = known;
        }
        return known;
    }

    private static long steps(CharSequence text, Step step, Reason notPositive, Reason offGrid) {
        Amount amount = new Amount();
        if (!amount.parseSigned(text)) {
            throw new NumberFormatException("not a decimal number: " + text);
        }
        long count = amount.count(step);
        if (count == Amount.NOT_POSITIVE) {
            throw new ClientException(notPositive, text + " is not positive");
        } else if (count == Amount.OFF_GRID) {
            throw new ClientException(offGrid, text + " is not a multiple of " + text(1, step));
        } else if (count == Amount.TOO_LARGE) {
            throw new ClientException(Reason.OVERFLOW, text + " is too large");
        }
        return count;
    }

    private static String text(long count, Step step) {
        return new TextBuffer(Long.SIZE).multiple(count, step).toString();
    }
}
