package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.DerivedMachine;
import org.junit.jupiter.api.Test;

class WorkBatchTest {
    private static final int MUCH = 300_000;
    private static final int FAIL = -1;

    private final List<Long> applied = new ArrayList<>();
    private final List<String> published = new ArrayList<>();
    private final WorkBatch piece = new WorkBatch(new Amplifier());
    private long cost;

    @Test
    void outputKeepsItsStampsAndOrderAndLeavesOutWhatIsEmpty() {
        add(1, 3);
        add(2, 0);
        add(3, 5);

        applyAndPublish();

        assertThat(published).containsExactly("1:3", "3:5");
        assertThat(piece.inputBytes()).isZero();
    }

    @Test
    void muchOutputStopsItBetweenStampsAndTheRestFollows() {
        add(1, MUCH);
        add(1, 7);
        add(2, 9);

        applyAndPublish();
        assertThat(published).containsExactly("1:" + MUCH, "1:7");
        assertThat(piece.appliedStamp()).isEqualTo(1);
        assertThat(piece.inputBytes()).isPositive();

        applyAndPublish();
        assertThat(applied).containsExactly(1L, 1L, 2L);
        assertThat(published).endsWith("2:9");
        assertThat(piece.inputBytes()).isZero();
    }

    @Test
    void soDoesALongSearchThatWritesNothing() {
        cost = 5000;
        add(1, 0);
        add(2, 0);

        applyAndPublish();

        assertThat(applied).containsExactly(1L);
        assertThat(piece.lastWork()).isGreaterThan(WorkBatch.MUCH_WORK);
    }

    @Test
    void aThrowKeepsEarlierOutputAndAppliesNothingLater() {
        add(1, 3);
        add(2, FAIL);
        add(3, 5);

        applyAndPublish();

        assertThat(applied).containsExactly(1L, 2L);
        assertThat(published).containsExactly("1:3");
        assertThat(piece.failure()).extracting(WorkBatch.Failure::stamp).isEqualTo(2L);
        assertThat(piece.inputBytes()).isZero();
    }

    private void add(long stamp, int outputBytes) {
        piece.accept(0, stamp, new Decoder().wrap(new Encoder().i32(outputBytes)));
    }

    private void applyAndPublish() {
        piece.apply();
        piece.moveOutputTo((stamp, entry) -> published.add(stamp + ":" + entry.remaining()), (_, _) -> {});
    }

    /** Writes as many bytes as its input says. */
    private final class Amplifier implements DerivedMachine {
        @Override
        public void apply(int source, long stamp, Decoder in, Encoder out) {
            applied.add(stamp);
            int bytes = in.i32();
            if (bytes == FAIL) {
                out.u8(1);
                throw new ArithmeticException();
            }
            out.reserve(bytes);
        }

        @Override
        public long lastCost() {
            return cost;
        }

        @Override
        public void save(Encoder out) {}

        @Override
        public void load(Decoder in) {}
    }
}
