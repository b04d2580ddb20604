package kestrel.pipeline.stream;

import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a stream that have arrived and are not yet taken. A message holds the sender's cursor and watermark
 * after its entries, then each entry as: position after it, chain, stamp, and payload with its length.
 */
final class StreamBuffer {
    private final Encoder waiting = new Encoder();
    private final Decoder reader = new Decoder();
    private final Decoder payload = new Decoder();
    private int taken;

    private boolean hasCursor;
    private long receivedPosition;
    private int receivedChain;
    private long receivedWatermark;

    private long position;
    private int chain;

    private long nextPosition;
    private int nextChain;
    private long nextStamp;
    private int payloadOffset;
    private int payloadLength;

    StreamBuffer(@Nullable Cursor from) {
        if (from != null) {
            hasCursor = true;
            position = from.position();
            chain = from.chain();
            receivedPosition = position;
            receivedChain = chain;
        }
    }

    static void writeEntry(Entry entry, Decoder slice, Encoder out) {
        out.varint(entry.end())
                .i32(entry.chain())
                .i64(entry.stamp())
                .varint(slice.remaining())
                .raw(slice);
    }

    /** Returns the bytes that count against the window. */
    int receive(Decoder message) {
        receivedPosition = message.varint();
        receivedChain = message.i32();
        receivedWatermark = Math.max(receivedWatermark, message.i64());
        hasCursor = true;
        int bytes = message.remaining();
        if (taken > waiting.size() / 2) {
            System.arraycopy(waiting.array(), taken, waiting.array(), 0, size());
            waiting.rewind(size());
            taken = 0;
        }
        waiting.raw(message);
        lookAhead();
        return bytes;
    }

    int size() {
        return waiting.size() - taken;
    }

    boolean hasNext() {
        return taken < waiting.size();
    }

    long stamp() {
        return nextStamp;
    }

    Decoder entry() {
        return payload.wrap(waiting.array(), payloadOffset, payloadLength);
    }

    void advance() {
        Invariant.check(hasNext(), "a stream has an entry to take");
        position = nextPosition;
        chain = nextChain;
        taken = payloadOffset + payloadLength;
        lookAhead();
    }

    Cursor entryEnd() {
        return new Cursor(nextPosition, nextChain);
    }

    void skipTo(long watermark) {
        receivedWatermark = Math.max(receivedWatermark, watermark);
    }

    boolean hasCursor() {
        return hasCursor;
    }

    long position() {
        return position;
    }

    int chain() {
        return chain;
    }

    long watermark() {
        return hasNext() ? nextStamp - 1 : receivedWatermark;
    }

    /** Where a new subscription starts. */
    @Nullable
    Cursor received() {
        return hasCursor ? new Cursor(receivedPosition, receivedChain) : null;
    }

    /** That of {@link #received}, or negative if there is none. */
    long receivedPosition() {
        return hasCursor ? receivedPosition : -1;
    }

    private void lookAhead() {
        if (!hasNext()) {
            position = receivedPosition;
            chain = receivedChain;
            return;
        }
        reader.wrap(waiting.array(), taken, size());
        nextPosition = reader.varint();
        nextChain = reader.i32();
        nextStamp = reader.i64();
        payloadLength = reader.count();
        payloadOffset = reader.offset();
    }
}
