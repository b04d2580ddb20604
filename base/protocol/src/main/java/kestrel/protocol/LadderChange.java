package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * One step in the life of an account's ladder on a pair: the levels that it ended or left out, and all that stand after it.
 * A whole quote is one such record, so its levels cost funds and the gateways little more than a copy. Mutable, for reuse.
 */
public final class LadderChange {
    /** Ordinals are stored codes, so new ones go before the last. */
    public enum Cause {
        /** A quote with levels has been dealt with. */
        QUOTE,
        /** Any other request has ended levels: a pull, a removal, or an own order by its self-trade rule. */
        REQUEST,
        /** The protection has been set. */
        PROTECT,
        /** The protection has pulled the ladder. It belongs to no request, and has a pair sequence number of its own. */
        TRIP,
        /** The same, for a {@link ValueLimit}. */
        VALUE_TRIP,

        /** The self-trade rule has ended a level, for an order of another account of the same firm. */
        FIRM,
        /** What a client reads for a cause of a later release. The venue never writes it. */
        OTHER
    }

    private static final Cause[] CAUSES = Cause.values();

    public long account;
    public int pair;
    public long pairSeq;
    public Cause cause = Cause.QUOTE;
    public final LevelList ended = new LevelList();
    /** The bids and then the asks, each with the best first. */
    public final LevelList standing = new LevelList();

    private final long[] released = new long[2];

    public LadderChange start(Cause newCause, long newAccount, int newPair, long newPairSeq) {
        cause = newCause;
        account = newAccount;
        pair = newPair;
        pairSeq = newPairSeq;
        released[0] = 0;
        released[1] = 0;
        ended.clear();
        standing.clear();
        return this;
    }

    /** Which protection has pulled the ladder, or null if the change belongs to a request. */
    public @Nullable Removal trip() {
        return cause == Cause.TRIP ? Removal.PROTECTION : cause == Cause.VALUE_TRIP ? Removal.VALUE_LIMIT : null;
    }

    /** Units of the asset that the side pays, which go back from locked to available. */
    public long released(Side side) {
        return released[side.ordinal()];
    }

    /** Negative for what a level that stands keeps locked. */
    public void release(Side side, long units) {
        released[side.ordinal()] = Math.addExact(released(side), units);
    }

    /** Whether a level that the quote made has ended here, or has been placed or kept. */
    public boolean concerns(long quoteId) {
        return has(ended, quoteId) || (cause == Cause.QUOTE && has(standing, quoteId));
    }

    public void write(Encoder out) {
        writeResult(out);
        ended.write(out.varint(pairSeq));
        standing.writeKeptIds(out);
    }

    public LadderChange read(Decoder in) {
        readResult(in);
        pairSeq = in.varint();
        ended.read(in);
        standing.readKeptIds(in);
        return this;
    }

    /** Only what funds needs: the money, and the levels that stand. */
    public void writeResult(Encoder out) {
        out.varint(account).varint(pair).code(cause).varint(released[0]).varint(released[1]);
        standing.write(out);
    }

    public LadderChange readResult(Decoder in) {
        account = in.varint();
        pair = in.count();
        cause = in.openCode(CAUSES);
        released[0] = in.varint();
        released[1] = in.varint();
        standing.read(in);
        return this;
    }

    @Override
    public String toString() {
        return "ladder %s account=%d pair=%d pair_seq=%d released=%d/%d ended=%s standing=%s"
                .formatted(Words.of(cause), account, pair, pairSeq, released[0], released[1], ended, standing);
    }

    private static boolean has(LevelList levels, long quoteId) {
        for (levels.rewind(); levels.next(); ) {
            if (levels.quoteId == quoteId) {
                return true;
            }
        }
        return false;
    }
}
