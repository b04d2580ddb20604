package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import kestrel.platform.DiskFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PacedIoTest {
    @Test
    void theArchiverReadsWhatItWroteAndNothingAhead(@TempDir Path folder) throws IOException {
        byte[] written = new byte[(4 << 20) + 5];
        new Random(1).nextBytes(written);
        byte[] read = new byte[(1 << 20) - 7];
        long ahead = (1 << 20) + PacedIo.PIECE_BYTES;
        try (DiskFile file = new FolderDisk(folder).create("file")) {
            asArchiver(() -> file.write(0, written, 0, written.length));
            file.sync();
            file.forgetCached();
            boolean staysCached = isCached(folder.resolve("file"), ahead);

            asArchiver(() -> assertThat(file.read(0, read, 0, read.length)).isEqualTo(read.length));
            assertThat(Arrays.mismatch(read, written)).isEqualTo(read.length);
            assumeFalse(staysCached, "the file system is in memory");
            assertThat(isCached(folder.resolve("file"), ahead)).isFalse();
        }
    }

    @Test
    void piecesTakeHalfOfABusyThreadsTime() {
        assertThat(piecesOfAMilli("log-reader", 10_000)).isBetween(5000, 5300);
        assertThat(piecesOfAMilli("log-writer", 10_000)).isZero();
    }

    @Test
    void theArchiverKeepsToPiecesThroughALongStretchAndStillClearsABacklog() {
        assertThat(piecesOfAMilli("archive", 5000)).isEqualTo(5000);
        assertThat(piecesOfAMilli("archive", 100_000)).isBetween(75_000, 77_100);
    }

    private static int piecesOfAMilli(String threadName, int busyMillis) {
        PacedIo gentle = PacedIo.of(threadName, 0);
        int pieces = 0;
        for (long millis = 0; millis < busyMillis; millis++) {
            if (gentle.applies(millis * 1_000_000)) {
                gentle.onDone((millis + 1) * 1_000_000);
                pieces++;
            }
        }
        return pieces;
    }

    private static void asArchiver(Runnable task) {
        CompletableFuture.runAsync(task, Thread.ofPlatform().name("archive")::start)
                .join();
    }

    private static boolean isCached(Path file, long position) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, position, 1).isLoaded();
        }
    }
}
