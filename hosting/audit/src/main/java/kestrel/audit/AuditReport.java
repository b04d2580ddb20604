package kestrel.audit;

import java.util.List;

/**
 * The result of an audit, and how much it covered.
 *
 * @param violations a sentence for each of the first hundred
 * @param unchecked a sentence for each process or archive whose files could not be read
 * @param doubtfulTrades that follow a halt, a freeze or a change of fees, and are right only if their orders came before it. No
 *     record tells, so no later audit could either
 * @param firstDoubtful names the first of them
 * @param copies of services, whose files were verified
 * @param snapshots that were replayed from, or compared with a replay
 * @param replayedBytes of log that were applied or regenerated, and compared between the copies
 */
public record AuditReport(
        long violationCount,
        List<String> violations,
        List<String> unchecked,
        long doubtfulTrades,
        String firstDoubtful,
        int copies,
        long snapshots,
        long replayedBytes,
        long trades,
        long transfers,
        long balances,
        long openOrders) {
    public boolean passed() {
        return violationCount == 0 && unchecked.isEmpty();
    }
}
