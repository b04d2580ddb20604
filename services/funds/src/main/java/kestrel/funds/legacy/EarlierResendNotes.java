package kestrel.funds.legacy;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.retries.ForgottenIds;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * What release 0.5.0 noted of mass cancels and replaces, to place resends among them. Nothing reads it any more. It is kept so that
 * its logs replay to the state in its snapshots.
 */
public final class EarlierResendNotes {
    public record Sending(long source, long stream, long stamp, long id, long micros) {}

    private static final int SOURCE = 0;
    private static final int STREAM = 1;
    private static final int ID = 2;
    private static final int MICROS = 3;

    private static final int OTHERS_MICROS = 4;
    private static final int SURE_STAMP = 5;
    private static final int LIKELY_STAMP = 6;
    private static final int OFF_STREAM_MICROS = 7;
    private static final int DATE = 8;

    /** By account and pair. */
    private final RecordTable massCancels;
    /** By the order's slot. */
    private final RecordTable replaces;

    private final ForgottenIds forgotten;

    public EarlierResendNotes(Memory memory, ForgottenIds forgotten) {
        this.forgotten = forgotten;
        massCancels = memory.addedIn(Rulebook.V0_5).newTable(DATE + 1);
        replaces = memory.addedIn(Rulebook.V0_5).newTable(LIKELY_STAMP + 1);
    }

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

    public void forget(int massCancel) {
        forgotten.raise(massCancels.keyA(massCancel), Math.abs(massCancels.get(massCancel, ID)));
        massCancels.remove(massCancel);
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
}
