package kestrel.replication.payout;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.MalformedException;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.Upkeep;

/**
 * Finds the records up to a cursor that the witness has lost, and puts funds' copies back.
 *
 * <p>The caller must have found the cursor's record there, or the next. Without that, mending would turn a bare mount point or an
 * older copy into a second witness.
 */
record Mender(RecordFiles files, PayoutCursor cursor) {
    static String damage(RecordFiles files, long first, long last) {
        return "the payout log is damaged: " + files.lacks(first, last) + ", and has later records";
    }

    /** A failure here does not undo what the errand has read or appended, so it is only noted. */
    Upkeep.Findings run(Upkeep upkeep) {
        List<String> notes = new ArrayList<>();
        List<Long> lacked = new ArrayList<>();
        long goesOnAt = upkeep.olderNumber();
        int checked = 0;
        try {
            for (PayoutRecord copy : upkeep.copies()) {
                if (checked > 0 && files.isBucket() && files.has(copy.number())) {
                    break;
                }
                checked++;
                mend(copy, notes);
            }
            long belowNewest = survey(cursor.number(), lacked);
            goesOnAt = belowNewest == 0 || goesOnAt == 0 ? belowNewest : survey(goesOnAt, lacked);
        } catch (UncheckedIOException | MalformedException e) {
            notes.add("cannot check or mend the payout log: " + e.getMessage());
        }
        lacked.stream()
                .filter(number -> number < upkeep.oldestCopy())
                .findFirst()
                .ifPresent(
                        number -> notes.add(
                                damage(files, number, number)
                                        + ". Funds has no copy, so take a backup: one from before that record cannot claim the witness"));
        return new Upkeep.Findings(lacked, goesOnAt, checked, notes);
    }

    /** Throws if one of the latest records is missing or damaged: those of the cursor's folder, and of the one before. */
    void requireWhole() {
        List<Long> lacked = new ArrayList<>();
        long below = survey(survey(cursor.number(), lacked), lacked);
        if (!lacked.isEmpty()) {
            throw RecordFiles.trouble(damage(files, lacked.getFirst(), lacked.getFirst()));
        }
        for (long number = cursor.number(); number > below && !files.isBucket(); number--) {
            var _ = files.find(number);
        }
    }

    private void mend(PayoutRecord copy, List<String> notes) {
        PayoutRecord stored;
        try {
            stored = files.find(copy.number());
        } catch (MalformedException _) {
            files.replace(copy);
            notes.add("record " + copy.number() + " of the payout log was damaged, and has been put back");
            return;
        }
        if (stored == null && files.create(copy)) {
            notes.add("record " + copy.number() + " of the payout log was missing, and has been put back");
        } else if (stored != null && stored.hash() != copy.hash()) {
            notes.add("record " + copy.number() + " in " + files.place + " is not the one that funds has read");
        }
    }

    /** Adds what is missing from a number down to its folder's first. Returns the next number down, or zero at the place's first. */
    private long survey(long top, List<Long> lacked) {
        long bottom = RecordFiles.firstInFolderOf(top);
        for (long number = top; number >= bottom; number--) {
            if (!files.has(number)) {
                if (number < cursor.number() && isMove(number + 1)) {
                    return 0;
                }
                lacked.add(number);
            }
        }
        return bottom - 1;
    }

    private boolean isMove(long number) {
        try {
            PayoutRecord record = files.find(number);
            return record != null && record.content() instanceof PayoutRecord.Moved;
        } catch (MalformedException _) {
            return false;
        }
    }
}
