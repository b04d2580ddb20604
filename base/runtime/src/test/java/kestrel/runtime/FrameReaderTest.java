package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import org.junit.jupiter.api.Test;

/** The memory of frames that clients have sent in part. */
class FrameReaderTest {
    private static final int FRAME_BYTES = 512 << 10;
    private static final long HEAP_BYTES = 48 << 20;

    private final MemoryBudget budget = new MemoryBudget(HEAP_BYTES, false);
    private final FrameReader.Space space = new FrameReader.Space(HEAP_BYTES);
    private final List<byte[]> frames = new ArrayList<>();
    private int evictions;
    private int parts;

    @Test
    void theListenerHearsOfEachPartOfAFrame() {
        FrameReader reader = newReader("slow");
        read(reader, Unpooled.buffer().writeIntLE(3).writeZero(1));
        read(reader, Unpooled.buffer().writeZero(1));
        read(reader, Unpooled.buffer().writeZero(1));

        assertThat(parts).isEqualTo(2);
        assertThat(frames).hasSize(1);
    }

    @Test
    void aLengthAloneTakesNoMemoryToSpeakOf() {
        for (int i = 0; i < 1000; i++) {
            read(newReader("hog"), Unpooled.buffer().writeIntLE(FRAME_BYTES));
        }
        assertThat(evictions).isZero();
    }

    @Test
    void framesThatNeverEndAreBoundedWhileAnotherKeysArrivesWhole() {
        byte[] frame = new byte[FRAME_BYTES];
        new Random(1).nextBytes(frame);
        ByteBuf modest = Unpooled.buffer().writeIntLE(FRAME_BYTES).writeBytes(frame);
        FrameReader modestReader = newReader("modest");
        List<FrameReader> hogs = new ArrayList<>();

        while (modest.isReadable()) {
            read(modestReader, modest.readSlice(Math.min(10_000, modest.readableBytes())));
            hogs.add(newReader("hog"));
            read(hogs.getLast(), Unpooled.buffer().writeIntLE(FRAME_BYTES).writeZero(FRAME_BYTES - 1));
        }
        assertThat(frames).containsExactly(frame);
        assertThat((long) (hogs.size() - evictions) * FRAME_BYTES).isLessThan(HEAP_BYTES / 6);

        read(hogs.getLast(), Unpooled.buffer().writeZero(1));
        assertThat(frames).as("an evicted reader delivers nothing").hasSize(1);
    }

    private FrameReader newReader(String keyId) {
        FrameReader reader = new FrameReader(space);
        reader.limit(FRAME_BYTES);
        reader.meter(Objects.requireNonNull(budget.tryOpen(keyId, 1, () -> evictions++))
                .newMeter());
        return reader;
    }

    private void read(FrameReader reader, ByteBuf bytes) {
        boolean allowed = reader.read(bytes, new Connection.Listener() {
            @Override
            public void onOpen(Connection connection) {}

            @Override
            public void onPartOfFrame() {
                parts++;
            }

            @Override
            public void onFrame(byte[] frame, int offset, int length) {
                frames.add(Arrays.copyOfRange(frame, offset, offset + length));
            }

            @Override
            public void onClose(String cause) {}
        });
        assertThat(allowed).isTrue();
        reader.countMemory(0);
    }
}
