package kestrel.checker.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackerTest {
    @Test
    void recordsOfAnyLengthAndNumbersComeBackUnchanged() throws IOException {
        Random random = new Random(1);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Packer packer = new Packer(new byte[16]);
        List<long[]> records = new ArrayList<>();
        for (int i = 0; i < 5_000; i++) {
            long[] words = new long[3 + random.nextInt(i % 500 == 0 ? 9_000 : 12)];
            Arrays.setAll(words, _ -> random.nextLong() >> random.nextInt(Long.SIZE));
            words[0] = Header.of(random.nextInt(16), words.length, random.nextInt(), random.nextInt(32), 15);
            records.add(words);
            packer.accept(words, 0);
            if (random.nextInt(20) == 0) {
                packer.send(i, bytes);
            }
        }
        packer.send(Packer.ENDED, bytes);

        List<long[]> read = new ArrayList<>();
        Unpacker unpacker = new Unpacker(new ByteArrayInputStream(bytes.toByteArray()));
        while (!unpacker.hasEnded()) {
            unpacker.playChunk((words, at) -> read.add(Arrays.copyOfRange(words, at, at + Header.length(words[at]))));
        }

        assertThat(read).containsExactlyElementsOf(records);
    }
}
