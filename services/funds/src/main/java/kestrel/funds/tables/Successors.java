package kestrel.funds.tables;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The mass cancels of each scope, and the replaces of each open order, among those marked once. A resent request that has no
 * receipt may have been lost or refused before one of them, and must not take effect after it.
 *
 * <p>A copy follows them only if that is shown: by the venue's clock, or by the stamps of a source that sent both. A row has
 * the stamps of the latest source, and of the earlier ones only a time.
 */
public final class Successors {
    /** As the account of the row that stands for all that an earlier release accepted. No request can name it. */
    public static final long EVERY_ACCOUNT = 0;

    /** Ids that are further apart are hashes or random numbers, whose order means nothing. */
    private static final long MAX_ID_STEP = 1L << 40;

    // As in the latest one's {@link Sending}. The time rises with each.
    private static final int SOURCE = 0;
    private static final int STREAM = 1;
    private static final int ID = 2;
    private static final int MICROS = 3;

    /** When the latest of any other source was accepted. */
    private static final int OTHERS_MICROS = 4;
    /** A copy with a higher stamp is later. */
    private static final int SURE_STAMP = 5;
    /** So is a replace with this stamp or a higher one, if its id agrees. */
    private static final int LIKELY_STAMP = 6;
    /** When the latest was accepted that did not come on the latest one's stream. */
    private static final int OFF_STREAM_MICROS = 7;
    /** Of a mass cancel, as a receipt's. */
    private static final int DATE = 8;

    private static final int BYTES = RecordTable.bytesPerRecord(DATE + 1);

    /** By account and pair. */
    private final RecordTable massCancels;
    /** By the order's slot. */
    private final RecordTable replaces;

    private final ForgottenIds forgotten;

    Successors(Memory memory, ForgottenIds forgotten) {
        this.forgotten = forgotten;
        massCancels = memory.addedIn(Rulebook.V0_5).newTable(DATE + 1);
        replaces = memory.addedIn(Rulebook.V0_5).newTable(LIKELY_STAMP + 1);
    }

    long bytes() {
        return (long) BYTES * (massCancels.size() + replaces.size());
    }

    public boolean followsMassCancels(Request order, Sending copy) {
        boolean isNumbered = order.get(OrderField.SEQUENCE) != 0;
        return followsMassCancel(massCancels.find(order.account, order.pair), copy, isNumbered)
                && followsMassCancel(massCancels.find(order.account, Request.ALL_PAIRS), copy, isNumbered);
    }

    /** One order's replaces take their ids from one counter, whatever its key does with other requests. */
    public boolean followsReplaces(int order, Sending copy) {
        int slot = replaces.find(order, 0);
        boolean byId = idAgrees(replaces, slot, copy)
                && (copy.stamp() == 0 || copy.stamp() >= replaces.get(slot, LIKELY_STAMP));
        return followsByClock(replaces, slot, copy)
                || (areAllOfItsSource(replaces, slot, copy) && (byId || copy.stamp() > replaces.get(slot, SURE_STAMP)));
    }

    public boolean followsUpgrade(Sending copy) {
        return copy.micros() > upgradeMicros();
    }

    /** Changes whenever one of the three above gets something later to follow. */
    public long versionFor(Request request, int target) {
        return upgradeMicros()
                + massCancels.get(massCancels.find(request.account, request.pair), MICROS)
                + massCancels.get(massCancels.find(request.account, Request.ALL_PAIRS), MICROS)
                + replaces.get(replaces.find(target, 0), MICROS);
    }

    /** It is the newest if its source has surely sent nothing since, whatever stamps it has given before. */
    public void noteMassCancel(long account, int pair, Sending sending, boolean isNewest, long date) {
        int slot = massCancels.findOrInsert(account, pair);
        if (massCancels.get(slot, STREAM) != sending.stream()) {
            massCancels.set(slot, OFF_STREAM_MICROS, massCancels.get(slot, MICROS));
        }
        note(massCancels, slot, sending, isNewest);
        massCancels.set(slot, DATE, date);
    }

    public void noteReplace(int order, Sending sending, boolean isNewest) {
        note(replaces, replaces.findOrInsert(order, 0), sending, isNewest);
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
        forgotten.raise(massCancels.keyA(massCancel), Math.abs(massCancels.get(massCancel, ID)));
        massCancels.remove(massCancel);
    }

    private long upgradeMicros() {
        return massCancels.get(massCancels.find(EVERY_ACCOUNT, Request.ALL_PAIRS), MICROS);
    }

    private static void note(RecordTable table, int slot, Sending sending, boolean isNewest) {
        boolean isSameSource = table.get(slot, SOURCE) == sending.source();
        if (!isSameSource) {
            table.set(slot, OTHERS_MICROS, table.get(slot, MICROS));
            table.set(slot, SOURCE, sending.source());
        }
        if (!isSameSource || isNewest) {
            table.set(slot, ID, 0);
            table.set(slot, SURE_STAMP, 0);
            table.set(slot, LIKELY_STAMP, 0);
        }
        boolean isStamped = sending.stamp() != 0;
        table.set(slot, STREAM, sending.stream());
        // So the sign of two counters stays until a later one's id has passed the other counter's.
        long id = table.get(slot, ID);
        long highestId = Math.max(Math.abs(id), Math.abs(sending.id()));
        table.set(slot, ID, sending.id() < 0 || (id < 0 && sending.id() < highestId) ? -highestId : highestId);
        table.set(slot, MICROS, Math.max(table.get(slot, MICROS) + 1, sending.micros()));
        raise(table, slot, SURE_STAMP, isStamped ? sending.stamp() : sending.micros() + Fate.SKEW_MICROS);
        raise(table, slot, LIKELY_STAMP, isStamped ? sending.stamp() : sending.micros());
    }

    private static void raise(RecordTable table, int slot, int field, long value) {
        table.set(slot, field, Math.max(table.get(slot, field), value));
    }

    /**
     * A key's dates may be from several clocks, and a mass cancel's id from another counter than the orders'. So only the stamps of one
     * session are compared, and an id counts only for an undated copy, once it could be from beyond the window.
     */
    private boolean followsMassCancel(int slot, Sending copy, boolean isNumbered) {
        boolean areAllOfItsStream = copy.stream() != 0
                && copy.stream() == massCancels.get(slot, STREAM)
                && copy.micros() > massCancels.get(slot, OFF_STREAM_MICROS);
        return followsByClock(massCancels, slot, copy)
                || ((isNumbered || areAllOfItsStream)
                        && areAllOfItsSource(massCancels, slot, copy)
                        && copy.stamp() > massCancels.get(slot, SURE_STAMP));
    }

    private static boolean followsByClock(RecordTable table, int slot, Sending copy) {
        return slot == NONE
                || (copy.micros() > table.get(slot, MICROS) && (copy.stamp() != 0 || idAgrees(table, slot, copy)));
    }

    private static boolean areAllOfItsSource(RecordTable table, int slot, Sending copy) {
        return copy.source() == table.get(slot, SOURCE) && copy.micros() > table.get(slot, OTHERS_MICROS);
    }

    private static boolean idAgrees(RecordTable table, int slot, Sending copy) {
        long id = table.get(slot, ID);
        return id > 0 && copy.id() > id && copy.id() - id <= MAX_ID_STEP;
    }
}
