package kestrel.cli.operate;

import kestrel.audit.History;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.Clients;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.history.Search;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.WithReference;

/**
 * Checks whether an operator's action that was decided some time ago is still in force, for the rerun of a command that
 * was interrupted. Most can be read off the venue's configuration. Reference prices and breakers' pauses are not in
 * that, so they are looked up in the ledger and in funds.
 */
record Aftermath(ClusterFolder folder, BlockingClient client, Venue venue) {
    boolean holds(Operation operation) {
        return switch (operation) {
            case WithReference(ListPair(Pair added), long ticks) ->
                holds(new SetReference(
                        Arguments.pair(venue.listing(), added.name()).id(), ticks));
            case WithReference both -> both.steps(venue.listing()).stream().allMatch(this::holds);
            case SetReference(int pair, long ticks) -> lastGivenReference(pair) == ticks;
            case SetPairState(int pair, PairState state) ->
                changesNothing(operation) && (state != PairState.OPEN || !isPaused(pair));
            case IssueKey(Key issued) ->
                venue.keys().stream().anyMatch(key -> key.id().equals(issued.id()) && !key.revoked());
            default -> changesNothing(operation);
        };
    }

    private boolean isPaused(int pair) {
        return venue.listing().pairs().get(pair).protection().breaker().isOn()
                && client.pauses().containsKey(pair);
    }

    private long lastGivenReference(int pair) {
        long[] last = {0};
        try (History history = Clients.history(folder)) {
            history.now(Accounts.range(Listing.FEE_ACCOUNT, Listing.FEE_ACCOUNT))
                    .readLedger(
                            Search.of(Search.Topic.OPERATIONS, 0, 0),
                            page -> page.forEachRecord((_, _, record) -> {
                                if (record.operated().operation() instanceof SetReference given
                                        && given.pair() == pair) {
                                    last[0] = given.ticks();
                                }
                            }));
        }
        return last[0];
    }

    private boolean changesNothing(Operation operation) {
        try {
            return operation.applyTo(venue).equals(venue);
        } catch (Declined _) {
            // As when what it adds is there already.
            return true;
        }
    }
}
