package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.ReverseTrade;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a search or a start reads as a ledger ages. The quiet account makes the first trade, which is reversed, and the busy one all others. */
class OldLedgerTest {
    private static final int SEGMENT_BYTES = 512;
    private static final long QUIET = 3;
    private static final long BUSY = 1;
    private static final long NOW_AND_THEN = 5;
    private static final RetireBatch.Digest BATCH = new RetireBatch.Digest(-7, 9);

    private final CountingDisk disk = new CountingDisk();
    private final Drafts drafts = new Drafts(new Folder(disk, "index", 7), "twin", free -> free >= 0);
    private final Segments segments = new Segments(new Folder(disk, "ledger", 7));
    private final Log log = Log.open(
            segments,
            Cursor.START,
            new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0),
            new LedgerSearchTest.AtOnce(),
            new LedgerSearchTest.AtOnce());
    private final LedgerTrade trade = new LedgerTrade();
    private LedgerIndex index = new LedgerIndex(drafts, SEGMENT_BYTES);
    private MarketIndex market = new MarketIndex(drafts, index);

    /** Each age is the worst of its size, with seven roots at every level. */
    @Test
    void eightTimesTheAgeAddsNoMoreReadsThanTheLastEightTimesDid() {
        Map<String, List<Integer>> requests = new LinkedHashMap<>();
        for (int leaves : new int[] {7, 63, 511}) {
            growTo(leaves);
            readers()
                    .forEach((name, reader) -> requests.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(disk.requestsOf(reader)));
        }

        assertThat(requests).allSatisfy((name, counts) -> {
            assertThat(counts.get(2) - counts.get(1)).as(name).isLessThanOrEqualTo(counts.get(1) - counts.get(0) + 8);
            assertThat(counts.get(2)).as(name).isLessThan(150);
        });
    }

    @Test
    void fillsThatLieFarApartAreReadTogether() {
        growTo(511);
        disk.readsAtOnce = 32;

        int waits = disk.waitsOf(() -> assertThat(fills(NOW_AND_THEN)).hasSize(100));

        assertThat(waits).isLessThan(20);
    }

    @Test
    void candlesAroundAReversalAreReadFromABucketOnlyOnce() {
        growTo(63);
        disk.readsAtOnce = 32;
        MarketParts parts = new MarketParts(market);
        parts.catchUp(market.view(), files());
        Runnable candles = () -> {
            MarketQuery query = MarketQuery.candles(List.of(0), 60_000_000, MarketQuery.LATEST, Long.MAX_VALUE, 10);
            MarketPage page = MarketSearch.run(query, parts, Stamp.at(trade.tradeSeq));
            assertThat(page.listings().getFirst().candles().getFirst().trades).isEqualTo(trade.tradeSeq - 1);
            parts.rest();
        };

        assertThat(disk.requestsOf(candles)).isPositive();
        assertThat(disk.requestsOf(candles)).isZero();
    }

    @Test
    void anArchiveThatHasGrownSinceItsListingIsNotFollowedFileByFile() {
        write(510);
        Archive archive = new Archive(new Folder(disk, "ledger", 7), "twin");
        assertThat(archive.recentSegments().starts()).hasSizeGreaterThan(1000);
        write(700);

        int requests = disk.requestsOf(
                () -> assertThat(archive.recentSegments().starts()).isEqualTo(segments.starts()));

        assertThat(requests).isLessThan(20);
    }

    @Test
    void theLeavesOfAnEarlierReleaseAreMergedAndStayAsTheyWere() {
        write(100);
        extend();
        List<String> leaves = disk.files.files("index");
        byte[] first = disk.files.readAll(leaves.getFirst());
        int unmerged = disk.requestsOf(() -> fills(QUIET));

        start();
        merge();

        assertThat(disk.requestsOf(() -> fills(QUIET))).isLessThan(unmerged / 4);
        assertThat(disk.files.files("index")).containsAll(leaves);
        assertThat(disk.files.readAll(leaves.getFirst())).isEqualTo(first);
    }

    @Test
    void noStepOfASearchReadsMuchThoughNothingIsMerged() {
        write(300);
        extend();
        for (PageSearch search : List.of(
                new LatestTrades(Search.latest(QUIET, 100, Long.MAX_VALUE, 0, Long.MAX_VALUE), files(), index),
                new ReversedTrades()
                        .marking(
                                new LedgerSearch(Search.of(Search.Topic.TRADE, 0, 1), files(), index),
                                files(),
                                index))) {
            for (boolean[] goesOn = {true}; goesOn[0]; ) {
                assertThat(disk.requestsOf(() -> goesOn[0] = search.advance(true)))
                        .isLessThan(4);
            }
            assertThat(search.page().fillsOf(QUIET)).hasSizeLessThan(2);
        }
    }

    /** The next leaf is the eighth, so it is also merged with the others. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, true", "6, true", "12, true"})
    void anIndexThatChangesDuringASearchRepeatsNoFillAndSkipsNone(int stepsBefore, boolean merges) {
        growTo(7);
        write(1);
        LatestTrades search =
                new LatestTrades(Search.latest(BUSY, 1000, Long.MAX_VALUE, 0, Long.MAX_VALUE), files(), index);
        for (int step = 0; step < stepsBefore; step++) {
            assertThat(search.advance(false)).isTrue();
        }

        extend();
        if (merges) {
            merge();
        }

        assertThat(search.run().fillsOf(BUSY))
                .map(Fill::tradeSeq)
                .containsExactlyElementsOf(LongStream.rangeClosed(2, trade.tradeSeq)
                        .boxed()
                        .toList()
                        .reversed());
    }

    @Test
    void aFullDeviceGetsNoIndexFileAndThoseThatItHasAreStillUsed() {
        growTo(9);
        List<String> before = disk.files.files("index");
        write(20);
        disk.freeBytes = 40;

        assertThatThrownBy(this::start).isInstanceOf(UncheckedIOException.class);
        assertThat(disk.files.files("index")).isEqualTo(before);
        assertThat(index.from(0)).map(Stretch::level).containsExactly(1, 0);

        disk.freeBytes = Long.MAX_VALUE;
        extend();
        before = disk.files.files("index");
        disk.freeBytes = 40;

        assertThatThrownBy(this::merge).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(this::indexMarket).isInstanceOf(UncheckedIOException.class);
        assertThat(disk.files.files("index")).isEqualTo(before);
        assertThat(fills(QUIET)).hasSize(1);
    }

    private Map<String, Runnable> readers() {
        long last = trade.tradeSeq;
        long lately = Stamp.at(last);
        return Map.of(
                "a start", this::start,
                "a quiet account's fills",
                        () -> assertThat(fills(QUIET)).singleElement().matches(Fill::reversed),
                "a new account's", () -> assertThat(fills(99)).isEmpty(),
                "a quiet account's history",
                        () -> requireOne(
                                Search.of(Search.Topic.ACCOUNT, QUIET, 0).between(0, Stamp.at(2))),
                "its feed",
                        () -> assertThat(find(Search.postTrade(Accounts.range(QUIET, QUIET))))
                                .hasSize(1),
                "a trade to reverse", () -> requireOne(Search.of(Search.Topic.TRADE, 0, last / 2)),
                "a busy account's order", () -> requireOne(Search.of(Search.Topic.ORDER, BUSY, last / 2)),
                "its statement",
                        () -> {
                            Page page = find(Search.of(Search.Topic.STATEMENT, BUSY, 0)
                                            .between(lately, Long.MAX_VALUE))
                                    .getFirst();
                            assertThat(page.opening()).containsEntry(0, -10 * (last - 2));
                        },
                "a retired batch", () -> requireOne(Search.retirementsOf(BATCH)),
                "the reversals",
                        () -> assertThat(find(Search.reversals()).getFirst().reversals())
                                .containsExactly(new TradeId(0, 1)));
    }

    private void requireOne(Search search) {
        assertThat(find(search).stream().flatMap(page -> page.entries().stream()))
                .hasSize(1);
    }

    private List<Page> find(Search search) {
        List<Page> pages = new ArrayList<>();
        for (long next = 0; next != Page.END; next = pages.getLast().next()) {
            pages.add(new LedgerSearch(search.from(next), files(), index).run());
        }
        return pages;
    }

    /** As a twin's first search, which has yet to learn of the reversals. */
    private List<Fill> fills(long account) {
        Search search = Search.latest(account, 100, Long.MAX_VALUE, 0, Long.MAX_VALUE);
        return new ReversedTrades()
                .marking(new LatestTrades(search, files(), index), files(), index)
                .run()
                .fillsOf(account);
    }

    private void growTo(int leaves) {
        while (index.from(0).stream().mapToLong(Stretch::leaves).sum() < leaves) {
            write(1);
            extend();
            merge();
        }
        indexMarket();
    }

    private void start() {
        index = new LedgerIndex(drafts, SEGMENT_BYTES);
        market = new MarketIndex(drafts, index);
        extend();
        indexMarket();
    }

    private void extend() {
        while (index.hasWork(log.stored())) {
            index.work(files(), false);
        }
    }

    private void merge() {
        for (LedgerMerger merger = new LedgerMerger(drafts, index); merger.hasWork(); ) {
            merger.work(files(), false);
        }
    }

    private void indexMarket() {
        while (market.hasWork()) {
            market.work(files(), false);
        }
    }

    private LogFiles files() {
        return new LogFiles().open(segments, () -> null, log.stored());
    }

    /** About so many leaves. Trade N has the stamp of microsecond N. */
    private void write(int leaves) {
        while (log.end() < index.end() + 2L * SEGMENT_BYTES * leaves) {
            long seq = ++trade.tradeSeq;
            trade.quote = 1;
            trade.price = 1;
            trade.quantity = 1;
            trade.pairSeq = seq;
            trade.makerAccount = seq == 1 ? QUIET : BUSY;
            trade.takerAccount = seq % 101 == 0 ? NOW_AND_THEN : 2;
            trade.makerOrder = seq;
            trade.takerSide = Side.BUY;
            trade.baseUnits = 10;
            trade.quoteUnits = 10;
            Encoder entry = new Encoder();
            LedgerWriter writer = new LedgerWriter().wrap(entry, 0);
            writer.trade(trade);
            if (seq == 1) {
                writer.operation(new Operated("key", 0, ReverseTrade.of(Stamp.at(1), trade)));
                writer.operation(new Operated("", 0, new RetireBatch(false, BATCH, BATCH, 0, 1, 1, List.of())));
            }
            log.append(Stamp.at(seq), new Decoder().wrap(entry));
            log.flush();
        }
    }
}
