package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.platform.DiskFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.market.Print;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

/** Holds trades, candles and tickers by the index to a plain reading of the trades that were written. */
class MarketSearchTest {
    private static final int SEGMENT_BYTES = 2048;
    private static final long MINUTE = 60_000_000;
    private static final long[] WIDTHS = {1, 5, 15, 60, 240, 1440};

    /** Pair 0 is too busy for large parts to keep its series, 2 is nearly idle, and 3 never trades. Pair 1's sums pass 63 bits. */
    private static final int PAIRS = 4;

    private record Written(int pair, long position, Print trade) {}

    private final SimDisk disk = new SimDisk(new Random(1));
    private final Folder indexFolder = new Folder(disk, "index", 7);
    private final Drafts drafts = new Drafts(indexFolder, "twin", _ -> true);
    private final LogFiles files = new LogFiles();
    private final List<Written> written = new ArrayList<>();
    private final Set<TradeId> reversed = new HashSet<>();
    private Random random = new Random(1);
    private Folder ledgerFolder = new Folder(disk, "ledger", 7);
    private Log log = openLog();
    private long[] lastSeqs = new long[PAIRS];
    private long micros = 1_800_000_000_000_000L;
    private LedgerIndex stretches = new LedgerIndex(drafts, SEGMENT_BYTES);
    private MarketIndex index = new MarketIndex(drafts, stretches);
    private MarketParts parts = new MarketParts(index);

    @Test
    void everyAnswerIsRightWhileTheLedgerAndItsIndexGrow() {
        for (int entries : new int[] {0, 1, 30, 300, 5, 3000, 5}) {
            write(entries);
            requireRightAnswers();
            indexAll();
            requireRightAnswers();
        }
        assertThat(index.view().roots().getFirst().name().level()).isEqualTo(2);
    }

    @Test
    void aProcessThatStartsReadsNoOldEntryAndWritesNoFile() {
        write(1500);
        indexAll();
        List<String> names = disk.list("index");
        disk.delete(ledgerFolder.numbered(0, ".segment"));

        index = new MarketIndex(drafts, stretches);
        parts = new MarketParts(index);
        open();
        index.work(files, false);

        assertThat(index.hasWork()).isFalse();
        assertThat(disk.list("index")).isEqualTo(names);
        requireRightAnswers();
    }

    @Test
    void filesThatAreDamagedOrMissingGiveNoWrongAnswerAndAreMadeAgain() {
        write(1500);
        indexAll();
        for (String name : disk.list("index")) {
            if (name.contains(".market") && random.nextInt(4) == 0) {
                disk.delete("index/" + name);
            } else if (name.contains(".market")) {
                try (DiskFile file = disk.open("index/" + name)) {
                    file.write(random.nextLong(file.size() - 8), new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, 0, 8);
                }
            }
        }

        assertThatThrownBy(this::requireRightAnswers).isInstanceOf(MarketFile.Damaged.class);
        for (int repairs = 0; ; repairs++) {
            assertThat(repairs).isLessThan(disk.list("index").size());
            try {
                requireRightAnswers();
                return;
            } catch (MarketFile.Damaged damaged) {
                index.onDamaged(damaged.span);
                parts.forget();
                indexAll();
            }
        }
    }

    @Test
    void theFilesOfAnotherHistoryAreReplaced() {
        write(500);
        indexAll();

        random = new Random(2);
        written.clear();
        reversed.clear();
        lastSeqs = new long[PAIRS];
        ledgerFolder = new Folder(disk, "restored", 7);
        log = openLog();
        write(500);
        restart();
        indexAll();

        requireRightAnswers();
    }

    @Test
    void historyBeginsAfterALostPartOfTheLedgerAndSaysSo() {
        write(500);
        indexAll();
        disk.delete(ledgerFolder.numbered(ledgerFolder.numbers(".segment").get(8), ".segment"));
        disk.list("index").stream()
                .filter(name -> name.contains(".market"))
                .forEach(name -> disk.delete("index/" + name));
        index = new MarketIndex(drafts, stretches);
        parts = new MarketParts(index);
        assertThatThrownBy(this::indexAll).isInstanceOf(LogFiles.Unreadable.class);

        // The lost file may reach into a second stretch, and each loss is first reported.
        for (int reports = 0; index.hasWork(); ) {
            try {
                index.work(files, true);
            } catch (LogFiles.Unreadable _) {
                assertThat(++reports).isOne();
            }
        }

        written.removeIf(each -> each.position < index.view().from());
        assertThat(written).isNotEmpty();
        requireRightAnswers();
        assertThat(ask(MarketQuery.tickers(List.of())).missingBeforeMicros())
                .isEqualTo(written.getFirst().trade.timeMicros());
    }

    private void requireRightAnswers() {
        for (int pair = 0; pair < PAIRS; pair++) {
            List<Print> all = tradesOf(pair);
            for (int i = 0; i < 12; i++) {
                int limit = random.nextInt(1, i % 2 == 0 ? 5 : 1000);
                requireTrades(pair, all, i < 2 ? MarketQuery.LATEST : random.nextLong(1, lastSeqs[pair] + 3), limit);
                requireCandles(
                        pair,
                        all,
                        WIDTHS[i / 2] * MINUTE,
                        i % 2 == 0,
                        random.nextInt(1, random.nextBoolean() ? 5 : 1000));
            }
            requireTicker(pair, all);
        }
    }

    private void requireTrades(int pair, List<Print> all, long from, int limit) {
        List<Print> wanted = from == MarketQuery.LATEST
                ? all.subList(Math.max(0, all.size() - limit), all.size())
                : all.stream()
                        .filter(trade -> trade.tradeSeq() >= from)
                        .limit(limit)
                        .toList();

        assertThat(rows(MarketQuery.trades(List.of(pair), from, limit), pair).trades())
                .isEqualTo(wanted);
    }

    private void requireCandles(int pair, List<Print> all, long width, boolean forwards, int limit) {
        long from = forwards ? someTime() / width * width : MarketQuery.LATEST;
        long to = random.nextBoolean() ? Long.MAX_VALUE : someTime() / width * width;
        List<String> candles = all.stream()
                .filter(trade -> !trade.reversed() && trade.timeMicros() >= from && trade.timeMicros() < to)
                .collect(Collectors.groupingBy(
                        trade -> trade.timeMicros() / width * width, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(period -> describe(period.getKey(), period.getValue()))
                .toList();
        int kept = Math.min(limit, candles.size());

        assertThat(rows(MarketQuery.candles(List.of(pair), width, from, to, limit), pair)
                        .candles())
                .map(MarketSearchTest::describe)
                .isEqualTo(
                        forwards ? candles.subList(0, kept) : candles.subList(candles.size() - kept, candles.size()));
    }

    private void requireTicker(int pair, List<Print> all) {
        long from = (micros - 1440 * MINUTE) / MINUTE * MINUTE;
        List<Print> standing = all.stream().filter(trade -> !trade.reversed()).toList();
        List<Print> day =
                standing.stream().filter(trade -> trade.timeMicros() >= from).toList();

        MarketPage.Rows ticker = rows(MarketQuery.tickers(List.of()), pair);

        assertThat(ticker.candles())
                .map(MarketSearchTest::describe)
                .isEqualTo(day.isEmpty() ? List.of() : List.of(describe(from, day)));
        assertThat(ticker.trades())
                .map(MarketSearchTest::describe)
                .isEqualTo(standing.isEmpty() ? List.of() : List.of(describe(standing.getLast())));
    }

    private static String describe(Print last) {
        return last.tradeSeq() + " " + last.timeMicros() + " " + last.price();
    }

    private static String describe(Candle candle) {
        return List.of(
                        candle.startMicros,
                        candle.open,
                        candle.high,
                        candle.low,
                        candle.close,
                        candle.lots(),
                        candle.value(),
                        candle.trades)
                .toString();
    }

    private static String describe(long start, List<Print> trades) {
        var prices = trades.stream().mapToLong(Print::price).summaryStatistics();
        BigInteger lots = trades.stream()
                .map(trade -> BigInteger.valueOf(trade.quantity()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        BigInteger value = trades.stream()
                .map(trade -> BigInteger.valueOf(trade.price() * trade.quantity()))
                .reduce(BigInteger.ZERO, BigInteger::add);
        return List.of(
                        start,
                        trades.getFirst().price(),
                        prices.getMax(),
                        prices.getMin(),
                        trades.getLast().price(),
                        lots,
                        value,
                        trades.size())
                .toString();
    }

    private List<Print> tradesOf(int pair) {
        return written.stream()
                .filter(each -> each.pair == pair)
                .map(Written::trade)
                .map(trade -> reversed.contains(new TradeId(pair, trade.tradeSeq())) ? trade.asReversed() : trade)
                .toList();
    }

    private long someTime() {
        return written.isEmpty()
                ? micros
                : written.get(random.nextInt(written.size())).trade.timeMicros();
    }

    private MarketPage.Rows rows(MarketQuery query, int pair) {
        return ask(query).listings().stream()
                .filter(rows -> rows.pair() == pair)
                .findAny()
                .orElse(new MarketPage.Rows(pair, List.of(), List.of()));
    }

    /** Both the question and the answer pass through their bytes. */
    private MarketPage ask(MarketQuery query) {
        Decoder question = new Decoder().wrap(query.message(Stamp.at(micros)));
        long stamp = question.i64();
        parts.catchUp(index.view(), files);
        Encoder answer = new Encoder();
        MarketSearch.run(MarketQuery.read(question), parts, stamp).write(answer);
        parts.rest();
        return MarketPage.read(new Decoder().wrap(answer));
    }

    private void restart() {
        stretches = new LedgerIndex(drafts, SEGMENT_BYTES);
        index = new MarketIndex(drafts, stretches);
        parts = new MarketParts(index);
    }

    private void indexAll() {
        open();
        while (stretches.hasWork(files.end())) {
            stretches.work(files, false);
        }
        while (index.hasWork()) {
            index.work(files, false);
        }
        for (LedgerMerger merger = new LedgerMerger(drafts, stretches); merger.hasWork(); ) {
            merger.work(files, false);
        }
    }

    private void write(int entries) {
        for (int i = 0; i < entries; i++) {
            micros += random.nextLong(1, random.nextInt(200) == 0 ? 600 * MINUTE : 2 * MINUTE);
            Encoder entry = new Encoder();
            LedgerWriter writer = new LedgerWriter().wrap(entry, 0);
            for (int left = random.nextInt(1, 6); left > 0; left--) {
                writer.trade(nextTrade());
            }
            if (random.nextInt(150) == 0 || entries <= 5) {
                reverse(
                        written.get(random.nextBoolean() ? written.size() - 1 : random.nextInt(written.size())),
                        writer);
            }
            log.append(Stamp.at(micros), new Decoder().wrap(entry));
            log.flush();
        }
        open();
    }

    private LedgerTrade nextTrade() {
        int dice = random.nextInt(1000);
        LedgerTrade trade = new LedgerTrade();
        trade.pair = dice < 900 ? 0 : dice < 998 ? 1 : 2;
        trade.tradeSeq = ++lastSeqs[trade.pair];
        trade.pairSeq = trade.tradeSeq;
        trade.price = random.nextLong(1, trade.pair == 1 ? 3 : 1000);
        trade.quantity = random.nextLong(1, trade.pair == 1 ? Long.MAX_VALUE / 2 : 50);
        trade.takerSide = random.nextBoolean() ? Side.BUY : Side.SELL;
        written.add(new Written(
                trade.pair,
                log.stored(),
                new Print(trade.tradeSeq, micros, trade.price, trade.quantity, trade.takerSide)));
        return trade;
    }

    private void reverse(Written old, LedgerWriter writer) {
        LedgerTrade trade = new LedgerTrade();
        trade.pair = old.pair;
        trade.tradeSeq = old.trade.tradeSeq();
        if (reversed.add(TradeId.of(trade))) {
            writer.operation(new Operated("key", Stamp.at(micros), ReverseTrade.of(Stamp.at(micros), trade)));
        }
    }

    private void open() {
        files.open(new Segments(ledgerFolder), () -> null, log.stored());
    }

    private Log openLog() {
        return Log.open(
                new Segments(ledgerFolder),
                Cursor.START,
                new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0),
                new LedgerSearchTest.AtOnce(),
                new LedgerSearchTest.AtOnce());
    }
}
