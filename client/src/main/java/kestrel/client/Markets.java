package kestrel.client;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;

/**
 * A listing's names, and exact conversion between decimal text and ticks, lots and units. Immutable. What the venue
 * would reject throws a {@link ClientException} with the {@link Reason}; text that is not a plain decimal number throws
 * {@link NumberFormatException}.
 */
public final class Markets {
    private static final Pattern DECIMAL = Pattern.compile("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)");
    private static final int MAX_NUMBER_CHARS = 100;

    private final Listing listing;
    private final Map<String, Pair> pairs = new HashMap<>();
    private final Map<String, Asset> assets = new HashMap<>();
    private final BigDecimal[] tickSizes;
    private final BigDecimal[] lotSizes;

    public Markets(Listing listing) {
        this.listing = listing;
        listing.pairs().forEach(pair -> pairs.put(pair.name(), pair));
        listing.assets().forEach(asset -> assets.put(asset.name(), asset));
        tickSizes = listing.pairs().stream().map(listing::tickSize).toArray(BigDecimal[]::new);
        lotSizes = listing.pairs().stream().map(listing::lotSize).toArray(BigDecimal[]::new);
    }

    public Listing listing() {
        return listing;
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

    public long ticks(int pair, String price) {
        return steps(price, tickSizes[pair], Reason.BAD_PRICE, Reason.OFF_TICK);
    }

    public long lots(int pair, String quantity) {
        return steps(quantity, lotSizes[pair], Reason.BAD_QUANTITY, Reason.OFF_LOT);
    }

    /** A positive amount of an asset. */
    public long units(int asset, String amount) {
        return steps(amount, asset(asset).amount(1), Reason.BAD_AMOUNT, Reason.BAD_AMOUNT);
    }

    public String priceText(int pair, long ticks) {
        return text(tickSizes[pair].multiply(BigDecimal.valueOf(ticks)));
    }

    public String quantityText(int pair, long lots) {
        return text(lotSizes[pair].multiply(BigDecimal.valueOf(lots)));
    }

    public String amountText(int asset, long units) {
        return text(asset(asset).amount(units));
    }

    public String feeText(Report fill) {
        return fill.side == null ? "0" : amountText(pair(fill.pair).receivedAsset(fill.side), fill.fee);
    }

    /** Empty only for a replace that locked more, on an account whose reports the client does not get. */
    public String lockedText(Report accepted) {
        if (accepted.locked == 0) {
            return "0";
        }
        return accepted.side == null ? "" : amountText(pair(accepted.pair).paidAsset(accepted.side), accepted.locked);
    }

    private static long steps(String text, BigDecimal step, Reason notPositive, Reason offGrid) {
        if (text.length() > MAX_NUMBER_CHARS || !DECIMAL.matcher(text).matches()) {
            throw new NumberFormatException("not a decimal number: " + text);
        }
        BigDecimal value = new BigDecimal(text);
        if (value.signum() <= 0) {
            throw new ClientException(notPositive, text + " is not positive");
        }
        BigDecimal whole = value.divide(step, 0, RoundingMode.DOWN);
        if (whole.multiply(step).compareTo(value) != 0) {
            throw new ClientException(offGrid, text + " is not a multiple of " + text(step));
        }
        try {
            return whole.longValueExact();
        } catch (ArithmeticException _) {
            throw new ClientException(Reason.OVERFLOW, text + " is too large");
        }
    }

    private static String text(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
