package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import kestrel.platform.OffloadThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.DerivedMachine;
import org.junit.jupiter.api.Test;

class OffloadPoolTest {
    private final Sleeper first = new Sleeper();
    private final Sleeper second = new Sleeper();
    private final OffloadPool crew = new OffloadPool(List.of(first, second), OffloadThread.Task.LARGE);

    @Test
    void piecesBehindALongOneComeBackWhileItRuns() {
        List<WorkBatch> quick = List.of(piece(() -> {}), piece(() -> {}));
        List<Boolean> lentMeanwhile = new ArrayList<>();
        WorkBatch slow = piece(() -> {
            second.drain();
            quick.forEach(piece -> lentMeanwhile.add(piece.isLent()));
        });
        crew.add(slow);
        quick.forEach(crew::add);

        assertThat(crew.start()).isTrue();
        first.drain();

        assertThat(lentMeanwhile).containsExactly(false, false);
        assertThat(slow.isLent()).isFalse();
        assertThat(crew.start()).isFalse();
    }

    @Test
    void onePieceWakesOneOffloadThread() {
        crew.add(piece(() -> {}));

        crew.start();

        assertThat(List.of(first.isIdle(), second.isIdle())).containsExactly(false, true);
    }

    @Test
    void takingAPieceBackWaitsForNoneThatHasYetToBegin() {
        List<WorkBatch> pieces = List.of(piece(() -> {}), piece(() -> {}));
        pieces.forEach(crew::add);
        crew.start();

        pieces.getLast().takeBack();

        assertThat(pieces).allMatch(piece -> !piece.isLent() && piece.inputBytes() > 0);
    }

    private static WorkBatch piece(Runnable work) {
        WorkBatch piece = new WorkBatch(new DerivedMachine() {
            @Override
            public void apply(int source, long stamp, Decoder in, Encoder out) {
                work.run();
            }

            @Override
            public void save(Encoder out) {}

            @Override
            public void load(Decoder in) {}
        });
        piece.accept(0, 1, Decoder.of(new byte[1]));
        return piece;
    }

    /** Runs its tasks only when it is drained. */
    private static final class Sleeper implements OffloadThread {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private long ended;

        @Override
        public boolean hasThread() {
            return true;
        }

        @Override
        public long run(Task kind, Runnable task) {
            tasks.add(task);
            return ended + tasks.size();
        }

        @Override
        public boolean hasEnded(long ticket) {
            return ended >= ticket;
        }

        @Override
        public boolean isIdle() {
            return tasks.isEmpty();
        }

        @Override
        public void drain() {
            for (; !tasks.isEmpty(); ended++) {
                tasks.element().run();
                tasks.remove();
            }
        }
    }
}
