package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.platform.Worker;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Quotes;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class OrderEventsTest {
    private static final int SEGMENT_BYTES = 4096;

    @Test
    void aRemovalThatFoundItsOrderGoneIsNoEvent() {
        assertThat(events(out -> out.request(new Request().remove(1, 0, 7, Removal.MASS_CANCEL), 0)))
                .isEmpty();
    }

    @Test
    void aLaddersRemovalShowsNoInternalId() {
        assertThat(events(out -> out.request(new Request().remove(1, 2, Quotes.ladderId(2), Removal.DISCONNECT), 5)))
                .map(event -> event.clientOrderId)
                .containsExactly(0L);
    }

    @Test
    void aClosedOrderGetsNoTermsFromBeforeAGap() {
        SimDisk disk = new SimDisk(new Random(1));
        Segments segments = new Segments(new Folder(disk, "log", 7));
        Worker worker = new LedgerSearchTest.AtOnce();
        Log log = Log.open(segments, Cursor.START, new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0), worker, worker);
        LongStream.rangeClosed(1, 1000).forEach(each -> {
            log.append(each, entry(out -> {
                out.request(new Request().limit(each, 7, 0, Side.BUY, TimeInForce.GTC, 100, 5), each);
                out.resting(5, 0);
            }));
            log.flush();
        });
        log.append(1001, entry(out -> {
            out.request(new Request().cancel(1, 8, 0, 7), 1001);
            out.done(Subject.TARGET, Side.BUY, Outcome.CANCELLED, 0);
        }));
        log.flush();
        assertThat(lastClosed(disk, log).total()).isEqualTo(5);

        disk.delete(disk.files("log").get(2));

        assertThat(lastClosed(disk, log).total()).isZero();
    }

    private static ClosedOrder lastClosed(SimDisk disk, Log log) {
        Page page = new ClosedOrderSearch(
                        Search.closed(1, Request.ALL_PAIRS, 1, 2000, 2000),
                        new LogFiles().open(new Segments(new Folder(disk, "log", 7)), () -> null, log.end()),
                        new OrderIndex(new Drafts(new Folder(disk, "index", 7), "twin", _ -> true), SEGMENT_BYTES),
                        new SkippedRanges())
                .run();
        return ClosedOrder.read(page.entries().getFirst().read());
    }

    private static List<OrderEvent> events(Consumer<ResultWriter> records) {
        return new OrderEvents().of(1, entry(records), (_, _) -> true);
    }

    private static Decoder entry(Consumer<ResultWriter> records) {
        Encoder entry = new Encoder();
        records.accept(new ResultWriter().wrap(entry));
        return new Decoder().wrap(entry);
    }
}
