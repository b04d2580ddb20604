package kestrel.fix;

import kestrel.state.Lookahead;
import kestrel.state.RecordTable;

/**
 * Pulls what a busy session is about to look up in its orders and names into the processor's cache, and changes nothing. A request comes to
 * its row three times, milliseconds apart: as it is read, at funds' answer and at its event. Each time many rows are fetched at once.
 */
final class RowFetcher {
    /** A smaller table mostly stays in the cache, and is not worth this object's 80 KiB. */
    static final int LEAST_ROWS = 2048;

    /** For how many requests the rows are fetched at an answer or an event. Both come nearly in the order of the requests. */
    private static final int GROUP = 32;

    private final RecordTable rowTable;
    private final Lookahead rows;
    private final Lookahead names;

    /** By the low bits of a MsgSeqNum: the row that its request used. It spares the answer and the events a search. */
    private final int[] rowsBySeq = new int[OrderEntry.MAX_UNDECIDED];

    private int newOrders;
    private long notedSeq;

    // Rows have been fetched for the answers, and for the events, of the requests before these.
    private long answersFetchedSeq;
    private long eventsFetchedSeq;

    RowFetcher(RecordTable rowTable, RecordTable nameTable) {
        this.rowTable = rowTable;
        rows = new Lookahead(rowTable);
        names = new Lookahead(nameTable);
    }

    /** For a request that is about to be read. {@code target} is the id of the name by which it means its order, or zero. */
    void add(long account, long id, long target) {
        names.addKey(account, id);
        rows.addKey(account, target == 0 ? id : target);
        newOrders += target == 0 ? 1 : 0;
    }

    void fetchAdded() {
        rows.addFreeSlots(newOrders);
        rows.fetchBuckets();
        names.fetchBuckets();
        rows.fetchRecords();
        rows.clear();
        names.clear();
        newOrders = 0;
    }

    void noteRow(long seq, int row) {
        rowsBySeq[placeOf(seq)] = row;
        if (seq < notedSeq) {
            // The numbers have started again.
            answersFetchedSeq = 0;
            eventsFetchedSeq = 0;
        }
        notedSeq = seq;
    }

    /** A guess at the row that the answer to this request is about. */
    int rowForAnswer(long seq) {
        if (seq >= answersFetchedSeq) {
            answersFetchedSeq = fetchRowsFrom(seq);
            rows.clear();
        }
        return rowsBySeq[placeOf(seq)];
    }

    /** The same for an event, which may also remove the row, or look its id up among the names. */
    int rowForEvent(long seq) {
        if (seq >= eventsFetchedSeq) {
            eventsFetchedSeq = fetchRowsFrom(Math.max(eventsFetchedSeq, seq - GROUP / 2));
            for (int index = 0; index < rows.slotCount(); index++) {
                names.addKey(rowTable.keyA(rows.slot(index)), rowTable.keyB(rows.slot(index)));
            }
            rows.fetchForRemoval(rows.slotCount());
            names.fetchBuckets();
            rows.clear();
            names.clear();
        }
        return rowsBySeq[placeOf(seq)];
    }

    /** Returns the number after the last that it has fetched for. */
    private long fetchRowsFrom(long firstSeq) {
        long endSeq = Math.min(firstSeq + GROUP, notedSeq + 1);
        for (long seq = firstSeq; seq < endSeq; seq++) {
            rows.addSlot(rowsBySeq[placeOf(seq)]);
        }
        rows.fetchRecords();
        return endSeq;
    }

    private int placeOf(long seq) {
        return (int) seq & (rowsBySeq.length - 1);
    }
}
