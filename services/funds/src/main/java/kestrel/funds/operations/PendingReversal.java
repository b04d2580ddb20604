package kestrel.funds.operations;

import kestrel.protocol.operate.ReverseTrade;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** The reversal, if any, for which this partition has locked money. The venue has at most one under way. */
public final class PendingReversal {
    private static final int PAIR = 0;
    /** Zero while there is none. */
    private static final int TRADE_SEQ = 1;

    private static final int BASE_LEG = 2;
    private static final int QUOTE_LEG = 7;

    /** From the start of its leg. It came later than the rest, and so lies beyond both. */
    private static final int REBATE = 10;

    private final LongArray words;

    public PendingReversal(Memory memory) {
        words = memory.newArray();
    }

    /** Without its match. */
    public @Nullable ReverseTrade get() {
        return words.get(TRADE_SEQ) == 0
                ? null
                : new ReverseTrade((int) words.get(PAIR), words.get(TRADE_SEQ), leg(BASE_LEG), leg(QUOTE_LEG), null);
    }

    public void set(ReverseTrade reversal) {
        Invariant.check(get() == null, "reversals across partitions go one at a time");
        words.set(PAIR, reversal.pair());
        words.set(TRADE_SEQ, reversal.tradeSeq());
        setLeg(BASE_LEG, reversal.base());
        setLeg(QUOTE_LEG, reversal.quote());
    }

    public void clear() {
        words.set(TRADE_SEQ, 0);
    }

    private ReverseTrade.Leg leg(int at) {
        return new ReverseTrade.Leg(
                (int) words.get(at),
                words.get(at + 1),
                words.get(at + 2),
                words.get(at + 3),
                words.get(at + 4),
                words.get(at + REBATE));
    }

    private void setLeg(int at, ReverseTrade.Leg leg) {
        long[] fields = {leg.asset(), leg.payer(), leg.receiver(), leg.units(), leg.fee()};
        for (int i = 0; i < fields.length; i++) {
            words.set(at + i, fields[i]);
        }
        words.set(at + REBATE, leg.rebate());
    }
}
