package kestrel.fix;

import java.util.function.Consumer;
import kestrel.client.RemoteTape;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.funds.TapeCall;
import kestrel.state.Invariant;

/**
 * The gateway's copy of a session's tape, and the writing of its end to funds. A record is its kind, two bytes of
 * length, and its fields. Records become durable a <em>block</em> at a time: all that was written between two seals.
 */
final class Tape {
    private static final Kind[] KINDS = Kind.values();
    private static final int LENGTH_BYTES = 2;

    private final Host host;
    private final RemoteTape remote;
    private final Encoder bytes = new Encoder(4096);
    /** The position of the first of {@link #bytes}. */
    private long base;

    private long start;
    private long durable;
    private long sealed;
    private int recordAt;
    private boolean tight;

    private Tape(Host host, RemoteTape remote) {
        this.host = host;
        this.remote = remote;
        base = remote.start();
        start = base;
        durable = remote.end();
        sealed = durable;
    }

    static void load(Host host, RemoteTape remote, Consumer<Tape> loaded) {
        new Tape(host, remote).loadRest(loaded);
    }

    long start() {
        return start;
    }

    long end() {
        return base + bytes.size();
    }

    long length() {
        return end() - start;
    }

    int heldBytes() {
        return bytes.array().length;
    }

    /** No gateway can take over the session without all that lies before this. */
    long durable() {
        return durable;
    }

    /** Whether funds is short of room for this key. */
    boolean isTight() {
        return tight;
    }

    boolean isWriting() {
        return durable < sealed;
    }

    boolean hasUnsealed() {
        return sealed < end();
    }

    /** Starts a record, whose fields go to the encoder. */
    Encoder begin(Kind kind) {
        recordAt = bytes.code(kind).reserve(LENGTH_BYTES);
        return bytes;
    }

    void finish() {
        int length = bytes.size() - recordAt - LENGTH_BYTES;
        Invariant.check(length <= Character.MAX_VALUE, "a record's length fits in two bytes");
        bytes.array()[recordAt] = (byte) length;
        bytes.array()[recordAt + 1] = (byte) (length >> Byte.SIZE);
    }

    /** Changes a byte that has not been sealed. */
    void set(long position, int value) {
        Invariant.check(position >= sealed, "sealed bytes stay as they are");
        bytes.array()[(int) (position - base)] = (byte) value;
    }

    Kind kindAt(long position) {
        return KINDS[bytes.array()[(int) (position - base)]];
    }

    /** Points {@code fields} at the record's, until the next write, and returns the next record's position. */
    long read(long position, Decoder fields) {
        if (kindAt(position) == Kind.PADDING) {
            return position + 1;
        }
        int at = (int) (position - base) + 1;
        int length = (bytes.array()[at] & 0xFF) | (bytes.array()[at + 1] & 0xFF) << Byte.SIZE;
        fields.wrap(bytes.array(), at + LENGTH_BYTES, length);
        return position + 1 + LENGTH_BYTES + length;
    }

    /** Returns the end, which is then a position that the tape can be trimmed to. */
    long align() {
        while (end() % TapeCall.ALIGNMENT != 0) {
            bytes.code(Kind.PADDING);
        }
        return end();
    }

    /** Takes effect in funds with the next block. */
    void trim(long position) {
        start = position;
    }

    /** Starts to write a block. The one before must be durable. */
    void seal() {
        if (start > base) {
            int kept = (int) length();
            System.arraycopy(bytes.array(), (int) (start - base), bytes.array(), 0, kept);
            bytes.rewind(kept);
            base = start;
        }
        sealed = align();
        write(durable, start);
    }

    private void write(long from, long newStart) {
        long to = Math.min(sealed, from + TapeCall.MAX_PIECE_BYTES);
        Decoder piece = new Decoder().wrap(bytes.array(), (int) (from - base), (int) (to - from));
        host.then(remote.append(from, piece, to == sealed, newStart), reply -> {
            tight = reply.tight();
            if (to == sealed) {
                durable = to;
            } else {
                write(to, newStart);
            }
        });
    }

    private void loadRest(Consumer<Tape> loaded) {
        if (end() == durable) {
            loaded.accept(this);
            return;
        }
        host.then(remote.read(end()), piece -> {
            bytes.raw(piece);
            loadRest(loaded);
        });
    }
}
