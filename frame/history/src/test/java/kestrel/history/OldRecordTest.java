package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of a shard's log through its merged index. Order N comes at stamp N, for N lots, and ends at once. */
class OldRecordTest {
    private static final int SEGMENT_BYTES = 512;
    private static final long QUIET = 3;
    private static final long BUSY = 1;

    private final CountingDisk disk = new CountingDisk();
    private final Folder folder = new Folder(disk, "log", 7);
    private final OrderIndex index =
            new OrderIndex(new Drafts(new Folder(disk, "index", 7), "twin", _ -> true), SEGMENT_BYTES);
    private final Log log = Log.open(
            new Segments(folder),
            Cursor.START,
            new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0),
            new LedgerSearchTest.AtOnce(),
            new LedgerSearchTest.AtOnce());
    private final List<Long> owners = new ArrayList<>();
    private final Random random = new Random(1);
    private boolean isDue;

    @Test
    void eightTimesTheAgeAddsNoMoreReadsThanTheLastEightTimesDid() {
        Map<String, List<Integer>> requests = new LinkedHashMap<>();
        for (int segments : new int[] {7, 63, 511}) {
            growTo(segments, order -> order == 1 ? QUIET : BUSY);
            long middle = owners.size() / 2;
            Map.<String, Runnable>of(
                            "closed orders",
                                    () -> assertThat(closed(QUIET, Long.MAX_VALUE))
                                            .containsExactly(1L),
                            "a later page",
                                    () -> assertThat(closedPage(BUSY, middle).entries())
                                            .hasSize(10),
                            "the feed",
                                    () -> assertThat(stamps(Search.eventsOf(Accounts.range(QUIET, 9999), 1000)))
                                            .containsExactly(1L),
                            "an order",
                                    () -> assertThat(stamps(Search.of(Search.Topic.ORDER, BUSY, middle)))
                                            .containsExactly(middle))
                    .forEach((name, reader) -> requests.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(disk.requestsOf(reader)));
        }

        assertThat(requests).allSatisfy((name, counts) -> {
            assertThat(counts.get(2) - counts.get(1)).as(name).isLessThanOrEqualTo(counts.get(1) - counts.get(0) + 8);
            assertThat(counts.get(2)).as(name).isLessThan(100);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyOrderIsFoundOnceWhereverPagesEnd(boolean isHurried) {
        isDue = isHurried;
        disk.readsAtOnce = isHurried ? 32 : 1;
        growTo(200, _ -> anyAccount());

        requireRightAnswers();
    }

    @Test
    void damagedAndMissingFilesHideNoOrderAndAreMadeAgain() {
        growTo(200, _ -> anyAccount());
        Map<String, byte[]> merged = new LinkedHashMap<>();
        disk.files.files("index").stream()
                .filter(path -> path.contains(".merged"))
                .forEach(path -> merged.put(path, disk.files.readAll(path)));
        merged.forEach((path, bytes) -> {
            if (random.nextInt(3) == 0) {
                disk.delete(path);
            } else {
                disk.files.flipBit(path, random.nextInt(bytes.length), 0);
            }
        });

        requireRightAnswers();
        indexAll();

        merged.forEach(
                (path, bytes) -> assertThat(disk.files.readAll(path)).as(path).isEqualTo(bytes));
    }

    @Test
    void whatWasMissingWhenItWasMergedIsAGapUntilItTurnsUp() {
        write(200, _ -> anyAccount());
        String lost = disk.files.files("log").get(70);
        disk.rename(lost, "log/away");
        indexAll(new Segments(folder));

        SkippedRanges lacks = new SkippedRanges();
        Page page = new ClosedOrderSearch(closedSearch(9999, Long.MAX_VALUE), files(new Segments(folder)), index, lacks)
                .run();
        assertThat(page.entries()).singleElement().matches(Page.Found::isGap);
        assertThat(lacks.holes()).hasSize(1);

        disk.rename("log/away", lost);
        requireRightAnswers();
    }

    @Test
    void aFileGoesWithTheLastOfItsSegments() {
        growTo(130, _ -> anyAccount());
        disk.files.files("log").stream().limit(70).forEach(disk::delete);

        indexAll(new Segments(folder));

        assertThat(disk.list("index"))
                .filteredOn(name -> name.endsWith(".merged1"))
                .hasSize(8);
        assertThat(disk.list("index"))
                .filteredOn(name -> name.endsWith(".merged2"))
                .hasSize(1);
    }

    private long anyAccount() {
        return random.nextBoolean() ? BUSY : 2L + random.nextInt(1 + random.nextInt(600));
    }

    private void requireRightAnswers() {
        for (long account = 1; account < 600; account += account < 5 ? 1 : 23) {
            List<Long> orders = new ArrayList<>();
            for (int i = 0; i < owners.size(); i++) {
                if (owners.get(i) == account) {
                    orders.add(i + 1L);
                }
            }
            assertThat(closed(account, Long.MAX_VALUE)).isEqualTo(orders.reversed());
            assertThat(stamps(Search.eventsOf(Accounts.range(account, account), 1000)))
                    .isEqualTo(orders);
            for (long order : orders.subList(0, Math.min(2, orders.size()))) {
                assertThat(stamps(Search.of(Search.Topic.ORDER, account, order)))
                        .containsExactly(order);
            }
        }
    }

    private List<Long> closed(long account, long newestStamp) {
        List<Long> orders = new ArrayList<>();
        for (long newest = newestStamp; newest >= 0; ) {
            Page page = closedPage(account, newest);
            page.entries().stream()
                    .map(entry -> ClosedOrder.readAlone(entry.read()).clientOrderId())
                    .forEach(orders::add);
            assertThat(page.next()).isLessThanOrEqualTo(newest);
            newest = page.next() - 1;
        }
        return orders;
    }

    private Page closedPage(long account, long newestStamp) {
        return run(new ClosedOrderSearch(
                closedSearch(account, newestStamp), files(log.segments()), index, new SkippedRanges()));
    }

    private static Search closedSearch(long account, long newestStamp) {
        return Search.closed(account, Request.ALL_PAIRS, 10, newestStamp, Long.MAX_VALUE);
    }

    private List<Long> stamps(Search search) {
        List<Long> stamps = new ArrayList<>();
        for (long next = 0; next != Page.END; ) {
            Page page = run(new ResultSearch(search.from(next), files(log.segments()), index, new SkippedRanges()));
            page.entries().stream().map(Page.Found::stamp).forEach(stamps::add);
            next = page.next();
        }
        return stamps;
    }

    private Page run(PageSearch search) {
        while (search.advance(isDue)) {
            // To the page's end.
        }
        return search.page();
    }

    private void growTo(int segments, LongUnaryOperator accountOf) {
        write(segments, accountOf);
        indexAll();
    }

    private void write(int segments, LongUnaryOperator accountOf) {
        while (log.end() < (long) segments * SEGMENT_BYTES + 100) {
            long order = owners.size() + 1L;
            owners.add(accountOf.applyAsLong(order));
            Encoder entry = new Encoder();
            ResultWriter out = new ResultWriter().wrap(entry);
            out.request(new Request().limit(owners.getLast(), order, 0, Side.BUY, TimeInForce.IOC, 100, order), order);
            out.done(Subject.REQUEST, Side.BUY, Outcome.CANCELLED, 0);
            log.append(order, new Decoder().wrap(entry));
            log.flush();
        }
    }

    private void indexAll() {
        indexAll(log.segments());
    }

    private void indexAll(Segments segments) {
        LogFiles files = files(segments);
        index.unindexed(files).forEach(start -> index.write(files, start, new Encoder()));
        Merger merger = new Merger(SEGMENT_BYTES);
        do {
            index.merged().unmerged(files).forEach(whole -> index.merged().write(whole, files, index.drafts(), merger));
        } while (index.merged().hasDamage());
    }

    private LogFiles files(Segments segments) {
        return new LogFiles().open(segments, () -> null, log.stored());
    }
}
