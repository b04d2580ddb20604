package kestrel.funds.payouts;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.Upkeep;
import org.jspecify.annotations.Nullable;

/**
 * A leader's rounds through the records that it has read already, which nothing else would read again before a restore needs them.
 * One round looks for gaps, a folder at a time. The other compares contents, a record at a time. Both go from new to old.
 */
final class UpkeepPlan {
    private static final long GAP_NANOS = 1_000_000_000;
    private static final int MAX_MENDED = 16;
    private static final int MAX_MENDED_BYTES = 256 * 1024;

    private final RecordCopies copies;
    private final TreeSet<Long> lacked = new TreeSet<>();
    private long olderNumber;
    private long comparedNumber;
    private long dueAt;

    UpkeepPlan(RecordCopies copies) {
        this.copies = copies;
    }

    /** What an errand from a cursor at this number should check, if anything. */
    @Nullable
    Upkeep next(long cursorNumber, long nowNanos) {
        if (nowNanos < dueAt || cursorNumber == 0) {
            return null;
        }
        dueAt = nowNanos + GAP_NANOS;
        long oldest = copies.oldestUpTo(cursorNumber);
        lacked.removeIf(number -> number < oldest || number > cursorNumber);
        List<PayoutRecord> records = new ArrayList<>();
        for (int bytes = 0; !lacked.isEmpty() && records.size() < MAX_MENDED && bytes < MAX_MENDED_BYTES; ) {
            records.add(copies.get(lacked.removeLast()));
            bytes += records.getLast().bytes().length;
        }
        if (records.isEmpty() && oldest <= cursorNumber) {
            comparedNumber =
                    comparedNumber > oldest && comparedNumber <= cursorNumber ? comparedNumber - 1 : cursorNumber;
            records.add(copies.get(comparedNumber));
        }
        return new Upkeep(records, oldest, olderNumber < cursorNumber ? olderNumber : 0);
    }

    void onFindings(Upkeep asked, Upkeep.Findings findings) {
        lacked.addAll(findings.lacked());
        // No restore gets past a record that is lost for good, so those before it no longer matter.
        boolean isLost = findings.lacked().stream().anyMatch(number -> number < asked.oldestCopy());
        olderNumber = isLost ? 0 : findings.goesOnAt();
    }
}
