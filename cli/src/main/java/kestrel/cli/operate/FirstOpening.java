package kestrel.cli.operate;

import java.util.function.BiPredicate;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.cluster.Predecessors;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;

/**
 * Ends the old cluster before a command first lets a restored venue trade or pay out. That is for good, so it is not done for a
 * key or an action that the venue would refuse.
 */
final class FirstOpening {
    private final Predecessors predecessors;
    private final String keyId;

    FirstOpening(ClusterFolder folder, Credential key) {
        predecessors = new Predecessors(folder);
        keyId = key.id();
    }

    void before(BlockingClient client, Operation operation) {
        endIf(client, (venue, key) -> operation.isAllowed(key) && opens(operation, venue) && fits(operation, venue));
    }

    void beforeWithdrawing(BlockingClient client) {
        endIf(client, (_, key) -> key.isVenues());
    }

    private void endIf(BlockingClient client, BiPredicate<Venue, Key> opens) {
        if (!predecessors.remain()) {
            return;
        }
        Venue venue;
        try {
            venue = client.venue();
        } catch (ClientException e) {
            if (e.reason() == Reason.FORBIDDEN) {
                // Only an operator's key can open a halted venue, or withdraw from it.
                return;
            }
            throw e;
        }
        Key key = venue.key(keyId);
        if (key != null && opens.test(venue, key)) {
            predecessors.end();
        }
    }

    private static boolean opens(Operation operation, Venue venue) {
        return switch (operation) {
            case SetHalted set -> !set.halted();
            case SetPairState set -> takesOrders(set.state());
            // A pair that is listed during the halt waits for the venue.
            case ListPair list ->
                !venue.listing().isHalted() && takesOrders(list.terms().state());
            case WithReference both -> opens(both.change(), venue);
            default -> false;
        };
    }

    private static boolean takesOrders(PairState state) {
        return state != PairState.HALTED && state != PairState.CANCEL_ONLY;
    }

    private static boolean fits(Operation operation, Venue venue) {
        try {
            var _ = operation.applyTo(venue);
            return true;
        } catch (Declined _) {
            return false;
        }
    }
}
