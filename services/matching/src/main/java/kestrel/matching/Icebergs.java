package kestrel.matching;

import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** How much each iceberg shows, by account and client order id. In {@link Books} it has all its open lots. */
final class Icebergs {
    private static final int DISPLAY = 0;

    /** What is left of the part that it shows. Only amid an uncross can that be nothing. */
    private static final int SHOWN = 1;

    private final RecordTable rows;

    Icebergs(Memory memory) {
        rows = memory.newTable(SHOWN + 1);
    }

    void add(long account, long clientOrderId, long displayLots) {
        rows.set(rows.insert(account, clientOrderId), DISPLAY, displayLots);
    }

    void remove(long account, long clientOrderId) {
        rows.remove(rows.find(account, clientOrderId));
    }

    long displayLots(long account, long clientOrderId) {
        return rows.get(rows.find(account, clientOrderId), DISPLAY);
    }

    /** A replace that lowers the total changes nothing here, and so takes from the hidden lots first. */
    long shownLots(long account, long clientOrderId, long openLots) {
        return Math.min(openLots, rows.get(rows.find(account, clientOrderId), SHOWN));
    }

    void showNextPart(long account, long clientOrderId) {
        int row = rows.find(account, clientOrderId);
        rows.set(row, SHOWN, rows.get(row, DISPLAY));
    }

    void fill(long account, long clientOrderId, long lots) {
        int row = rows.find(account, clientOrderId);
        rows.set(row, SHOWN, Math.max(0, rows.get(row, SHOWN) - lots));
    }
}
