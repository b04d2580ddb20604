package kestrel.checker.spread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import kestrel.checker.Checker;
import kestrel.checker.History;
import kestrel.checker.Outcome;
import kestrel.checker.Pair;
import kestrel.checker.PipedChecker;
import kestrel.checker.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
    private static final List<Pair> PAIRS = IntStream.range(0, 7)
            .mapToObj(id -> new Pair(id, 1, 0, 1, 1, 0, 0, 0))
            .toList();
    /** With enough stages for the first pair to have one to itself. */
    private static final Division DIVISION = new Division(1, 2, 5, 2);

    private static final long MEMORY_BYTES = 8L * DIVISION.pairStages() * ChunkQueue.CHUNK_BYTES;
    private static final int CANCELS_PER_CHUNK = 5_000;

    private final AtomicLong micros = new AtomicLong();
    private final long[] pairSeqs = new long[PAIRS.size()];
    private long lastId;

    @Test
    void aRecordFarLargerThanItsMemoryIsCheckedWhole(@TempDir Path folder) {
        try (Recording recording = new Recording(0, DIVISION, micros::incrementAndGet, MEMORY_BYTES, folder)) {
            long spilled = 0;
            for (int i = 0; i < 200; i++) {
                recordCancels(recording, CANCELS_PER_CHUNK);
                while (recording.spill()) {
                    spilled++;
                }
            }

            Verdict verdict = check(recording);
            assertThat(spilled * ChunkQueue.CHUNK_BYTES).isGreaterThan(2 * MEMORY_BYTES);
            assertThat(verdict.examples()).isEmpty();
            assertThat(verdict.requests()).isEqualTo(lastId);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aWrongAnswerThatWentThroughTheFileIsCaught(@TempDir Path folder) {
        try (Recording recording = new Recording(0, DIVISION, micros::incrementAndGet, MEMORY_BYTES, folder)) {
            recording.history().sentCancel(2, 1, 0, 9);
            recording.history().accepted(2, 1, 0, 0, 0);
            recording.history().done(2, 1, 0, ++pairSeqs[0], Outcome.APPLIED);
            while (!recording.spill()) {
                recordCancels(recording, 100);
            }

            assertThat(check(recording).violations()).isPositive();
        }
    }

    @Test
    void aFolderThatCannotBeWrittenIsNamed(@TempDir Path parent) {
        Path folder = parent.resolve("missing");
        try (Recording recording = new Recording(0, DIVISION, micros::incrementAndGet, MEMORY_BYTES, folder)) {
            assertThatThrownBy(() -> {
                        while (!recording.spill()) {
                            recordCancels(recording, 100);
                        }
                    })
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("cannot keep the record in " + folder);
        }
    }

    private void recordCancels(Recording recording, int count) {
        History history = recording.history();
        for (int i = 0; i < count; i++) {
            int pair = (int) (++lastId % PAIRS.size());
            history.sentCancel(1, lastId, pair, Long.MAX_VALUE);
            history.accepted(1, lastId, pair, 0, 0);
            history.done(1, lastId, pair, ++pairSeqs[pair], Outcome.TOO_LATE);
        }
        recording.packRecorded();
    }

    private static Verdict check(Recording recording) {
        recording.end();
        try (Checker checker = new PipedChecker(PAIRS, DIVISION, List.of(recording))) {
            return checker.finish().historyVerdict();
        }
    }
}
