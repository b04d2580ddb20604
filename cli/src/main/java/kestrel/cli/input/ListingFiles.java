package kestrel.cli.input;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.cluster.CommandException;
import kestrel.protocol.Asset;
import kestrel.protocol.Breaker;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.operate.BreakerChange;
import kestrel.protocol.operate.ListingRules;
import org.jspecify.annotations.Nullable;

/** Turns the assets and pairs files into a listing. Pairs go to the shards in turn. */
public final class ListingFiles {
    public static final int STANDARD_PAIRS = 400;

    private static final Header ASSETS = Header.of("asset,decimals");
    private static final Header PAIRS = Header.of(
            "pair,base,quote,tick_size,lot_size",
            "maker_fee_bps",
            "taker_fee_bps",
            "market_band_bps",
            "collar_bps",
            "min_value",
            "max_quantity",
            "breaker_bps",
            "breaker_window_ms",
            "breaker_pause_ms");
    private static final int MAX_LISTED = 10_000;
    private static final String NOT_AN_ASSET =
            "looks like a row of totals; delete the row, or list an asset of that name with kestrel asset add";

    private static final List<String> DEFAULT_BASES = List.of("BTC", "ETH", "SOL", "XRP");
    private static final String DEFAULT_QUOTE = "USD";
    private static final BigDecimal DEFAULT_TICK = new BigDecimal("0.01");
    private static final BigDecimal DEFAULT_LOT = new BigDecimal("0.0001");
    private static final List<String> STANDARD_QUOTES = List.of(DEFAULT_QUOTE, "EUR", "GBP", "JPY");
    private static final int STANDARD_MAKER_BPS = 1;
    private static final int STANDARD_TAKER_BPS = 4;

    private final int shards;
    /** For a pair that names none. */
    private final Breaker breaker;

    private final List<Asset> assets = new ArrayList<>();
    private final List<Pair> pairs = new ArrayList<>();
    private final Names assetIds = new Names(List.of());
    private final Names pairIds = new Names(List.of());

    private ListingFiles(int shards, Breaker breaker) {
        this.breaker = breaker;
        this.shards = shards;
    }

    /** A few coins against the dollar, without fees, in one funds partition. */
    public static Listing small(int shards) {
        return read(null, null, 1, shards);
    }

    /** For a test cluster. */
    public static Listing read(@Nullable Path assetsFile, @Nullable Path pairsFile, int partitions, int shards) {
        return read(assetsFile, pairsFile, partitions, shards, Breaker.NONE);
    }

    /** Without a pairs file, lists a few coins against the dollar. */
    public static Listing read(
            @Nullable Path assetsFile, @Nullable Path pairsFile, int partitions, int shards, Breaker breaker) {
        ListingFiles files = new ListingFiles(shards, breaker);
        if (assetsFile != null) {
            CsvInput.read(assetsFile, ASSETS, files::readAsset);
        }
        if (pairsFile == null) {
            DEFAULT_BASES.forEach(base -> files.addDefaultPair(base, DEFAULT_QUOTE, 0, 0));
        } else {
            CsvInput.read(pairsFile, PAIRS, files::readPair);
        }
        if (files.pairs.isEmpty()) {
            throw new CommandException(pairsFile + ": lists no pair");
        }
        return new Listing(partitions, shards, List.copyOf(files.assets), List.copyOf(files.pairs));
    }

    /** For a test cluster. */
    public static Listing standard(int pairs, int partitions, int shards) {
        return standard(pairs, partitions, shards, Breaker.NONE);
    }

    /**
     * The venue at its usual size, with fees: the default coins and made-up ones, against the dollar and then against
     * three more currencies.
     */
    public static Listing standard(int pairs, int partitions, int shards, Breaker breaker) {
        if (pairs > MAX_LISTED) {
            throw new CommandException("at most " + MAX_LISTED + " pairs can be listed");
        }
        ListingFiles files = new ListingFiles(shards, breaker);
        int bases = Math.max(DEFAULT_BASES.size(), Math.ceilDiv(pairs, STANDARD_QUOTES.size()));
        for (int id = 0; id < pairs; id++) {
            int base = id % bases;
            String baseName = base < DEFAULT_BASES.size() ? DEFAULT_BASES.get(base) : "COIN" + base;
            files.addDefaultPair(baseName, STANDARD_QUOTES.get(id / bases), STANDARD_MAKER_BPS, STANDARD_TAKER_BPS);
        }
        return new Listing(partitions, shards, List.copyOf(files.assets), List.copyOf(files.pairs));
    }

    private void readAsset(CsvInput row) {
        // No other file takes such a row for data, since it lacks an account or assets.
        if (CsvInput.isLabelOfTotals(row.text(ASSETS.column("asset")))) {
            throw row.badValue(ASSETS.column("asset"), NOT_AN_ASSET);
        }
        String name = newName(row, ASSETS.column("asset"), assetIds, assets.size());
        int decimals = (int) row.integer(ASSETS.column("decimals"), 0, Integer.MAX_VALUE);
        ListingRules.checkDecimals(name, decimals);
        assets.add(new Asset(assetIds.add(name), name, decimals));
    }

    private void readPair(CsvInput row) {
        String name = newName(row, PAIRS.column("pair"), pairIds, pairs.size());
        Asset base = asset(Names.read(row, PAIRS.column("base")));
        Asset quote = asset(Names.read(row, PAIRS.column("quote")));
        if (base.equals(quote)) {
            throw row.badValue(PAIRS.column("quote"), "is also the base");
        }
        BigDecimal tick = size(row, PAIRS.column("tick_size"));
        BigDecimal lot = size(row, PAIRS.column("lot_size"));
        Pair pair = newPair(
                name,
                base,
                quote,
                units(row, PAIRS.column("lot_size"), base, lot, ""),
                units(row, PAIRS.column("tick_size"), quote, tick.multiply(lot), "times the lot size "),
                bps(row, "maker_fee_bps", 0, Pair.BPS),
                bps(row, "taker_fee_bps", 0, Pair.BPS),
                bps(row, "market_band_bps", Pair.DEFAULT_MARKET_BAND_BPS, Pair.MAX_MARKET_BAND_BPS));
        ListingRules.checkFees(pair, base);
        pairs.add(pair.withProtection(PairTerms.protection(
                pair,
                base,
                quote,
                bps(row, "collar_bps", 0, Protection.MAX_COLLAR_BPS),
                amountOrZero(row, "min_value"),
                amountOrZero(row, "max_quantity"),
                new BreakerChange(
                        given(row, "breaker_bps", Breaker.MAX_BPS),
                        given(row, "breaker_window_ms", Breaker.MAX_MILLIS),
                        given(row, "breaker_pause_ms", Breaker.MAX_MILLIS)))));
    }

    /** The grid is made coarser where the assets file gives an asset few decimals. */
    private void addDefaultPair(String baseName, String quoteName, int maker, int taker) {
        Asset base = asset(baseName);
        Asset quote = asset(quoteName);
        BigDecimal lot = DEFAULT_LOT.max(base.amount(1));
        BigDecimal tickLot = DEFAULT_TICK.multiply(lot).max(quote.amount(1));
        String name = base.name() + "-" + quote.name();
        pairs.add(newPair(
                name, base, quote, base.units(lot), quote.units(tickLot), maker, taker, Pair.DEFAULT_MARKET_BAND_BPS));
    }

    private Pair newPair(
            String name, Asset base, Asset quote, long lotUnits, long tickLotUnits, int maker, int taker, int band) {
        int id = pairIds.add(name);
        return new Pair(id, name, base.id(), quote.id(), lotUnits, tickLotUnits, maker, taker, band, id % shards)
                .withProtection(Protection.NONE.with(breaker));
    }

    private Asset asset(String name) {
        if (assetIds.find(name) == Names.UNKNOWN) {
            assets.add(new Asset(assetIds.add(name), name, Asset.DEFAULT_DECIMALS));
        }
        return assets.get(assetIds.find(name));
    }

    private static String newName(CsvInput row, int column, Names known, int count) {
        String name = Names.read(row, column);
        if (known.find(name) != Names.UNKNOWN) {
            throw row.badValue(column, "is listed twice");
        }
        if (count == MAX_LISTED) {
            throw row.badValue(column, "is one more than the " + MAX_LISTED + " that can be listed");
        }
        return name;
    }

    private static BigDecimal size(CsvInput row, int column) {
        BigDecimal size = row.step(column).value();
        if (size.signum() <= 0) {
            throw row.badValue(column, "is not positive");
        }
        return size;
    }

    private static long units(CsvInput row, int column, Asset asset, BigDecimal amount, String times) {
        try {
            return asset.units(amount);
        } catch (ArithmeticException _) {
            throw row.badValue(column, times + asset.whyNotUnits());
        }
    }

    private static BigDecimal amountOrZero(CsvInput row, String name) {
        return row.has(PAIRS.column(name)) ? row.amount(PAIRS.column(name)).value() : BigDecimal.ZERO;
    }

    private static int bps(CsvInput row, String name, int otherwise, int max) {
        return Objects.requireNonNullElse(given(row, name, max), otherwise);
    }

    private static @Nullable Integer given(CsvInput row, String name, int max) {
        int column = PAIRS.column(name);
        return row.has(column) ? (int) row.integer(column, 0, max) : null;
    }
}
