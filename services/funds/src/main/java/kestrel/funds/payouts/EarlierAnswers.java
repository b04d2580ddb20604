package kestrel.funds.payouts;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.FailedRow;
import kestrel.protocol.payout.Payout;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * What a rerun must be told of the batches that a restore undid, beyond what {@link OwedPayouts} has. It is
 * kept for good, and grows only with what restores undo.
 */
public final class EarlierAnswers {
    /** What is known of a batch. Ordinals are stored, as bits. */
    public enum Mark {
        /** It was paid from under rules that record failed rows too. */
        FAILURES_RECORDED,
        /** It was paid from under rules that did not, so any other row of it may have failed. */
        FAILURES_UNRECORDED,
        /** An operator has booked it by hand, since custody had paid it and no witness had it. */
        ONLY_BOOKED,
        /** It paid an asset that has another id here, so the same rows now have another hash. */
        ASSET_HAS_NEW_ID,
        /** It paid an asset that was not listed here under that id when the payout was read. */
        ASSET_WAS_UNKNOWN
    }

    private static final int ACCOUNT = 0;
    private static final int REASON = 1;
    private static final int ASSET = 1;
    private static final int UNITS = 2;
    private static final int MARKS = 0;
    /** Zero if they are not known. */
    private static final int CONTENTS = 1;

    private final RecordTable failures;
    private final RecordTable paidRows;
    private final RecordTable batches;

    EarlierAnswers(Memory memory) {
        failures = memory.addedIn(Rulebook.V0_8).newTable(REASON + 1);
        paidRows = memory.addedIn(Rulebook.V0_8).newTable(UNITS + 1);
        batches = memory.addedIn(Rulebook.V0_8).newTable(CONTENTS + 1);
    }

    public @Nullable Reason failure(Digest reference, long row, long account) {
        int slot = failures.find(reference.high(), reference.low() + row);
        return slot == NONE || failures.get(slot, ACCOUNT) != account
                ? null
                : Reason.values()[(int) failures.get(slot, REASON)];
    }

    public boolean has(Digest reference, Mark mark) {
        int slot = batches.find(reference.high(), reference.low());
        return slot != NONE && (batches.get(slot, MARKS) & bit(mark)) != 0;
    }

    public void mark(Digest reference, Mark mark) {
        int slot = batches.findOrInsert(reference.high(), reference.low());
        batches.set(slot, MARKS, batches.get(slot, MARKS) | bit(mark));
    }

    /** Whether another history has used the reference, in any partition, for a batch with other contents. */
    public boolean hadOtherContents(Digest reference, Digest contents) {
        int slot = batches.find(reference.high(), reference.low());
        return slot != NONE
                && batches.get(slot, CONTENTS) != 0
                && batches.get(slot, CONTENTS) != contents.high()
                && !has(reference, Mark.ASSET_WAS_UNKNOWN);
    }

    void noteContents(Digest reference, long contents) {
        batches.set(batches.findOrInsert(reference.high(), reference.low()), CONTENTS, contents);
    }

    /** Whether the row with that number was paid, and is not the given one. */
    public boolean wasPaidOtherwise(Digest reference, long number, Row row) {
        int slot = paidRows.find(reference.high(), reference.low() + number);
        return slot != NONE
                && !row.equals(new Row(
                        paidRows.get(slot, ACCOUNT), (int) paidRows.get(slot, ASSET), paidRows.get(slot, UNITS)));
    }

    /** For a payout that is booked again, in the asset that has this id here. */
    public void add(Payout payout, int asset) {
        Digest reference = Digest.of(payout.source().reference());
        int slot = paidRows.findOrInsert(reference.high(), reference.low() + payout.row());
        paidRows.set(slot, ACCOUNT, payout.account());
        paidRows.set(slot, ASSET, asset);
        paidRows.set(slot, UNITS, -payout.units());
        if (payout.source().isOnlyBooked()) {
            mark(reference, Mark.ONLY_BOOKED);
        }
        if (payout.source().asset().id() != asset) {
            mark(reference, Mark.ASSET_HAS_NEW_ID);
        }
    }

    void add(FailedRow failed) {
        int slot = failures.findOrInsert(
                failed.reference().high(), failed.reference().low() + failed.row());
        failures.set(slot, ACCOUNT, failed.account());
        failures.set(slot, REASON, failed.reason().ordinal());
    }

    private static long bit(Mark mark) {
        return 1L << mark.ordinal();
    }
}
