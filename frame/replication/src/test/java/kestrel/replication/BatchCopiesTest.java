package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import org.junit.jupiter.api.Test;

class BatchCopiesTest {
    private static final int LANES = 4;
    private static final long STAMP = Stamp.next(0, 1000, 1);
    private static final Cursor END = new Cursor(5000, -7);

    @Test
    void aBatchIsRebuiltFromAnEntryThatHasItsSlicesOnlyOnce() {
        BatchWriter batch = new BatchWriter(LANES + 1);
        batch.slice(0).u8(0).text("a".repeat(1000));
        batch.slice(2).u8(0).text("b".repeat(1000));
        batch.slice(LANES).text("for the order log itself");
        batch.cursor(1, 40, 41);
        batch.body.text("changes");
        Encoder whole = batch.finish(3, 9);

        Encoder entry = order(whole);

        assertThat(entry.size()).isLessThan(whole.size() + 64);
        assertThat(BatchCopies.in(new Decoder().wrap(entry))).singleElement().satisfies(copy -> {
            assertThat(copy.payload().toArray()).isEqualTo(whole.toArray());
            assertThat(List.of(copy.partition(), copy.stamp(), copy.start(), copy.end()))
                    .containsExactly(1, STAMP, 2000L, END);
        });
    }

    @Test
    void aHandoverIsKeptThoughNoLaneGetsIt() {
        Encoder whole = new BatchWriter(LANES).handOver(LANES, 2, END).finish(3, 0);

        assertThat(BatchCopies.in(new Decoder().wrap(order(whole)))
                        .getFirst()
                        .payload()
                        .toArray())
                .isEqualTo(whole.toArray());
    }

    @Test
    void anEntryThatOrdersNoBatchHasNone() {
        assertThat(BatchCopies.in(new Decoder().wrap(OrderMachine.firstEntry())))
                .isEmpty();
    }

    /** As the order log's leader does with a batch that is late. */
    private static Encoder order(Encoder whole) {
        BatchReader batch = new BatchReader().read(new Decoder().wrap(whole), new FeedbackCursors(List.of()));
        BatchWriter entry = new BatchWriter(LANES);
        for (int lane = 0; lane < LANES; lane++) {
            Decoder slice = batch.slice(lane);
            if (BatchCopies.isPassedOn(slice)) {
                new SliceWriter(entry.slice(lane)).late();
                entry.slice(lane).raw(slice.array(), slice.offset(), slice.remaining());
            }
        }
        Encoder copies = new Encoder();
        BatchCopies.write(new Decoder().wrap(whole), 2000, END, batch, entry, copies);
        OrderMachine.writeBody(List.of(STAMP), copies, 2, entry.body);
        return entry.finish(1, 0);
    }
}
