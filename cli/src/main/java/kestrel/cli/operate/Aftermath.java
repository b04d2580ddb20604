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
import kestrel.protocol.Standing.Suspended;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.ChangeGuards;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.SetWitness;
import kestrel.protocol.operate.WithReference;

/**
 * Checks whether an operator's action that was decided some time ago is still in force, for the rerun of a command that
 * was interrupted. Most can be read off the venue's configuration. Reference prices and breakers' pauses are not in
 * that, so they are looked up in the ledger and in funds.
 *
 * <p>An action names a pair by the id of one listing, and the operator means the pair of that name, so the latest listing is judged.
 */
record Aftermath(ClusterFolder folder, BlockingClient client, Venue venue) {
    boolean holds(Operation operation) {
        return switch (operation) {
            case WithReference(ListPair add, long ticks) ->
                holds(add)
                        && holds(new SetReference(
                                Arguments.pair(venue.listing(), add.terms().name())
                                        .id(),
                                ticks));
            case WithReference both -> both.steps(venue.listing()).stream().allMatch(this::holds);
            case SetReference(int pair, long ticks) ->
                !listed(pair).state().hasEnded() && lastGivenReference(pair) == ticks;
            case SetPairState(int pair, PairState state) -> {
                int now = latest(pair).id();
                yield changesNothing(new SetPairState(now, state)) && (state != PairState.OPEN || !isPaused(now));
            }
            case SetFees(int pair, int makerBps, int takerBps) ->
                changesNothing(new SetFees(latest(pair).id(), makerBps, takerBps));
            case ChangeGuards change -> hasGuards(change);
            case DelistPair(int pair) -> latest(pair).state() == PairState.DELISTED;
            case RelistPair(int pair, long lotUnits, long tickLotUnits) -> {
                Pair now = latest(pair);
                yield !now.state().hasEnded()
                        && now.withGrid(lotUnits, tickLotUnits).equals(now);
            }
            case ListPair(Pair terms) -> venue.listing().latestPairs().stream().anyMatch(now -> isListedAs(terms, now));
            case ListAsset(String name, int decimals) ->
                venue.listing().assets().stream()
                        .anyMatch(asset -> asset.name().equals(name) && asset.decimals() == decimals);
            case FinalizeUpgrade(int rules) -> venue.rulebook().version() >= rules;
            case SetWitness(String place, long forcedEpoch) ->
                venue.witness().place().equals(place) && venue.witness().epoch() >= forcedEpoch;
            // Nothing takes a reversal back.
            case ReverseTrade _ -> true;
            case IssueKey(Key issued) ->
                venue.keys().stream().anyMatch(key -> key.id().equals(issued.id()) && !key.revoked());
            default -> changesNothing(operation);
        };
    }

    private Pair listed(int pair) {
        return venue.listing().pairs().get(pair);
    }

    private Pair latest(int pair) {
        return venue.listing().listingsOf(listed(pair)).getLast();
    }

    private boolean hasGuards(ChangeGuards change) {
        Pair then = listed(change.pair());
        Pair now = latest(change.pair());
        Long lots = change.maxLots();
        return (lots == null || now.isOnLot(then, lots))
                && changesNothing(new ChangeGuards(
                        now.id(),
                        change.collarBps(),
                        change.minValueUnits(),
                        lots == null ? null : now.lotsOf(then, lots),
                        change.breaker()));
    }

    /** While the venue is halted, a pair's own state is the one that it will get back. */
    private boolean isListedAs(Pair terms, Pair now) {
        boolean isSuspended = venue.listing().standing().suspended().contains(new Suspended(now.id(), terms.state()));
        return terms.name().equalsIgnoreCase(now.name())
                && terms.succeeding(now, now.id()).equals(isSuspended ? now.withState(terms.state()) : now);
    }

    private boolean isPaused(int pair) {
        return listed(pair).protection().breaker().isOn() && client.pauses().containsKey(pair);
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
            // The venue cannot have a setting that it would decline.
            return false;
        }
    }
}
