package kestrel.fix;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.client.Client;
import kestrel.client.RemoteSessionStore;
import kestrel.client.SessionStoreCarrier;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's copy of a session's store, and the writing of its end to funds. A record is its kind, the
 * length of its fields, and those. Records become durable a <em>block</em> at a time: all that was written between two seals.
 * A few are on their way at once, so that a report waits for one commit and not also for the rest of the one before.
 */
final class SessionStore {
    /** A stall keeps a session store far below this, unless the client draws answers out of turn. */
    static final long MAX_BYTES = SessionStoreCall.MAX_STORE_BYTES / 4 * 3;

    private static final SessionStoreRecord[] KINDS = SessionStoreRecord.values();

    /** Above a record's kind, its first byte says how many bytes its length lacks of two. Release 0.6.0 reads only zero there. */
    private static final int SPARED_SHIFT = 6;

    private static final int MAX_LENGTH_BYTES = 2;

    private static final int SPARE_BYTES = 4096;
    private static final int MAX_PIECES_IN_FLIGHT = 32;
    private static final long MAX_BYTES_IN_FLIGHT = 8L * SessionStoreCall.MAX_PIECE_BYTES;

    /** Between blocks that are on their way together. Closer ones would mostly share a commit. */
    private static final long LEAST_GAP_NANOS = 200_000;

    /**
     * The gap is at least one part in this many of the time that the oldest has waited. So while funds is slow, orders go on leaving for
     * it, in fewer blocks. At an even pace the last block that may be on its way would soon have left.
     */
    private static final int GAP_PART = 5;

    private static final int MAX_READS_IN_FLIGHT = 4;
    private static final long SCARCE_BYTES = 8 << 20;

    /** Part or all of a block, until funds has it. */
    private static final class Piece {
        final long from;
        final long to;
        final boolean endsBlock;
        final long start;
        final boolean idle;
        final long sealedNanos;
        final Decoder bytes = new Decoder();
        boolean inFlight;
        boolean stored;
        /** It reached funds before an earlier piece, and waits until it is the first. */
        boolean overtook;

        Piece(long from, long to, boolean endsBlock, long start, boolean idle, long sealedNanos) {
            this.sealedNanos = sealedNanos;
            this.idle = idle;
            this.from = from;
            this.to = to;
            this.endsBlock = endsBlock;
            this.start = start;
        }
    }

    final RecentIds recentIds = new RecentIds();

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>();
    private final SessionContext context;
    private RemoteSessionStore remote;
    private @Nullable SessionStoreCarrier carrier;
    private final Encoder bytes;
    /** The position of the first of {@link #bytes}. */
    private long base;

    private long start;
    private long durable;
    private long sealed;
    /** The end of the last block that has left with the carrier. */
    private long carried;

    private long neededBytes;

    /** Where the length of the open record goes, and how many bytes are kept for it. */
    private int lengthAt;

    private int lengthBytes = MAX_LENGTH_BYTES;
    private SessionStoreReply.@Nullable Appended latest;

    private SessionStore(SessionContext context, RemoteSessionStore remote) {
        this.context = context;
        this.remote = remote;
        base = remote.start();
        start = base;
        durable = remote.end();
        sealed = durable;
        bytes = new Encoder((int) (durable - start) + SPARE_BYTES);
    }

    /** Copies a session store that another connection may be writing. The result is null if that one trimmed it meanwhile. */
    static void load(SessionContext context, RemoteSessionStore remote, Consumer<@Nullable SessionStore> loaded) {
        new SessionStore(context, remote).loadRest(loaded);
    }

    /**
     * Fences the session store's writer, and reads what that has added since the copy was made. The session ends if another connection has
     * taken the session store meanwhile, since that may be the later one.
     */
    void takeOver(Consumer<@Nullable SessionStore> loaded) {
        context.then(Answer.of(remote.takeOver()), answer -> {
            RemoteSessionStore taken = answer.value();
            if (answer.denial() == Reason.STALE) {
                context.abort();
            } else if (taken == null || taken.isRedirect()) {
                loaded.accept(null);
            } else if (taken.follows(remote) && taken.start() <= durable) {
                remote = taken;
                start = taken.start();
                durable = taken.end();
                sealed = durable;
                loadRest(loaded);
            } else {
                load(context, taken, loaded);
            }
        });
    }

    /** The venue's time at which it was taken over. */
    long takenMicros() {
        return remote.openedMicros();
    }

    /** The venue's time at which no later connection has taken it over yet. Fails if one has. */
    CompletableFuture<Long> confirm(long pass) {
        return remote.confirm(pass);
    }

    /** Whether an empty session store may once have been a session's, which funds has dropped to make room. */
    boolean mayBeForgotten() {
        return remote.keyHasLostSessionStores();
    }

    boolean mayHavePredecessor() {
        return remote.mayHavePredecessor();
    }

    /** How long it can safely count on becoming. */
    long roomBytes() {
        return latest == null ? remote.roomBytes() : latest.roomBytes();
    }

    int partition() {
        return remote.partition();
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

    /** From now on blocks leave with the session's requests, for as long as that client lasts. */
    void carryWith(Client trader) {
        carrier = trader.carry(remote);
    }

    /** Whether a request of the account that is offered now can be in the funds log only if the session store is, up to the position. */
    boolean precedes(long position, long account) {
        return position <= durable || (position <= carried && carrier != null && carrier.putAhead(carried, account));
    }

    /** Whether other sessions, which are offered the same room, could use it up before funds has this one's next claim. */
    boolean isRoomScarce() {
        return roomBytes() < SCARCE_BYTES;
    }

    /** Whether funds is short of room for this key. */
    boolean isTight() {
        return latest != null && latest.tight();
    }

    /** How much funds lets the session leave unconfirmed. */
    long windowBytes() {
        return latest == null ? remote.windowBytes() : latest.windowBytes();
    }

    boolean isWriting() {
        return durable < sealed;
    }

    /** If not, the reply to a block will wake the session. */
    boolean canSeal(long nowNanos) {
        if (pieces.isEmpty()) {
            return true;
        }
        long gapNanos = Math.max(LEAST_GAP_NANOS, (nowNanos - pieces.getFirst().sealedNanos) / GAP_PART);
        return nowNanos - pieces.getLast().sealedNanos >= gapNanos
                && pieces.size() < MAX_PIECES_IN_FLIGHT
                && sealed - pieces.getFirst().from < MAX_BYTES_IN_FLIGHT;
    }

    long unsealedBytes() {
        return end() - sealed;
    }

    boolean hasUnsealed() {
        return sealed < end();
    }

    /** From now on a length takes only the bytes that it needs, which is for the rules of 0.7.0. */
    void shortenLengths() {
        lengthBytes = 1;
    }

    /** Starts a record, whose fields go to the encoder. */
    Encoder begin(SessionStoreRecord kind) {
        lengthAt = bytes.code(kind).reserve(lengthBytes);
        return bytes;
    }

    void finish() {
        int length = bytes.size() - lengthAt - lengthBytes;
        Invariant.check(length <= Character.MAX_VALUE, "a record's length fits in two bytes");
        int needed = lengthBytes == MAX_LENGTH_BYTES || length > 0xFF ? MAX_LENGTH_BYTES : Math.min(length, 1);
        if (needed > lengthBytes) {
            bytes.reserve(1);
            System.arraycopy(bytes.array(), lengthAt + lengthBytes, bytes.array(), lengthAt + needed, length);
        }
        bytes.rewind(lengthAt + needed + length);
        byte[] array = bytes.array();
        array[lengthAt - 1] |= (byte) ((MAX_LENGTH_BYTES - needed) << SPARED_SHIFT);
        for (int i = 0; i < needed; i++) {
            array[lengthAt + i] = (byte) (length >> (i * Byte.SIZE));
        }
    }

    /** A whole record, of one field. */
    void writeNumber(SessionStoreRecord kind, long number) {
        begin(kind).varint(number);
        finish();
    }

    /** Changes a byte that has not been sealed. */
    void set(long position, int value) {
        Invariant.check(position >= sealed, "sealed bytes stay as they are");
        bytes.array()[(int) (position - base)] = (byte) value;
    }

    SessionStoreRecord kindAt(long position) {
        return KINDS[bytes.array()[(int) (position - base)] & ((1 << SPARED_SHIFT) - 1)];
    }

    /** Points {@code fields} at the record's, until the next write, and returns the next record's position. */
    long read(long position, Decoder fields) {
        if (kindAt(position) == SessionStoreRecord.PADDING) {
            return position + 1;
        }
        int at = (int) (position - base) + 1;
        byte[] array = bytes.array();
        int used = MAX_LENGTH_BYTES - ((array[at - 1] & 0xFF) >> SPARED_SHIFT);
        int length = (used > 0 ? array[at] & 0xFF : 0) | (used > 1 ? (array[at + 1] & 0xFF) << Byte.SIZE : 0);
        fields.wrap(array, at + used, length);
        return position + 1 + used + length;
    }

    /** Returns the end, which is then a position that the session store can be trimmed to. */
    long align() {
        while (end() % SessionStoreCall.ALIGNMENT != 0) {
            bytes.code(SessionStoreRecord.PADDING);
        }
        return end();
    }

    /** Takes effect in funds with the next block. */
    void trim(long position) {
        start = position;
    }

    /** Starts to write a block. See {@link SessionStoreCall.Append}. */
    void seal(boolean idle, long needed) {
        long nowNanos = context.nanos();
        neededBytes = needed;
        if (start > base && start <= durable) {
            int kept = (int) length();
            System.arraycopy(bytes.array(), (int) (start - base), bytes.array(), 0, kept);
            bytes.rewind(kept);
            base = start;
            pieces.forEach(this::findBytes);
        }
        for (long end = align(); sealed < end; sealed = pieces.getLast().to) {
            long to = Math.min(end, sealed + SessionStoreCall.MAX_PIECE_BYTES);
            // The start may lie in a later piece, and counts only with the last.
            pieces.add(new Piece(sealed, to, to == end, Math.min(start, to), idle, nowNanos));
        }
        writePieces();
    }

    private void findBytes(Piece piece) {
        piece.bytes.wrap(bytes.array(), (int) (piece.from - base), (int) (piece.to - piece.from));
    }

    private void writePieces() {
        int place = 0;
        for (Piece piece : pieces) {
            if (piece.from - pieces.getFirst().from >= MAX_BYTES_IN_FLIGHT || (piece.overtook && place > 0)) {
                return;
            }
            if (!piece.inFlight && !piece.stored) {
                write(piece, place == 0);
            }
            place++;
        }
    }

    /** Funds turns down a piece that leaves a hole just as it does a fenced writer's, so only the first can tell. */
    private void write(Piece piece, boolean first) {
        piece.inFlight = true;
        findBytes(piece);
        SessionStoreCarrier bearer = carrier == null || carrier.hasStopped() ? null : carrier;
        var call = (bearer == null ? remote : bearer.sessionStore())
                .append(piece.from, piece.bytes, piece.endsBlock, piece.start, piece.idle, neededBytes)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> first && (bearer == null || !bearer.hasStopped())
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(Optional.empty()));
        carried = bearer != null && piece.endsBlock ? Math.max(carried, piece.to) : carried;
        context.then(call, reply -> {
            piece.inFlight = false;
            piece.stored = reply.isPresent();
            piece.overtook = reply.isEmpty();
            reply.ifPresent(appended -> latest = appended);
            while (!pieces.isEmpty() && pieces.element().stored) {
                Piece done = pieces.remove();
                durable = done.endsBlock ? done.to : durable;
            }
            writePieces();
        });
    }

    private void loadRest(Consumer<@Nullable SessionStore> loaded) {
        loadRest(new ArrayDeque<>(), loaded);
    }

    /** Each read waits for a commit, so several are on their way at once. Those in {@code asked} start at the present end. */
    private void loadRest(
            ArrayDeque<CompletableFuture<Answer<Decoder>>> asked, Consumer<@Nullable SessionStore> loaded) {
        if (end() == durable) {
            loaded.accept(this);
            return;
        }
        for (long from = end() + (long) asked.size() * SessionStoreCall.MAX_PIECE_BYTES;
                from < durable && asked.size() < MAX_READS_IN_FLIGHT;
                from += SessionStoreCall.MAX_PIECE_BYTES) {
            asked.add(Answer.of(remote.read(from)));
        }
        context.then(asked.remove(), answer -> {
            Decoder piece = answer.value();
            int wanted = (int) Math.min(SessionStoreCall.MAX_PIECE_BYTES, durable - end());
            if (piece == null || piece.remaining() < wanted) {
                loaded.accept(null);
            } else {
                bytes.raw(piece.array(), piece.offset(), wanted);
                loadRest(asked, loaded);
            }
        });
    }
}
