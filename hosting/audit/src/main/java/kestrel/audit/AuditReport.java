package kestrel.audit;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of an audit, and how much it covered.
 *
 * @param violations a sentence for each of the first hundred
 * @param unchecked a sentence for each check that could not be made
 * @param doubtful trades and withdrawals that follow a halt, a freeze or a change of fees, and are right only if they were accepted
 *     before it took effect. No record tells, so they are among what is unchecked
 * @param reviewed more of those, for which an operator has answered
 * @param copies of services, whose files were verified
 * @param snapshots that were replayed from, or compared with a replay
 * @param replayedBytes of log that were applied or regenerated, and compared between the replicas
 */
public record AuditReport(
        long violationCount,
        List<String> violations,
        List<String> unchecked,
        long doubtful,
        long reviewed,
        int copies,
        long snapshots,
        long replayedBytes,
        long trades,
        long transfers,
        long balances,
        long openOrders) {
    public enum Result {
        PASSED,
        /** Something is wrong, whether or not all could be checked. */
        VIOLATION,
        /** Nothing was found wrong, and something could not be checked. */
        NOT_CHECKED
    }

    /** Of an audit that could not finish. */
    public static AuditReport ofNothing(String why) {
        return new AuditReport(0, List.of(), List.of("the cluster, since " + why), 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }

    public AuditReport withViolations(List<String> more) {
        return with(more, List.of());
    }

    public AuditReport withUnchecked(String sentence) {
        return with(List.of(), List.of(sentence));
    }

    private AuditReport with(List<String> more, List<String> moreUnchecked) {
        return new AuditReport(
                violationCount + more.size(),
                Stream.concat(violations.stream(), more.stream()).toList(),
                Stream.concat(unchecked.stream(), moreUnchecked.stream()).toList(),
                doubtful,
                reviewed,
                copies,
                snapshots,
                replayedBytes,
                trades,
                transfers,
                balances,
                openOrders);
    }

    public Result result() {
        return violationCount > 0 ? Result.VIOLATION : unchecked.isEmpty() ? Result.PASSED : Result.NOT_CHECKED;
    }

    public boolean passed() {
        return result() == Result.PASSED;
    }
}
