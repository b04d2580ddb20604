package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.client.ClientException;
import kestrel.client.TransferBatch;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.Breaker;
import kestrel.protocol.FeeClass;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetFeeClass;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import kestrel.protocol.operate.WithReference;
import kestrel.simworld.World;

/**
 * A simulated market operator. While faults strike, it halts pairs, holds auctions, freezes accounts, reverses trades,
 * lists, and issues and revokes keys, and at the end requires each action to be in the ledger once. The checker knows
 * one set of terms for each pair, so fees change only on pairs that nobody trades.
 */
final class Clerk {
    private static final int RECENT_TRADES = 20;
    private static final List<PairState> STATES =
            List.of(PairState.OPEN, PairState.POST_ONLY, PairState.CANCEL_ONLY, PairState.HALTED);

    private final World world;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Treasurer treasurer;
    private final Evidence evidence;
    private final RandomGenerator random;
    private final boolean holdsAuctions;
    private final boolean halts;
    private final boolean setsTerms;
    private final boolean relists;

    /** The traded pairs, each under its latest id. */
    private final List<Pair> pairs;
    /** What it was told took effect, in order. It does one thing at a time. */
    private final List<Operation> done = new ArrayList<>();

    private int named;
    private boolean busy;
    private boolean over;

    /** It draws from a stream of its own, so that a seed has the same shape and storm with and without it. */
    Clerk(
            long seed,
            World world,
            Scenario scenario,
            Cluster cluster,
            Treasurer treasurer,
            Evidence evidence,
            Controls controls) {
        halts = controls.has(Feature.HALTS);
        holdsAuctions = controls.has(Feature.AUCTIONS);
        setsTerms = controls.has(Feature.TERMS);
        relists = controls.has(Feature.RELIST);
        pairs = new ArrayList<>(cluster.blueprint.listing().pairs());
        this.world = world;
        this.scenario = scenario;
        this.cluster = cluster;
        this.treasurer = treasurer;
        this.evidence = evidence;
        random = new SplittableRandom(Long.rotateLeft(seed, Integer.SIZE));
    }

    /** It works in half of the runs that ask for it, and in all that have auctions or terms. */
    void start() {
        if (random.nextBoolean() || holdsAuctions || setsTerms || relists) {
            rest();
        }
    }

    void stop() {
        over = true;
    }

    boolean isIdle() {
        return !busy;
    }

    /** The ledger must hold each of its actions once, however often it was sent, and none that was declined. */
    void requireLogged(List<Operation> inLedger) {
        Set<Operation.Kind> kinds = EnumSet.range(Operation.Kind.ISSUE_KEY, Operation.Kind.REVERSE_TRADE);
        kinds.addAll(Set.of(
                Operation.Kind.SET_HALTED,
                Operation.Kind.SET_PROTECTION,
                Operation.Kind.SET_FEE_CLASS,
                Operation.Kind.SET_ACCOUNTS,
                Operation.Kind.RELIST_PAIR,
                Operation.Kind.DELIST_PAIR));
        List<Operation> logged = inLedger.stream()
                .filter(operation -> kinds.contains(operation.kind()))
                .toList();
        if (!logged.equals(done)) {
            throw new Failure("the clerk was told of " + done + ", but the ledger has " + logged);
        }
    }

    private void rest() {
        busy = false;
        later(() -> {
            if (!over) {
                busy = true;
                act();
            }
        });
    }

    private void later(Runnable task) {
        world.after(Dice.gapNanos(random, Duration.ofMillis(150)), task);
    }

    private void act() {
        Pair chosen = pairs.get(random.nextInt(scenario.pairs()));
        int pair = chosen.id();
        long account = 1 + random.nextLong(scenario.accounts());
        String name = "N" + ++named;
        if (holdsAuctions && random.nextBoolean()) {
            holdAuction(chosen);
            return;
        }
        if (relists && random.nextInt(3) == 0) {
            relist(chosen);
            return;
        }
        if (setsTerms && random.nextInt(3) > 0) {
            setTerms(account);
            return;
        }
        switch (random.nextInt(6)) {
            case 0 ->
                forAWhile(new SetPairState(pair, Dice.pick(random, STATES)), new SetPairState(pair, PairState.OPEN));
            case 1 -> {
                // To the checker, a freeze is a timer that may cancel the account's orders.
                evidence.timerStarted(account);
                forAWhile(new SetFrozen(account, true), new SetFrozen(account, false));
            }
            case 2 ->
                forAWhile(
                        new IssueKey(new Key(name, Key.hash(name), Key.Access.TRADE, 1, account)), new RevokeKey(name));
            case 3 -> list(name);
            default -> findTrade(pair);
        }
    }

    private void forAWhile(Operation begin, Operation end) {
        require(begin, _ -> later(() -> require(end, _ -> rest())));
    }

    /** On the way it may halt the pair, or let it fill up with post-only orders. */
    private void holdAuction(Pair chosen) {
        int pair = chosen.id();
        Operation open = new SetPairState(pair, PairState.OPEN);
        Operation end =
                random.nextBoolean() ? open : new WithReference(open, RequestMix.MIDDLE_TICKS + random.nextInt(-6, 7));
        Operation detour = new SetPairState(pair, Dice.pick(random, PairState.SETTABLE));
        require(
                new SetPairState(pair, PairState.AUCTION),
                _ -> later(() -> inTurn(interruption(chosen), () -> forAWhile(detour, end))));
    }

    /** The pair has its own breaker again before it can trade. */
    private List<Operation> interruption(Pair pair) {
        if (!halts) {
            return List.of();
        }
        Protection own = pair.protection();
        Breaker other = random.nextBoolean() ? Protection.NONE.breaker() : new Breaker(1, 60_000, 1);
        Operation change = new SetProtection(pair.id(), own.with(other));
        Operation back = new SetProtection(pair.id(), own);
        Operation halt = new SetHalted(true);
        Operation open = new SetHalted(false);
        return Dice.pick(
                random, List.of(List.of(halt, open), List.of(change, back), List.of(halt, change, open, back)));
    }

    private void inTurn(List<Operation> operations, Runnable then) {
        if (operations.isEmpty()) {
            then.run();
        } else {
            require(operations.getFirst(), venue -> {
                if (operations.getFirst() instanceof SetHalted) {
                    // To the checker, that sets the state of each pair.
                    pairs.stream()
                            .map(pair -> venue.listing().pairs().get(pair.id()))
                            .map(pair -> new SetPairState(pair.id(), pair.state()))
                            .forEach(change -> {
                                evidence.operating(change);
                                evidence.operated(change);
                            });
                }
                later(() -> inTurn(operations.subList(1, operations.size()), then));
            });
        }
    }

    /** Only the lot changes, so that the traders' prices in ticks stay within the collar. An auction may have crossed the book. */
    private void relist(Pair old) {
        Pair first = cluster.blueprint.listing().pairs().get(old.origin());
        long factor = old.lotUnits() / first.lotUnits() % 3 + 1;
        Pair grid = first.withGrid(factor * first.lotUnits(), factor * first.tickLotUnits());
        Protection guards = old.protection();
        Pair next = grid.withProtection(new Protection(
                guards.collarBps(), guards.minValueUnits(), grid.lotsOf(old, guards.maxLots()), guards.breaker()));
        Consumer<Venue> reopen = venue -> {
            Pair listed = venue.listing().pairs().getLast();
            pairs.set(old.origin(), listed);
            require(new SetPairState(listed.id(), PairState.OPEN), _ -> rest());
        };
        require(
                new SetPairState(old.id(), Dice.pick(random, List.of(PairState.OPEN, PairState.AUCTION))),
                before -> later(() -> {
                    evidence.relisting(old.id(), before.listing().pairs().size(), next);
                    if (random.nextInt(3) == 0) {
                        require(new DelistPair(old.id()), _ -> later(() -> require(new ListPair(next), reopen)));
                    } else {
                        require(new RelistPair(old.id(), next.lotUnits(), next.tickLotUnits()), reopen);
                    }
                }));
    }

    private void setTerms(long first) {
        FeeClass terms = new FeeClass(
                "C" + random.nextInt(2),
                Dice.pick(random, List.of(-30_000, -155, 0, 1234)),
                Dice.pick(random, List.of(0, 75, 20_050)));
        String feeClass = Dice.pick(random, List.of(terms.name(), terms.name(), AccountTerms.NO_NAME));
        String firm = Dice.pick(random, List.of("F", "G", "", AccountTerms.NO_NAME));
        require(
                new SetFeeClass(terms),
                _ -> require(new SetAccounts(first, first + random.nextInt(4), feeClass, firm), _ -> rest()));
    }

    private void list(String name) {
        require(new ListAsset(name, 8), withAsset -> {
            Pair terms = new Pair(0, name, withAsset.listing().assets().size() - 1, 0, 1, 1, 0, 0, 0, 0);
            require(
                    new ListPair(terms),
                    withPair -> require(new SetFees(withPair.listing().pairs().size() - 1, 5, 9), _ -> rest()));
        });
    }

    private void findTrade(int pair) {
        Search search = Search.of(Search.Topic.TRADE, pair, random.nextInt(1, RECENT_TRADES));
        String twin = Dice.pick(random, cluster.wiring().venue().placement().settlement());
        cluster.inspector.call(
                twin, MessageType.SEARCH, Historian.question(ServiceNames.SETTLEMENT, 0, search), answer -> {
                    List<ReverseTrade> found = new ArrayList<>();
                    if (answer != null && answer.code(Historian.Answer.values()) == Historian.Answer.FOUND) {
                        Page.read(answer)
                                .forEachRecord((stamp, _, record) -> found.add(ReverseTrade.of(stamp, record.trade)));
                    }
                    world.after(0, found.isEmpty() ? this::rest : () -> reverse(found.getFirst()));
                });
        cluster.watcher.post(() -> {});
    }

    /** To the checker, a reversal is a batch of transfers. */
    private void reverse(ReverseTrade trade) {
        long token = evidence.transferring();
        boolean again = done.contains(trade);
        send(random.nextLong(), trade, venue -> {
            List<Call.Transfers.Row> rows = new ArrayList<>();
            if (venue.isPresent()) {
                if (again) {
                    throw new Failure(trade + " took effect twice");
                }
                world.note("clerk", "reversed it");
                trade.postings((account, asset, units) -> rows.add(new Call.Transfers.Row(account, asset, units)));
            }
            evidence.transferred(token, rows, new TransferBatch.Result(0, List.of(), 0, false));
            rest();
        });
    }

    private void require(Operation operation, Consumer<Venue> then) {
        evidence.operating(operation);
        send(
                random.nextLong(),
                operation,
                venue -> then.accept(venue.orElseThrow(() -> new Failure(operation + " was declined"))));
    }

    /** Sends it until it is decided. Leaves the future's own stack before going on, since a future would swallow a {@link Failure}. */
    private void send(long id, Operation operation, Consumer<Optional<Venue>> then) {
        world.note("clerk", "* " + operation);
        var _ = treasurer
                .ask(client -> client.operate(id, operation))
                .whenComplete((venue, failure) -> world.after(0, () -> {
                    if (failure == null) {
                        done.add(operation instanceof WithReference both ? both.change() : operation.withoutSecrets());
                        evidence.operated(operation);
                        then.accept(Optional.of(venue));
                    } else if (Treasurer.timedOut(failure)) {
                        send(id, operation, then);
                    } else if (failure.getCause() instanceof ClientException cause
                            && cause.code().equals("declined")) {
                        then.accept(Optional.empty());
                    } else {
                        throw new Failure(operation + " failed", failure);
                    }
                }));
    }
}
