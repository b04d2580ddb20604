package kestrel.runtime;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import kestrel.platform.Connection;
import kestrel.platform.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Cuts one connection's bytes into frames. */
final class FrameReader {
    static final int READ_BYTES = 64 * 1024;

    /** In a length, it marks a frame that is for the {@link MemoryPipe} and not for the listener. */
    static final int CONTROL = Integer.MIN_VALUE;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** The memory that one loop's readers share. */
    static final class Space {
        private static final int MAX_SPARES = 64;
        private static final int MIN_SPARE_BYTES = 1024;
        private static final int HEAP_PER_SPARE_BYTE = 128;

        private final byte[] wholeFrames = new byte[READ_BYTES];
        private final ArrayDeque<byte[]> spares = new ArrayDeque<>();
        private final long maxSpareBytes;
        private long spareBytes;

        Space(long heapBytes) {
            maxSpareBytes = heapBytes / HEAP_PER_SPARE_BYTE;
        }

        /** A spare that is out of all proportion to the connection's limit is left for another. */
        private byte[] take(int length, int maxFrameBytes) {
            if (!spares.isEmpty() && spares.getLast().length / 2 <= maxFrameBytes) {
                byte[] spare = spares.removeLast();
                spareBytes -= spare.length;
                if (spare.length >= length) {
                    return spare;
                }
            }
            return new byte[Math.clamp(length + (long) length / 2, MIN_SPARE_BYTES, Integer.MAX_VALUE - 8)];
        }

        private void giveBack(byte[] spare) {
            if (spares.size() < MAX_SPARES && spareBytes < maxSpareBytes) {
                spares.addLast(spare);
                spareBytes += spare.length;
            }
        }
    }

    private final Space space;
    private int maxFrameBytes = Connection.FIRST_FRAME_LIMIT;
    private MemoryBudget.@Nullable Meter meter;
    private @Nullable ObjIntConsumer<byte[]> controls;
    private boolean stopped;

    // The frame that the last read ended in the middle of.
    private int headerBytes;
    private int length;
    private byte @Nullable [] body;
    private int bodyBytes;
    private boolean isControl;

    FrameReader(Space space) {
        this.space = space;
    }

    void limit(int maxBytes) {
        maxFrameBytes = maxBytes;
    }

    void meter(MemoryBudget.Meter newMeter) {
        meter = newMeter;
    }

    void onControl(ObjIntConsumer<byte[]> handler) {
        controls = handler;
    }

    void stop() {
        stopped = true;
        body = null;
    }

    /** Returns false if a frame is over the limit. It leaves unread what follows a control frame. */
    boolean read(ByteBuf received, Connection.Listener listener) {
        while (received.isReadable() && !stopped) {
            if (headerBytes == 0) {
                readWholeFrames(received, listener);
            }
            if (!stopped && !continueSplitFrame(received, listener)) {
                return false;
            }
            if (isControl && headerBytes == 0) {
                isControl = false;
                break;
            }
        }
        return true;
    }

    private void readWholeFrames(ByteBuf received, Connection.Listener listener) {
        int end = Math.min(received.readableBytes(), READ_BYTES);
        if (end < Integer.BYTES || received.getIntLE(received.readerIndex()) > end - Integer.BYTES) {
            return;
        }
        byte[] bytes = space.wholeFrames;
        received.getBytes(received.readerIndex(), bytes, 0, end);
        int at = 0;
        while (!stopped && end - at >= Integer.BYTES) {
            int frameBytes = (int) INTS.get(bytes, at);
            if (!isAllowed(frameBytes) || frameBytes > end - at - Integer.BYTES) {
                break;
            }
            listener.onFrame(bytes, at + Integer.BYTES, frameBytes);
            at += Integer.BYTES + frameBytes;
        }
        received.skipBytes(at);
    }

    private boolean continueSplitFrame(ByteBuf received, Connection.Listener listener) {
        for (; headerBytes < Integer.BYTES; headerBytes++) {
            if (!received.isReadable()) {
                return true;
            }
            length |= received.readUnsignedByte() << (Byte.SIZE * headerBytes);
        }
        if (length < 0 && controls != null) {
            isControl = true;
            length &= ~CONTROL;
        }
        if (body == null && !isAllowed(length)) {
            return false;
        }
        int piece = Math.min(length - bodyBytes, received.readableBytes());
        byte[] room = roomFor(bodyBytes + piece);
        received.readBytes(room, bodyBytes, piece);
        bodyBytes += piece;
        body = room;
        if (bodyBytes == length) {
            if (isControl) {
                Objects.requireNonNull(controls).accept(room, length);
            } else {
                listener.onFrame(room, 0, length);
            }
            space.giveBack(room);
            body = null;
            headerBytes = 0;
            length = 0;
            bodyBytes = 0;
        } else {
            listener.onPartOfFrame();
        }
        return true;
    }

    /** Call it after each read, with what the layers below hold. */
    void countMemory(int bytesBelow) {
        if (meter != null && !meter.set((long) bytesBelow + (body == null ? 0 : body.length))) {
            stop();
        }
    }

    /** A client gets memory for the bytes that it has sent, and not for the length that it claims. */
    private byte[] roomFor(int bytes) {
        if (body != null && body.length >= bytes) {
            return body;
        }
        byte[] larger = space.take(meter == null ? length : (int) Math.min(length, 2L * bytes), maxFrameBytes);
        if (body != null) {
            System.arraycopy(body, 0, larger, 0, bodyBytes);
        }
        return larger;
    }

    private boolean isAllowed(int frameBytes) {
        return frameBytes >= 0 && frameBytes <= maxFrameBytes;
    }
}
