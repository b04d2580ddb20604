package kestrel.funds.tables;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The latest mass cancel of each scope, and the latest replace of each open order, among those marked once. A resent request
 * that has no receipt may have been refused before one of them, and must not take effect after it.
 *
 * <p>Funds may never have seen the first copy, so only the client's times and ids can show which came first.
 */
public final class Successors {
    /** Ids that are further apart are hashes or random numbers, whose order means nothing. */
    private static final long MAX_ID_STEP = 1L << 40;

    private static final int ID = 0;
    /** By the client's clock if the request was dated, and otherwise when funds accepted it. */
    private static final int MICROS = 1;
    /** A request that was first sent after this is later, however wrong the client's clock is. */
    private static final int SURE_MICROS = 2;
    /** Of a mass cancel, as a receipt's. */
    private static final int DATE = 3;

    private static final int BYTES = RecordTable.bytesPerRecord(DATE + 1);

    /** By account and pair. */
    private final RecordTable massCancels;
    /** By the order's slot. */
    private final RecordTable replaces;

    private final ForgottenIds forgotten;

    Successors(Memory memory, ForgottenIds forgotten) {
        this.forgotten = forgotten;
        massCancels = memory.addedIn(Rulebook.V0_5).newTable(DATE + 1);
        replaces = memory.addedIn(Rulebook.V0_5).newTable(SURE_MICROS + 1);
    }

    long bytes() {
        return (long) BYTES * (massCancels.size() + replaces.size());
    }

    /** The time is zero for a copy that is not dated. */
    public boolean followsMassCancels(Request order, long firstSentMicros) {
        return follows(massCancels, massCancels.find(order.account, order.pair), order, firstSentMicros)
                && follows(massCancels, massCancels.find(order.account, Request.ALL_PAIRS), order, firstSentMicros);
    }

    public boolean followsReplaces(int order, Request replace, long firstSentMicros) {
        return follows(replaces, replaces.find(order, 0), replace, firstSentMicros);
    }

    /** Changes whenever one of the two above gets something later to follow. */
    public long versionFor(Request request, int target) {
        return versionOf(massCancels, massCancels.find(request.account, request.pair))
                + versionOf(massCancels, massCancels.find(request.account, Request.ALL_PAIRS))
                + versionOf(replaces, replaces.find(target, 0));
    }

    public void noteMassCancel(long account, int pair, long id, long micros, boolean dated, long date) {
        int slot = massCancels.findOrInsert(account, pair);
        note(massCancels, slot, id, micros, dated);
        massCancels.set(slot, DATE, date);
    }

    public void noteReplace(int order, long id, long micros, boolean dated) {
        note(replaces, replaces.findOrInsert(order, 0), id, micros, dated);
    }

    public void onOrderEnded(int order) {
        int slot = replaces.size() == 0 ? NONE : replaces.find(order, 0);
        if (slot != NONE) {
            replaces.remove(slot);
        }
    }

    public int massCancelSlotLimit() {
        return massCancels.slotLimit();
    }

    /** Whether the slot holds one that is as old as receipts that have been dropped. */
    public boolean isDue(int massCancel) {
        return massCancels.inUse(massCancel) && massCancels.get(massCancel, DATE) <= forgotten.lastDate();
    }

    public void forget(int massCancel) {
        forgotten.raise(massCancels.keyA(massCancel), massCancels.get(massCancel, ID));
        massCancels.remove(massCancel);
    }

    private static long versionOf(RecordTable table, int slot) {
        return table.get(slot, ID) + table.get(slot, MICROS) + table.get(slot, SURE_MICROS);
    }

    private static void note(RecordTable table, int slot, long id, long micros, boolean dated) {
        table.set(slot, ID, Math.max(table.get(slot, ID), id));
        table.set(slot, MICROS, Math.max(table.get(slot, MICROS), micros));
        table.set(slot, SURE_MICROS, Math.max(table.get(slot, SURE_MICROS), micros + (dated ? 0 : Fate.SKEW_MICROS)));
    }

    private static boolean follows(RecordTable table, int slot, Request copy, long firstSentMicros) {
        if (slot == NONE || firstSentMicros > table.get(slot, SURE_MICROS)) {
            return true;
        }
        long step = copy.clientOrderId - table.get(slot, ID);
        return step > 0 && step <= MAX_ID_STEP && (firstSentMicros == 0 || firstSentMicros >= table.get(slot, MICROS));
    }
}
