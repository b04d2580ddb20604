package kestrel.funds.payouts;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.Upkeep;
import org.jspecify.annotations.Nullable;

/**
 * A leader's rounds through the records that it has read already, which nothing else would read again before a restore needs them.
 * One round looks for gaps, a folder at a time. The other compares contents with the copies. Both go from new to old.
 */
final class UpkeepPlan {
    private static final long GAP_NANOS = 1_000_000_000;
    private static final int MAX_MENDED = 16;
    private static final int MAX_COMPARED = 64;
    private static final int MAX_BYTES = 256 * 1024;

    private final RecordCopies copies;
    private final TreeSet<Long> lacked = new TreeSet<>();
    private long olderNumber;
    private long nextCompared;
    private boolean isComparing;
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
        isComparing = lacked.isEmpty();
        if (nextCompared < oldest || nextCompared > cursorNumber) {
            nextCompared = cursorNumber;
        }
        List<PayoutRecord> records = new ArrayList<>();
        for (int bytes = 0; records.size() < (isComparing ? MAX_COMPARED : MAX_MENDED) && bytes < MAX_BYTES; ) {
            long number = isComparing ? nextCompared - records.size() : lacked.isEmpty() ? 0 : lacked.removeLast();
            if (number < oldest) {
                break;
            }
            records.add(copies.get(number));
            bytes += records.getLast().bytes().length;
        }
        return new Upkeep(records, oldest, olderNumber < cursorNumber ? olderNumber : 0);
    }

    void onFindings(Upkeep asked, Upkeep.Findings findings) {
        nextCompared -= isComparing ? findings.copiesChecked() : 0;
        lacked.addAll(findings.lacked());
        // No restore gets past a record that is lost for good, so those before it no longer matter.
        boolean isLost = findings.lacked().stream().anyMatch(number -> number < asked.oldestCopy());
        olderNumber = isLost ? 0 : findings.goesOnAt();
    }
}
