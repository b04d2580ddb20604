package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard's log in which order N, of account N % 50, rests at stamp N. */
class OrderIndexTest {
    private static final int ORDERS = 3000;
    private static final int SEGMENT_BYTES = 4096;

    private final SimDisk disk = new SimDisk(new Random(1));
    private final Folder folder = new Folder(disk, "log", 7);
    private final OrderIndex index =
            new OrderIndex(new Drafts(new Folder(disk, "index", 7), "twin", _ -> true), SEGMENT_BYTES);
    private long end;

    @BeforeEach
    void writeAndIndex() {
        Worker worker = new LedgerSearchTest.AtOnce();
        Log log = Log.open(
                new Segments(folder), Cursor.START, new LogOptions(SEGMENT_BYTES, SEGMENT_BYTES, 0), worker, worker);
        for (long order = 1; order <= ORDERS; order++) {
            Encoder entry = new Encoder();
            ResultWriter out = new ResultWriter().wrap(entry);
            out.request(new Request().limit(order % 50, order, 0, Side.BUY, TimeInForce.GTC, 100, 1), order);
            out.resting(1, 0);
            log.append(order, new Decoder().wrap(entry));
            log.flush();
        }
        end = log.end();
        indexAll();
    }

    @Test
    void aSearchReadsNoSegmentThatLacksItsOrder() {
        String spoilt = disk.files("log").get(2);
        disk.zero(spoilt, Segments.HEADER_BYTES, 1000);
        SkippedRanges lacks = new SkippedRanges();
        assertThat(find(2000, lacks)).containsExactly(2000L);
        assertThat(lacks.isEmpty()).isTrue();

        disk.files("index").forEach(disk::delete);
        assertThat(find(2000, lacks))
                .as("the gap, and then the order")
                .hasSize(2)
                .endsWith(2000L);
        assertThat(lacks.holes()).hasSize(1);
    }

    @Test
    void damageToTheIndexHidesNoOrderAndIsRepaired() {
        List<String> files = disk.files("index");
        disk.zero(files.get(0), 64, 256);
        disk.flipBit(files.get(1), 1, 4);
        disk.cut(files.get(2), 100);
        disk.overwrite(files.get(3), 0, disk.readAll(files.get(4)));

        for (long order = 1; order <= ORDERS; order += 7) {
            assertThat(find(order, new SkippedRanges())).containsExactly(order);
        }
        assertThat(index.unindexed(log())).hasSize(4);
        indexAll();
        assertThat(disk.files("index")).isEqualTo(files);
    }

    @Test
    void whatHasExpiredIsNoHoleAndItsIndexGoesToo() {
        int indexed = disk.files("index").size();
        disk.delete(disk.files("log").getFirst());
        indexAll();

        SkippedRanges lacks = new SkippedRanges();
        assertThat(find(1, lacks)).singleElement().matches(gapEnd -> gapEnd > 1);
        assertThat(lacks.holes()).isEmpty();
        assertThat(disk.files("index")).hasSize(indexed - 1);
    }

    private void indexAll() {
        index.unindexed(log()).forEach(start -> index.write(log(), start, new Encoder()));
    }

    private List<Long> find(long order, SkippedRanges lacks) {
        Page page = new ResultSearch(Search.of(Search.Topic.ORDER, order % 50, order), log(), index, lacks).run();
        assertThat(page.next()).isEqualTo(Page.END);
        return page.entries().stream().map(Page.Found::stamp).toList();
    }

    private LogFiles log() {
        return new LogFiles().open(new Segments(folder), () -> null, end);
    }
}
