package kestrel.cli.operate;

import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.WithReference;

/** Whether an action that was decided some time ago still holds. Only a shard knows its reference prices and pauses. */
final class Aftermath {
    private static final String ONCE = "an earlier run began this, and it has taken effect once, but ";

    private Aftermath() {}

    /** Why it may not, or an empty text. */
    static String doubt(Operation operation, Venue venue) {
        if (!holdsIn(venue, operation)) {
            return "an earlier run that got no answer had done this, and it has been changed since";
        }
        return switch (operation) {
            case SetReference _, WithReference _ -> ONCE + "a trade or an operator may have moved the reference since";
            case SetPairState(int pair, PairState state)
            when state == PairState.OPEN
                    && venue.listing().pairs().get(pair).protection().breaker().isOn() ->
                ONCE + "its breaker may have paused the pair since";
            default -> "";
        };
    }

    private static boolean holdsIn(Venue venue, Operation operation) {
        if (operation instanceof IssueKey(Key issued)) {
            Key now = venue.key(issued.id());
            return now != null && !now.revoked();
        }
        try {
            return operation.applyTo(venue).equals(venue);
        } catch (Declined _) {
            // As when what it adds is there already.
            return true;
        }
    }
}
