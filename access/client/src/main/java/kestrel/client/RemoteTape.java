package kestrel.client;

import java.util.concurrent.CompletableFuture;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.funds.TapeCall;
import kestrel.protocol.funds.TapeReply;

/**
 * One of a key's tapes. At first it can only be read, which disturbs no writer. Its calls fail as {@code stale} once another
 * writer has taken it over, as does an append that would leave a hole.
 */
public final class RemoteTape {
    private final Calls calls;
    private final int partition;
    private final long name;
    private final long writer;
    private final long pass;
    private final TapeReply.Opened opened;
    private boolean signpostMayHavePredecessor;

    private RemoteTape(Calls calls, int partition, long name, long writer, long pass, TapeReply.Opened opened) {
        this.calls = calls;
        this.partition = partition;
        this.name = name;
        this.writer = writer;
        this.pass = pass;
        this.opened = opened;
    }

    static CompletableFuture<RemoteTape> open(Calls calls, int partition, long name, long writer, long pass) {
        return calls.make(
                        partition,
                        id -> new TapeCall.Open(id, name, TapeCall.Open.READER, pass, 0),
                        TapeReply.Opened.class)
                .thenApply(opened -> new RemoteTape(calls, partition, name, writer | 1, pass, opened));
    }

    /**
     * Makes the tape if need be, and fences its earlier writers. Fails as {@code stale} if another has taken it since this view
     * of it. For the tape's present writer it changes nothing.
     */
    public CompletableFuture<RemoteTape> takeOver() {
        return calls.make(
                        partition,
                        id -> new TapeCall.Open(id, name, writer, pass, opened.generation()),
                        TapeReply.Opened.class)
                .thenApply(taken -> {
                    if (taken.generation() == 0) {
                        throw new ClientException("at_capacity", "there is no room for another session of this key");
                    }
                    return new RemoteTape(calls, partition, name, writer, pass, taken)
                            .inheriting(signpostMayHavePredecessor);
                });
    }

    /** For the tape's writer: the venue's time, at which it still is that. Fails as {@code stale} if it is not. */
    public CompletableFuture<Long> confirm(long presentPass) {
        return new RemoteTape(calls, partition, name, writer, presentPass, opened)
                .takeOver()
                .thenApply(RemoteTape::openedMicros);
    }

    /** The same tape and writer, through another client's calls. */
    RemoteTape through(Calls others) {
        return new RemoteTape(others, partition, name, writer, pass, opened);
    }

    /** Whether it holds only the number of the partition that has the real one. */
    public boolean isSignpost() {
        return opened.end() == TapeCall.SIGNPOST_BYTES;
    }

    public boolean mayBecomeSignpost() {
        return opened.mayBecomeSignpost();
    }

    /** Makes it a signpost. Fails as {@code stale} if another writer has come first. */
    public CompletableFuture<TapeReply.Appended> pointTo(RemoteTape real) {
        Decoder bytes = new Decoder().wrap(new Encoder().i64(real.partition));
        return takeOver().thenCompose(taken -> taken.append(0, bytes, true, 0, false, 0));
    }

    public CompletableFuture<Integer> readSignpost() {
        return read(0).thenApply(bytes -> (int) bytes.i64());
    }

    /** Only the signpost's partition knows of all other keys' tapes of this name. */
    public RemoteTape behind(RemoteTape signpost) {
        return inheriting(signpost.mayHavePredecessor());
    }

    private RemoteTape inheriting(boolean mayHavePredecessor) {
        signpostMayHavePredecessor = mayHavePredecessor;
        return this;
    }

    public int partition() {
        return partition;
    }

    TapeCondition newCondition() {
        return new TapeCondition(calls, partition, name, opened.generation());
    }

    /** Whether nobody else took the tape over, and funds did not drop it, between that view of it and this. */
    public boolean follows(RemoteTape earlier) {
        return opened.generation() == earlier.opened.generation() + writer;
    }

    /** Whether funds has ever dropped a tape of this key to make room. */
    public boolean keyHasLostTapes() {
        return opened.keyHasLostTapes();
    }

    /** Of an empty tape: whether another key for its accounts has one of this name, or may have had. */
    public boolean mayHavePredecessor() {
        return opened.mayHavePredecessor() || signpostMayHavePredecessor;
    }

    /** How long funds could let the tape be, when it was opened. */
    public long roomBytes() {
        return opened.roomBytes();
    }

    /** See {@link TapeReply.Appended}. As it was when opened. */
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

    /** At most {@link TapeCall#MAX_PIECE_BYTES}. */
    public CompletableFuture<Decoder> read(long position) {
        return calls.make(
                        partition,
                        id -> new TapeCall.Read(id, name, opened.generation(), position),
                        TapeReply.Piece.class)
                .thenApply(TapeReply.Piece::bytes);
    }

    /** See {@link TapeCall.Append}. The bytes must stay as they are until it completes. */
    public CompletableFuture<TapeReply.Appended> append(
            long position, Decoder bytes, boolean seal, long start, boolean idle, long neededBytes) {
        return calls.make(
                partition,
                id -> new TapeCall.Append(
                        id, name, opened.generation(), position, seal, start, idle, neededBytes, bytes),
                TapeReply.Appended.class);
    }
}
