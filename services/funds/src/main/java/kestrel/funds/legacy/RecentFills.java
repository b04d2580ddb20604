package kestrel.funds.legacy;

import kestrel.protocol.Side;
import kestrel.protocol.funds.Fill;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** A ring of the latest fills of tracked orders. Only the first rules keep it, and it is here so that their logs replay to their snapshots. */
public final class RecentFills {
    static final int CAPACITY = 1 << 20;

    private static final int ACCOUNT = 0;

    /** The serial number of the account's fill before. Serial numbers start at 1. */
    private static final int PREVIOUS = 1;

    private static final int TIME = 2;
    private static final int ORDER = 3;

    /** The pair, then whether it sold, then whether it was the maker. */
    private static final int KIND = 4;

    private static final int TRADE_SEQ = 5;
    private static final int PRICE = 6;
    private static final int LOTS = 7;
    private static final int FEE = 8;
    private static final int MAKER = 1;
    private static final int SELL = 2;
    private static final int PAIR_SHIFT = 2;

    private final LongArray ring;
    private final LongArray lastSerial;

    /** For each account in the ring, the serial number of its newest fill. */
    private final RecordTable newest;

    public RecentFills(Memory memory) {
        ring = memory.newArray(FEE + 1);
        lastSerial = memory.newArray();
        newest = memory.newTable(1);
    }

    public void add(long account, Fill fill) {
        long serial = lastSerial.add(0, 1);
        int row = rowOf(serial);
        if (serial > CAPACITY) {
            int overwritten = newest.find(ring.get(row, ACCOUNT), 0);
            if (newest.get(overwritten, 0) == serial - CAPACITY) {
                newest.remove(overwritten);
            }
        }
        int head = newest.findOrInsert(account, 0);
        ring.set(row, ACCOUNT, account);
        ring.set(row, PREVIOUS, newest.get(head, 0));
        ring.set(row, TIME, fill.timeMicros());
        ring.set(row, ORDER, fill.clientOrderId());
        ring.set(
                row,
                KIND,
                (long) fill.pair() << PAIR_SHIFT | (fill.side() == Side.SELL ? SELL : 0) | (fill.maker() ? MAKER : 0));
        ring.set(row, TRADE_SEQ, fill.tradeSeq());
        ring.set(row, PRICE, fill.price());
        ring.set(row, LOTS, fill.quantity());
        ring.set(row, FEE, fill.fee());
        newest.set(head, 0, serial);
    }

    private static int rowOf(long serial) {
        return (int) serial & (CAPACITY - 1);
    }
}
