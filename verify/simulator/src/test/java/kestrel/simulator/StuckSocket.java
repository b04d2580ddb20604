package kestrel.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import kestrel.fix.ClientSocket;

/** What is written to it never leaves, so it does not close by itself. */
final class StuckSocket implements ClientSocket {
    final StringBuilder written = new StringBuilder();
    boolean closed;
    boolean paused;
    boolean broken;

    @Override
    public boolean isOpen() {
        return !closed;
    }

    @Override
    public boolean isWritable() {
        return !closed;
    }

    @Override
    public ByteBuf buffer(int capacity) {
        if (broken) {
            throw new IllegalStateException("planted");
        }
        return Unpooled.buffer(capacity);
    }

    @Override
    public void write(ByteBuf bytes) {
        written.append(bytes.toString(StandardCharsets.ISO_8859_1));
    }

    @Override
    public void pauseReading(boolean nowPaused) {
        paused = nowPaused;
    }

    @Override
    public void closeSoon() {}

    @Override
    public void close() {
        closed = true;
    }
}
