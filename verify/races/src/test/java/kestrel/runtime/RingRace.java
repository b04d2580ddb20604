package kestrel.runtime;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/** A ring is written just as its reader falls asleep. */
@JCStressTest
@Outcome(id = "false, true", expect = Expect.FORBIDDEN, desc = "The reader sleeps, and gets no signal.")
@Outcome(expect = Expect.ACCEPTABLE, desc = "The reader sees the byte, or gets a signal.")
@State
public class RingRace {
    private static final int PLACES = 1 << 16;
    private static final int SPACING = 1024;

    /** The rings overlap, since each uses only its header and one byte. */
    private static final ByteBuffer MEMORY =
            ByteBuffer.allocateDirect(PLACES * SPACING + Ring.BYTES).alignedSlice(Long.BYTES);

    private static final AtomicInteger MADE = new AtomicInteger();

    private final ByteBuffer memory = MEMORY.slice((MADE.getAndIncrement() & (PLACES - 1)) * SPACING, Ring.BYTES)
            .put(0, new byte[SPACING]);
    private final Ring writer = new Ring(memory);
    private final Ring reader = new Ring(memory);

    @Actor
    public void write(ZZ_Result result) {
        writer.write(Unpooled.wrappedBuffer(new byte[1]));
        result.r1 = writer.takeReadersRequest();
    }

    @Actor
    public void read(ZZ_Result result) {
        result.r2 = reader.tryToWait();
    }
}
