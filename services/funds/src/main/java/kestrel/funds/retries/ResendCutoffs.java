package kestrel.funds.retries;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Fate;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Says when a FIX message has missed its turn: its session has had a later replace or mass cancel accepted, or another session has
 * cancelled the account's orders while it was on its way. A resend is stale within a minute anyhow, so no row is needed for longer.
 */
public final class ResendCutoffs {
    /** No request can name it. */
    public static final long EVERY_ACCOUNT = 0;

    /** In place of a key's tag, in the rows that 0.6.0-SNAPSHOT left. */
    public static final long ANY_KEY = 0;

    private static final long KEPT_SECONDS = 2 * Fate.MIN_WINDOW_SECONDS;

    /** As a receipt's. */
    private static final int DATE = 0;

    private static final int SEQUENCE = 1;

    private static final int SESSION = 1;
    private static final int MICROS = 2;
    /** Of the latest mass cancel that {@link #SESSION} did not send. */
    private static final int OTHERS_MICROS = 3;

    /** By hash and key, since another key could choose a session with the same hash. */
    private final RecordTable sessions;
    /** The latest, by account and pair. */
    private final RecordTable massCancels;
    /** For each table, the last slot that was looked at. */
    private final LongArray swept;

    private final Rules rules;

    ResendCutoffs(Memory memory, Rules rules) {
        this.rules = rules;
        sessions = memory.addedIn(Rulebook.V0_6).newTable(SEQUENCE + 1);
        massCancels = memory.addedIn(Rulebook.V0_6).newTable(OTHERS_MICROS + 1);
        swept = memory.addedIn(Rulebook.V0_6).newArray();
    }

    public long bytes() {
        return (long) RecordTable.bytesPerRecord(OTHERS_MICROS + 1) * (sessions.size() + massCancels.size());
    }

    /** Numbers that are far apart lie on two sides of a reset. */
    public boolean hasPassed(long keyTag, long session, long sequence) {
        int row = sessions.find(session, keyTag);
        long lead = sessions.get(row != NONE ? row : sessions.find(session, ANY_KEY), SEQUENCE) - sequence;
        return lead > 0 && lead <= Integer.MAX_VALUE;
    }

    public boolean wasCancelledByAnother(long session, long account, int pair, long sinceMicros) {
        return othersMicros(session, account, pair) >= sinceMicros
                || othersMicros(session, account, Request.ALL_PAIRS) >= sinceMicros;
    }

    public void noteSequence(long keyTag, long session, long sequence, long date) {
        if (!hasPassed(keyTag, session, sequence)) {
            int sizeBefore = sessions.size();
            int row = sessions.findOrInsert(session, keyTag);
            sessions.set(row, SEQUENCE, sequence);
            sessions.set(row, DATE, date);
            keepUpWith(sessions.size() - sizeBefore, date);
        }
    }

    public void noteMassCancel(long session, long account, int pair, long micros, long date) {
        int row = massCancels.findOrInsert(account, pair);
        if (massCancels.get(row, SESSION) != session) {
            massCancels.set(row, OTHERS_MICROS, massCancels.get(row, MICROS));
            massCancels.set(row, SESSION, session);
        }
        massCancels.set(row, MICROS, Math.max(micros, massCancels.get(row, MICROS)));
        massCancels.set(row, DATE, date);
        keepUpWith(1, date);
    }

    private void keepUpWith(int newRows, long date) {
        if (newRows > 0 && rules.keepReceiptsInRing()) {
            forgetOld(2 * newRows, date);
        }
    }

    /** Looks at the next so many rows of each table. */
    void forgetOld(int rows, long date) {
        swept.set(0, forgetOld(sessions, (int) swept.get(0), rows, date));
        swept.set(1, forgetOld(massCancels, (int) swept.get(1), rows, date));
    }

    private static int forgetOld(RecordTable table, int lastRow, int rows, long date) {
        int row = lastRow;
        for (int left = Math.min(rows, table.slotLimit() - 1); left > 0 && table.size() > 0; left--) {
            row = row + 1 < table.slotLimit() ? row + 1 : 1;
            if (table.inUse(row) && table.get(row, DATE) < date - KEPT_SECONDS) {
                table.remove(row);
            }
        }
        return row;
    }

    private long othersMicros(long session, long account, int pair) {
        int row = massCancels.find(account, pair);
        return row == NONE
                ? Long.MIN_VALUE
                : massCancels.get(row, massCancels.get(row, SESSION) == session ? OTHERS_MICROS : MICROS);
    }
}
