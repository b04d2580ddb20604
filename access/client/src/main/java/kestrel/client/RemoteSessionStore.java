package kestrel.client;

import java.util.concurrent.CompletableFuture;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;

/**
 * One of a key's session stores. At first it can only be read, which disturbs no writer. Its calls fail as {@code stale} once another
 * writer has taken it over, as does an append that would leave a hole.
 */
public final class RemoteSessionStore {
    private final Calls calls;
    private final int partition;
    private final long name;
    private final long writer;
    private final long pass;
    private final SessionStoreReply.Opened opened;
    private boolean redirectMayHavePredecessor;

    private RemoteSessionStore(
            Calls calls, int partition, long name, long writer, long pass, SessionStoreReply.Opened opened) {
        this.calls = calls;
        this.partition = partition;
        this.name = name;
        this.writer = writer;
        this.pass = pass;
        this.opened = opened;
    }

    static CompletableFuture<RemoteSessionStore> open(Calls calls, int partition, long name, long writer, long pass) {
        return calls.make(
                        partition,
                        id -> new SessionStoreCall.Open(id, name, SessionStoreCall.Open.READER, pass, 0),
                        SessionStoreReply.Opened.class)
                .thenApply(opened -> new RemoteSessionStore(calls, partition, name, writer | 1, pass, opened));
    }

    /**
     * Makes the session store if need be, and fences its earlier writers. Fails as {@code stale} if another has taken it since this view
     * of it. For the session store's present writer it changes nothing.
     */
    public CompletableFuture<RemoteSessionStore> takeOver() {
        return calls.make(
                        partition,
                        id -> new SessionStoreCall.Open(id, name, writer, pass, opened.generation()),
                        SessionStoreReply.Opened.class)
                .thenApply(taken -> {
                    if (taken.generation() == 0) {
                        throw new ClientException("at_capacity", "there is no room for another session of this key");
                    }
                    return new RemoteSessionStore(calls, partition, name, writer, pass, taken)
                            .inheriting(redirectMayHavePredecessor);
                });
    }

    /** For the session store's writer: the venue's time, at which it still is that. Fails as {@code stale} if it is not. */
    public CompletableFuture<Long> confirm(long presentPass) {
        return new RemoteSessionStore(calls, partition, name, writer, presentPass, opened)
                .takeOver()
                .thenApply(RemoteSessionStore::openedMicros);
    }

    /** The same session store and writer, through another client's calls. */
    RemoteSessionStore through(Calls others) {
        return new RemoteSessionStore(others, partition, name, writer, pass, opened);
    }

    /** Whether it holds only the number of the partition that has the real one. */
    public boolean isRedirect() {
        return opened.end() == SessionStoreCall.REDIRECT_BYTES;
    }

    public boolean mayBecomeRedirect() {
        return opened.mayBecomeRedirect();
    }

    /** Makes it a redirect. Fails as {@code stale} if another writer has come first. */
    public CompletableFuture<SessionStoreReply.Appended> pointTo(RemoteSessionStore real) {
        Decoder bytes = new Decoder().wrap(new Encoder().i64(real.partition));
        return takeOver().thenCompose(taken -> taken.append(0, bytes, true, 0, false, 0));
    }

    public CompletableFuture<Integer> readRedirect() {
        return read(0).thenApply(bytes -> (int) bytes.i64());
    }

    /** Only the redirect's partition knows of all other keys' session stores of this name. */
    public RemoteSessionStore behind(RemoteSessionStore redirect) {
        return inheriting(redirect.mayHavePredecessor());
    }

    private RemoteSessionStore inheriting(boolean mayHavePredecessor) {
        redirectMayHavePredecessor = mayHavePredecessor;
        return this;
    }

    public int partition() {
        return partition;
    }

    SessionStoreCondition newCondition() {
        return new SessionStoreCondition(calls, partition, name, opened.generation());
    }

    /** Whether nobody else took the session store over, and funds did not drop it, between that view of it and this. */
    public boolean follows(RemoteSessionStore earlier) {
        return opened.generation() == earlier.opened.generation() + writer;
    }

    /** Whether funds has ever dropped a session store of this key to make room. */
    public boolean keyHasLostSessionStores() {
        return opened.keyHasLostSessionStores();
    }

    /** Of an empty session store: whether another key for its accounts has one of this name, or may have had. */
    public boolean mayHavePredecessor() {
        return opened.mayHavePredecessor() || redirectMayHavePredecessor;
    }

    /** How long funds could let the session store be, when it was opened. */
    public long roomBytes() {
        return opened.roomBytes();
    }

    /** See {@link SessionStoreReply.Appended}. As it was when opened. */
    public long windowBytes() {
        return opened.windowBytes();
    }

    /** The venue's time at which it was opened. */
    public long openedMicros() {
        return opened.nowMicros();
    }

    /** As it was when opened. */
    public long start() {
        return opened.start();
    }

    /** As it was when opened. */
    public long end() {
        return opened.end();
    }

    /** At most {@link SessionStoreCall#MAX_PIECE_BYTES}. */
    public CompletableFuture<Decoder> read(long position) {
        return calls.make(
                        partition,
                        id -> new SessionStoreCall.Read(id, name, opened.generation(), position),
                        SessionStoreReply.Piece.class)
                .thenApply(SessionStoreReply.Piece::bytes);
    }

    /** See {@link SessionStoreCall.Append}. The bytes must stay as they are until it completes. */
    public CompletableFuture<SessionStoreReply.Appended> append(
            long position, Decoder bytes, boolean seal, long start, boolean idle, long neededBytes) {
        return calls.make(
                partition,
                id -> new SessionStoreCall.Append(
                        id, name, opened.generation(), position, seal, start, idle, neededBytes, bytes),
                SessionStoreReply.Appended.class);
    }
}
