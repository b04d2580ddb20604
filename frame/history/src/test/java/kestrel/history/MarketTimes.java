package kestrel.history;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.runtime.FolderDisk;

/**
 * Writes a ledger to real files, indexes it, and times each kind of question as settlement's worker answers it. The arguments are an
 * empty folder, the number of trades, and the days that they span. Of 400 pairs the first has a quarter of the trades.
 */
final class MarketTimes {
    private static final int PAIRS = 400;
    private static final int SEGMENT_BYTES = 16 << 20;
    private static final int REVERSALS = 100;
    private static final int QUESTIONS = 400;
    private static final long MINUTE = 60_000_000;
    private static final long START_MICROS = 1_800_000_000_000_000L;

    private final Random random = new Random();
    private final long[] lastSeqs = new long[PAIRS];
    private final LogFiles files = new LogFiles();
    private final long spanMicros;
    private final MarketIndex index;
    private final MarketParts parts;

    private MarketTimes(Path folder, long trades, long days) {
        spanMicros = days * 1440 * MINUTE;
        FolderDisk disk = new FolderDisk(folder);
        Folder ledger = new Folder(disk, "ledger", 7);
        long end = write(ledger, trades);
        files.open(new Segments(ledger), () -> null, end);
        Folder indexFolder = new Folder(disk, "index", 7);
        LedgerIndex stretches = new LedgerIndex(new Drafts(indexFolder, "twin", _ -> true), SEGMENT_BYTES);
        index = new MarketIndex(new Drafts(indexFolder, "twin", _ -> true), stretches);
        long start = processorNanos();
        while (stretches.hasWork(end)) {
            stretches.work(files, false);
        }
        long between = processorNanos();
        while (index.hasWork()) {
            index.work(files, false);
        }
        System.out.printf(
                "ledger %d MB; processor ns a trade: its index %d, the market's %d%n",
                end / 1_000_000, (between - start) / trades, (processorNanos() - between) / trades);
        parts = new MarketParts(index);
    }

    public static void main(String[] arguments) {
        new MarketTimes(Path.of(arguments[0]), Long.parseLong(arguments[1]), Long.parseLong(arguments[2])).run();
    }

    private void run() {
        time("first", 1, () -> MarketQuery.tickers(List.of()));
        time("tickers", QUESTIONS, () -> MarketQuery.tickers(List.of()));
        time("trades", QUESTIONS, () -> {
            int pair = somePair();
            return MarketQuery.trades(List.of(pair), random.nextLong(1, lastSeqs[pair] + 2), 1000);
        });
        for (long minutes : new long[] {1, 15, 240, 1440}) {
            long width = minutes * MINUTE;
            time(minutes + " min", QUESTIONS, () -> {
                long from = random.nextBoolean()
                        ? MarketQuery.LATEST
                        : (START_MICROS + random.nextLong(spanMicros)) / width * width;
                return MarketQuery.candles(List.of(somePair()), width, from, Long.MAX_VALUE, 1000);
            });
        }
        time(
                "stream",
                QUESTIONS / 4,
                () -> MarketQuery.candles(List.of(), MINUTE, MarketQuery.LATEST, Long.MAX_VALUE, 2));
    }

    private void time(String name, int count, Supplier<MarketQuery> queries) {
        long[] wall = new long[count];
        long[] processor = new long[count];
        for (int i = 0; i < count; i++) {
            MarketQuery query = queries.get();
            wall[i] = -System.nanoTime();
            processor[i] = -processorNanos();
            parts.catchUp(index.view(), files);
            MarketSearch.run(query, parts, Stamp.at(START_MICROS + spanMicros)).write(new Encoder());
            parts.rest();
            processor[i] += processorNanos();
            wall[i] += System.nanoTime();
        }
        Arrays.sort(wall);
        Arrays.sort(processor);
        System.out.printf(
                "%s: ms p50/p99 %.1f/%.1f, processor %.1f/%.1f%n",
                name,
                wall[count / 2] / 1e6,
                wall[count * 99 / 100] / 1e6,
                processor[count / 2] / 1e6,
                processor[count * 99 / 100] / 1e6);
    }

    /** Returns the ledger's end. */
    private long write(Folder folder, long trades) {
        Log log = Log.open(
                new Segments(folder),
                Cursor.START,
                new LogOptions(SEGMENT_BYTES, 1 << 20, 0),
                new LedgerSearchTest.AtOnce(),
                new LedgerSearchTest.AtOnce());
        Encoder entry = new Encoder();
        LedgerWriter writer = new LedgerWriter();
        LedgerTrade trade = new LedgerTrade();
        for (long made = 0; made < trades; made += 4) {
            long stamp = Stamp.at(START_MICROS + (long) ((double) made / trades * spanMicros));
            writer.wrap(entry.clear(), 0);
            for (int i = 0; i < 4; i++) {
                writer.trade(next(trade));
            }
            if (random.nextLong(trades / 4) < REVERSALS) {
                writer.operation(new Operated("key", stamp, ReverseTrade.of(stamp, trade)));
            }
            log.append(stamp, new Decoder().wrap(entry));
            if (made % 16_384 == 0) {
                log.spill();
            }
        }
        log.flush();
        return log.stored();
    }

    private LedgerTrade next(LedgerTrade trade) {
        trade.pair = somePair();
        trade.tradeSeq = ++lastSeqs[trade.pair];
        trade.pairSeq = 8 * trade.tradeSeq;
        trade.makerAccount = random.nextInt(1, 1000);
        trade.takerAccount = random.nextInt(1000, 2_000_000);
        trade.makerOrder = trade.pairSeq;
        trade.takerOrder = trade.pairSeq;
        trade.price = 100_000L + random.nextInt(200);
        trade.takerLimit = trade.price;
        trade.quantity = random.nextInt(1, 1000);
        trade.makerTotal = trade.quantity;
        trade.takerTotal = trade.quantity;
        trade.baseUnits = 1000 * trade.quantity;
        trade.quoteUnits = trade.price * trade.quantity;
        trade.takerSide = random.nextBoolean() ? Side.BUY : Side.SELL;
        return trade;
    }

    private int somePair() {
        return random.nextInt(4) == 0 ? 0 : (int) Math.pow(PAIRS, random.nextDouble());
    }

    private static long processorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
