package kestrel.protocol.payout;

import java.util.List;

/**
 * The part of an errand that checks the records which funds has read already. It always looks for gaps among the newest.
 *
 * @param copies to compare with the witness's, and to put back if those are missing or damaged
 * @param oldestCopy the number from which funds has copies
 * @param olderNumber zero, or the number from which to look for gaps among older records too, downwards
 */
public record Upkeep(List<PayoutRecord> copies, long oldestCopy, long olderNumber) {
    /**
     * What the check found.
     *
     * @param lacked the numbers of missing records, newest first
     * @param goesOnAt the number below the last that was looked for, or zero if the place has none
     * @param copiesChecked how many of the copies were dealt with, from the first on
     * @param notes for the operator
     */
    public record Findings(List<Long> lacked, long goesOnAt, int copiesChecked, List<String> notes) {}
}
