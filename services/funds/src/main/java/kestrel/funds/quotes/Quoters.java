package kestrel.funds.quotes;

import java.util.function.IntUnaryOperator;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * What funds keeps of a market maker on a pair even when it has no quote standing: the number of its last quote, and
 * whether its protection has tripped. There is a row for each account and pair that has had a quote or a
 * {@code protect}. The getters also accept {@code NONE} as the row.
 */
public final class Quoters {
    private static final int LAST_NUMBER = 0;
    private static final int TRIPPED = 1;
    private static final int PROTECTS_IN_FLIGHT = 2;

    private final RecordTable rows;

    /** A pair's listings share a row. */
    private final IntUnaryOperator origins;

    public Quoters(Memory memory, IntUnaryOperator origins) {
        this.origins = origins;
        rows = memory.newTable(PROTECTS_IN_FLIGHT + 1);
    }

    public int size() {
        return rows.size();
    }

    public int find(long account, int pair) {
        return rows.find(account, origins.applyAsInt(pair));
    }

    public int open(long account, int pair) {
        return rows.findOrInsert(account, origins.applyAsInt(pair));
    }

    public long lastNumber(int quoter) {
        return rows.get(quoter, LAST_NUMBER);
    }

    public void setLastNumber(int quoter, long number) {
        rows.set(quoter, LAST_NUMBER, number);
    }

    public boolean hasTripped(int quoter) {
        return rows.get(quoter, TRIPPED) != 0;
    }

    public boolean awaitsProtect(int quoter) {
        return rows.get(quoter, PROTECTS_IN_FLIGHT) != 0;
    }

    public void startProtect(int quoter) {
        rows.add(quoter, PROTECTS_IN_FLIGHT, 1);
        rows.set(quoter, TRIPPED, 0);
    }

    public void endProtect(int quoter) {
        rows.add(quoter, PROTECTS_IN_FLIGHT, -1);
    }

    /** A protect that is still on its way comes after this trip at the shard, and so has ended it. */
    public void onTrip(int quoter) {
        rows.set(quoter, TRIPPED, rows.get(quoter, PROTECTS_IN_FLIGHT) == 0 ? 1 : 0);
    }
}
