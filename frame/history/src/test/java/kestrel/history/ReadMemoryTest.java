package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

/** A service's JVM keeps every array of 64 KiB until its heap is full. So a read of a busy account must not allocate that much in all. */
class ReadMemoryTest {
    private static final int SEGMENT_BYTES = 16 << 20;
    private static final long ACCOUNT = 1;

    private final SimDisk disk = new SimDisk(new Random(1));
    private final Drafts drafts = new Drafts(new Folder(disk, "index", 7), "twin", _ -> true);
    private final LedgerIndex index = new LedgerIndex(drafts, SEGMENT_BYTES);

    @Test
    void fills() {
        LogFiles ledger = write(30_000, (number, entry) -> writeTrades(1, entry));

        requireLittle(
                () -> new LatestTrades(Search.latest(ACCOUNT, 10, Long.MAX_VALUE, 0, Long.MAX_VALUE), ledger, index));
    }

    @Test
    void aFeedOfLongEntries() {
        LogFiles ledger = write(4, (number, entry) -> writeTrades(10_000, entry));

        requireLittle(() -> new LedgerSearch(Search.postTrade(Accounts.range(ACCOUNT, ACCOUNT)), ledger, index));
    }

    @Test
    void closedOrders() {
        LogFiles log = write(30_000, (order, entry) -> {
            ResultWriter out = new ResultWriter().wrap(entry);
            out.request(new Request().limit(ACCOUNT, order, 0, Side.BUY, TimeInForce.IOC, 100, 1), order);
            out.done(Subject.REQUEST, Side.BUY, Outcome.CANCELLED, 0);
        });
        Search search = Search.closed(ACCOUNT, Request.ALL_PAIRS, 10, Long.MAX_VALUE, Long.MAX_VALUE);

        requireLittle(
                () -> new ClosedOrderSearch(search, log, new OrderIndex(drafts, SEGMENT_BYTES), new SkippedRanges()));
    }

    private static void requireLittle(Supplier<PageSearch> searches) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long least = Long.MAX_VALUE;
        // The first makes the thread's buffers.
        for (int read = 0; read < 5; read++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            Page page = searches.get().run();
            least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
            assertThat(page.entries()).isNotEmpty();
            LargeBuffers.giveBack(page);
        }
        assertThat(least).isLessThan(64 * 1024);
    }

    private static void writeTrades(int count, Encoder entry) {
        LedgerWriter writer = new LedgerWriter().wrap(entry, 0);
        LedgerTrade trade = new LedgerTrade();
        trade.makerAccount = ACCOUNT;
        trade.takerSide = Side.BUY;
        for (int i = 0; i < count; i++) {
            writer.trade(trade);
        }
    }

    private LogFiles write(int entries, BiConsumer<Long, Encoder> writer) {
        Worker worker = new LedgerSearchTest.AtOnce();
        Segments segments = new Segments(new Folder(disk, "log", 7));
        Log log = Log.open(segments, Cursor.START, new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0), worker, worker);
        for (long number = 1; number <= entries; number++) {
            Encoder entry = new Encoder();
            writer.accept(number, entry);
            log.append(number, new Decoder().wrap(entry));
        }
        log.flush();
        return new LogFiles().open(segments, () -> null, log.stored());
    }
}
