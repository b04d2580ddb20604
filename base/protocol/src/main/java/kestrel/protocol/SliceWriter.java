package kestrel.protocol;

import java.util.List;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Stopgap;

/** Writes one lane's slice of each funds batch. It starts afresh whenever its output is empty. */
public final class SliceWriter {
    static final int RULES_BYTE = LaneRecord.OPERATION.firstByte() | 7 << 5;
    static final int FORK_BYTE = LaneRecord.RESUME.firstByte() | 7 << 5;
    static final int HANDOVER_BYTE = LaneRecord.RESUME.firstByte() | 6 << 5;

    static final int FOR_ORDER_LOG_BYTE = LaneRecord.RESUME.firstByte() | 4 << 5;
    static final int LATE_BYTE = LaneRecord.RESUME.firstByte() | 5 << 5;
    static final int LATE_FOR_BYTE = LaneRecord.RESUME.firstByte() | 3 << 5;

    private final TransferCodec transfers = new TransferCodec();
    private final Encoder out;
    private RequestCodec codec;

    /** Writes what every release reads. */
    public SliceWriter(Encoder out) {
        this(out, Rulebook.BASE);
    }

    public SliceWriter(Encoder out, Rulebook active) {
        this.out = out;
        codec = codecFor(active);
    }

    /** Says that these rules hold from here. It comes first in its slice. */
    public void beginRules(Rulebook rulebook) {
        output().u8(RULES_BYTE).varint(rulebook.version());
        codec = codecFor(rulebook);
    }

    /** Says that a new partition's log goes on from the end of this entry. The slice holds nothing else. */
    public void fork(int partition) {
        output().u8(FORK_BYTE).varint(partition);
    }

    /**
     * Says that the lanes read no more of this log, whose later batches come through the order log. Only a fork may follow.
     *
     * @param merged at least this many partitions have logs that the lanes read up to such an entry
     */
    public void handOver(int merged) {
        output().u8(HANDOVER_BYTE).u8(merged);
    }

    /** Comes ahead of the copy of a slice that was ordered long after it was accepted. */
    public void late() {
        output().u8(LATE_BYTE);
    }

    /** In place of {@link #late}, where only the requests of these accounts, and on these pairs, are. Both are in rising order. */
    public void lateFor(List<Long> accounts, List<Integer> pairs) {
        output().u8(LATE_FOR_BYTE)
                .list(accounts, (account, to) -> to.varint(account))
                .list(pairs, (pair, to) -> to.varint(pair));
    }

    /** Returns the slice, begun as one that holds the order log's own records. A {@link SliceReader} finds it empty. */
    public static Encoder forOrderLog(Encoder slice) {
        return slice.isEmpty() ? slice.u8(FOR_ORDER_LOG_BYTE) : slice;
    }

    public void stranded(List<Long> accounts) {
        LaneRecord.STRANDED.start(output()).list(accounts, (account, to) -> to.varint(account));
    }

    public void stopgap(Stopgap stopgap) {
        stopgap.write(LaneRecord.STOPGAP.start(output()));
    }

    public void request(Request request) {
        codec.write(request, output());
    }

    public void pair(Pair pair) {
        pair(pair, 0);
    }

    /** A shard salts its hash tables with the value that comes with its first pair. */
    public void pair(Pair pair, long salt) {
        pair.write(LaneRecord.PAIR.start(output()).varint(salt));
    }

    public void transfer(Transfer transfer) {
        transfers.write(LaneRecord.TRANSFER.firstByte(), transfer, output());
    }

    public void operation(Operated operated) {
        operated.write(LaneRecord.OPERATION.start(output()));
    }

    public void prompt(Prompt prompt) {
        prompt.write(LaneRecord.PROMPT.start(output()));
    }

    /** A shard may get it before any pair, so it has the salt too. */
    public void valueLimit(ValueLimit limit, long salt) {
        limit.write(LaneRecord.VALUE_LIMIT.start(output()).varint(salt));
    }

    public void endPause(int pair) {
        LaneRecord.END_PAUSE.start(output()).varint(pair);
    }

    public void endExpired() {
        LaneRecord.END_EXPIRED.start(output());
    }

    /** See {@link LaneRecord#NUMBERED_LIMIT}. */
    public void tripForOwner(long account, int asset, long number) {
        ValueLimit.trip(account, asset)
                .write(LaneRecord.NUMBERED_LIMIT.start(output()).varint(number));
    }

    public void resume() {
        LaneRecord.RESUME.start(output());
    }

    private static RequestCodec codecFor(Rulebook rules) {
        return rules.includes(Rulebook.V0_8) ? RequestCodec.withShortNames() : RequestCodec.forAccepted();
    }

    private Encoder output() {
        if (out.isEmpty()) {
            codec.reset();
            transfers.reset();
        }
        return out;
    }
}
