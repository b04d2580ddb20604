package kestrel.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.matching.MatchingMachine;
import kestrel.matching.TransferLane;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Aside;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Placement;
import kestrel.runtime.Futures;
import kestrel.settlement.SettlementMachine;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** Checks a running cluster's logs, snapshots and ledger against each other and the promises. It only reads. */
public final class Audit {
    static final int ATTEMPTS = 4;
    /** Later attempts replay less, so that they are surer to finish. */
    private static final int THOROUGH_ATTEMPTS = 2;

    /** So little of the ledger is read in a moment. */
    private static final long SHORT_STRETCH_BYTES = 16 << 20;

    private final ExecutorService threads;
    private final Findings findings;
    private final List<CompletableFuture<? extends Optional<?>>> started = new ArrayList<>();
    /** The names of replicas. Like the ledger's check, they outlast an attempt. */
    private final Set<String> verified = ConcurrentHashMap.newKeySet();

    private Cut cut;
    /** Null once it has failed. */
    private @Nullable LedgerCheck ledger;

    private Audit(Cut first, ExecutorService threads, long reviewedBefore) {
        findings = new Findings(reviewedBefore);
        cut = first;
        this.threads = threads;
        ledger = new LedgerCheck(findings, first.survey().listing().firstPartitions());
    }

    /** As the other, with no record reviewed. */
    public static AuditReport run(ClusterSpec spec) {
        return run(spec, 0);
    }

    /**
     * Waits for settlement, and audits all that funds has committed by then. Trading may go on meanwhile.
     *
     * @param reviewedBefore a stamp before which an operator answers for the records that no audit can judge
     * @throws CommandException if it cannot finish and has found no violation, as when the cluster does not settle
     */
    public static AuditReport run(ClusterSpec spec, long reviewedBefore) {
        try (RemoteCluster cluster = new RemoteCluster(spec)) {
            return run(cluster, Replay.Reach.OLDEST, reviewedBefore);
        } catch (OutOfMemoryError e) {
            throw new CommandException(
                    "the audit holds every service's state, and ran out of memory; run it on a larger machine", e);
        }
    }

    static AuditReport run(Evidence evidence, Replay.Reach firstReach) {
        return run(evidence, firstReach, 0);
    }

    private static AuditReport run(Evidence evidence, Replay.Reach firstReach, long reviewedBefore) {
        int threadCount = Math.max(4, Runtime.getRuntime().availableProcessors() / 2);
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            Audit audit = new Audit(settledCut(evidence), threads, reviewedBefore);
            for (int attempt = 1; ; attempt++) {
                try {
                    audit.readHistory();
                    audit.replayAll(attempt <= THOROUGH_ATTEMPTS ? firstReach : Replay.Reach.NEWEST);
                    audit.compareSnapshots();
                    return audit.report();
                } catch (Overtaken | CommandException e) {
                    audit.compareSnapshots();
                    // A new try would find the same again, or miss a damaged snapshot that its replica has dropped.
                    if (audit.findings.hasViolation()) {
                        audit.findings.skip("the rest, since " + e.getMessage());
                        return audit.report();
                    }
                    if (e instanceof CommandException) {
                        throw e;
                    }
                    if (attempt == ATTEMPTS) {
                        throw new CommandException("the audit could not finish: " + e.getMessage(), e);
                    }
                    Progress.say("audit: " + e.getMessage() + "; starting again");
                    audit.cut = settledCut(evidence);
                }
            }
        }
    }

    private static Cut settledCut(Evidence evidence) {
        Cut cut = Cut.settled(evidence);
        requireNoneAside(cut.survey().wiring().venue().placement());
        return cut;
    }

    /** Funds has locked money for requests that such a shard has only kept, so the services cannot be reconciled. */
    private static void requireNoneAside(Placement placement) {
        for (Aside aside : placement.asides()) {
            if (!aside.ended()) {
                throw new CommandException("shard " + aside.shard() + " is set aside; audit once it is back");
            }
        }
    }

    private AuditReport report() {
        cut.survey().missingCopies().forEach(findings::skip);
        return findings.report(cut.survey().allCopies().size());
    }

    /**
     * Does what takes longer the longer the archive is, and only then cuts for the replay, whose snapshots and logs are soon
     * trimmed.
     */
    private void readHistory() {
        // Before any snapshot is fetched, since a replica that finds one damaged then drops it without a word.
        verifyCopies();
        for (long before = Long.MAX_VALUE; ; ) {
            long bytes = readLedger();
            cut = settledCut(cut.evidence());
            if (!verifyCopies() && (bytes < SHORT_STRETCH_BYTES || bytes >= before)) {
                return;
            }
            before = bytes;
        }
    }

    /** Returns whether any was new. */
    private boolean verifyCopies() {
        List<ClusterSurvey.Copy> copies = cut.survey().allCopies().stream()
                .filter(copy -> !verified.contains(copy.name()))
                .toList();
        for (ClusterSurvey.Copy copy : copies) {
            var _ = start(copy.name(), () -> verify(copy));
        }
        awaitStarted("files verified");
        copies.forEach(copy -> verified.add(copy.name()));
        return !copies.isEmpty();
    }

    /** Returns how many bytes were new. */
    private long readLedger() {
        LedgerCheck check = ledger;
        Optional<Long> bytes = check == null ? Optional.empty() : guarded("ledger", () -> check.readTo(cut));
        ledger = bytes.isPresent() ? check : null;
        return bytes.orElse(0L);
    }

    private void replayAll(Replay.Reach reach) {
        findings.forgetReplay();
        Listing listing = cut.survey().listing();
        int shardCount = listing.shards();
        // Batches that are not ordered yet have reached no other service.
        Optional<List<Long>> fundsStamps = cut.survey().wiring().hasOrderLog()
                ? guarded(ServiceNames.ORDER, () -> OrderReplay.run(cut, reach, findings))
                : Optional.of(Collections.nCopies(listing.partitions(), cut.stamp()));
        if (fundsStamps.isEmpty()) {
            findings.skip("the services' states, since the order log's replay did not finish");
            return;
        }
        // The longest come first.
        var funds = IntStream.range(0, listing.partitions())
                .mapToObj(partition -> start(
                        ServiceNames.funds(partition),
                        () -> FundsReplay.run(cut.at(fundsStamps.get().get(partition)), reach, findings, partition)))
                .toList();
        var settlement = replay(listing.lanes(), reach, memory -> new SettlementMachine(memory, shardCount));
        var _ = start("ledger", this::readLedger);
        var shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> replay(shard, reach, MatchingMachine::new))
                .toList();
        var _ = replay(listing.transferLane(), reach, _ -> new TransferLane());
        boolean replayed = awaitStarted("services replayed");
        LedgerCheck check = ledger;
        if (replayed) {
            var states = new Reconciliation.States(results(funds), results(shards), result(settlement), check);
            guarded("reconciliation", () -> {
                new Reconciliation(cut, states, findings).run();
                return states;
            });
        } else {
            findings.skip("whether the services agree, since a replay did not finish");
        }
        if (check != null) {
            guarded("ledger", () -> {
                check.checkReversals(cut);
                return check;
            });
        }
    }

    /** A service's snapshots are loaded one after another, so together they never take more memory than the replayed states did. */
    private void compareSnapshots() {
        findings.takePutOff().stream()
                .collect(Collectors.groupingBy(Findings.PutOff::service))
                .forEach((service, checks) -> {
                    var _ = start(service, () -> {
                        checks.forEach(putOff -> putOff.check().run());
                        return checks;
                    });
                });
        awaitStarted("services' snapshots compared");
    }

    private ClusterSurvey.Copy verify(ClusterSurvey.Copy copy) {
        Damage damage = damageOf(copy);
        verified.add(copy.name());
        if (!damage.files().isEmpty()) {
            findings.add(copy.name() + ": " + damage.files());
        }
        // No violation, since a new twin's archive is still being copied from the other's.
        if (!damage.archive().isEmpty()) {
            findings.skip("the archive of " + copy.name() + ": " + damage.archive());
        }
        return copy;
    }

    /** Damage to its files ends the wait, since a replica that has dropped a damaged snapshot would not tell of it again. */
    private Damage damageOf(ClusterSurvey.Copy copy) {
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        Damage damage;
        do {
            damage = cut.evidence().verify(copy);
        } while (damage.equals(new Damage("", Damage.NOT_READY)) && patience.waitMore(damage));
        return damage;
    }

    private <M extends DerivedMachine> CompletableFuture<Optional<M>> replay(
            int index, Replay.Reach reach, Function<Memory, M> factory) {
        return start(
                cut.survey().wiring().service(index), () -> DerivedReplay.run(cut, reach, findings, index, factory));
    }

    private <T> CompletableFuture<Optional<T>> start(String subject, Supplier<T> check) {
        CompletableFuture<Optional<T>> result = CompletableFuture.supplyAsync(() -> guarded(subject, check), threads);
        started.add(result);
        return result;
    }

    /** A machine that breaks an invariant, or cannot read its input, is a finding too. Its result is then empty. */
    private <T> Optional<T> guarded(String subject, Supplier<T> check) {
        try {
            return Optional.of(check.get());
        } catch (Violation | MalformedException | IllegalStateException | ArithmeticException e) {
            findings.add(subject + ": " + e.getMessage());
        } catch (Unreadable e) {
            // They are asked now, since an outage may have begun after they were verified.
            if (e.copies.stream().allMatch(copy -> damageOf(copy).isFound())) {
                findings.add(subject + ": " + e.getMessage());
            } else {
                findings.skip(subject + ", since " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Returns whether every check ran to its end. */
    private boolean awaitStarted(String what) {
        Progress progress = new Progress(what, started.size());
        CompletableFuture<?> all = CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new));
        while (!all.isDone()) {
            progress.update(started.stream().filter(CompletableFuture::isDone).count());
            all.handle((_, _) -> true)
                    .completeOnTimeout(false, 1, TimeUnit.SECONDS)
                    .join();
        }
        var checks = List.copyOf(started);
        started.clear();
        boolean complete = true;
        for (CompletableFuture<? extends Optional<?>> check : checks) {
            complete &= Futures.join(check).isPresent();
        }
        return complete;
    }

    private static <T> T result(CompletableFuture<Optional<T>> check) {
        return check.join().orElseThrow();
    }

    private static <T> List<T> results(List<CompletableFuture<Optional<T>>> checks) {
        return checks.stream().map(Audit::result).toList();
    }
}
