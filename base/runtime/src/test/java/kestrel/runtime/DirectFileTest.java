package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import kestrel.platform.DiskFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectFileTest {
    /** Around a block, and around each of the two buffers. */
    private static final int[] LENGTHS = {0, 1, 4095, 4096, 4097, 70_001, 512 << 10, (512 << 10) + 1, 4 << 20};

    @Test
    void gatheredAndPlainAppendsOfAnyLengthLieEndToEnd(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        byte[] expected = new byte[80 << 20];
        random.nextBytes(expected);
        FolderDisk disk = new FolderDisk(folder);
        disk.create("log").close();
        int end = 0;
        while (end < 32 << 20) {
            try (DiskFile file = disk.openForAppends("log")) {
                for (int write = 0; write < 4; write++) {
                    int start = end;
                    List<ByteBuffer> parts = new ArrayList<>();
                    for (int left = 1 + random.nextInt(3); left > 0; left--) {
                        int length = LENGTHS[random.nextInt(LENGTHS.length)];
                        parts.add(ByteBuffer.wrap(expected, end, length));
                        end += length;
                    }
                    if (random.nextInt(4) == 0) {
                        file.write(start, expected, start, end - start);
                    } else {
                        file.writeGathered(start, parts);
                    }
                }
            }
        }

        byte[] written = Files.readAllBytes(folder.resolve("log"));
        assertThat(Arrays.mismatch(written, expected)).isGreaterThanOrEqualTo(end);
        assertThat(written.length).isBetween(end, end + 4095);
    }
}
