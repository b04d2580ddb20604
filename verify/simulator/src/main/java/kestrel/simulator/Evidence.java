package kestrel.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import kestrel.checker.DirectChecker;
import kestrel.checker.FinalState;
import kestrel.checker.History;
import kestrel.checker.Verdict;
import kestrel.checker.Violation;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.observer.ClientRecorder;
import kestrel.observer.Terms;
import kestrel.platform.RarePath;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.client.Notice;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * Records everything that a simulated run's clients send and get back, and feeds it to the independent checker, which
 * judges it against the venue's promises.
 */
final class Evidence {
    private final World world;
    private final Lateness lateness;
    private final boolean trueClocks;
    private final boolean tracesClients;
    private final DirectChecker checker;
    private final History history;
    private final ClientRecorder recorder;
    /** By account and id. */
    private final Map<List<Long>, Long> firstSentNanos = new HashMap<>();

    private final int partitions;
    /** By pair, until when some partition may have accepted what its shard no longer took. */
    private final Map<Integer, Long> restrictedUntilNanos = new HashMap<>();

    /** The same for a halt of the whole venue. */
    private long haltingUntilNanos;

    private final List<LongPredicate> stoppedAccounts = new ArrayList<>();

    private @Nullable AbsenceWatch absence;
    private boolean complete = true;
    private boolean finished;
    private int openReads;
    private long accepted;
    private long fills;
    private long acceptedOrders;
    private long finishedRequests;
    private long faultRefusals;

    Evidence(World world, Blueprint blueprint, Lateness lateness, boolean trueClocks, boolean tracesClients) {
        this.lateness = lateness;
        this.trueClocks = trueClocks;
        this.world = world;
        this.tracesClients = tracesClients;
        Listing listing = blueprint.listing();
        checker = new DirectChecker(Terms.pairs(listing), blueprint.tradesPerEntry());
        history = checker.newHistory();
        recorder = new ClientRecorder(history, listing.pairs().size());
        partitions = listing.partitions();
        recorder.allowStaleIf(this::mayBeStale);
    }

    void allowOldRules() {
        checker.allowOldRules();
    }

    void funded(List<Call.Transfers.Row> rows) {
        rows.forEach(row -> history.funded(row.account(), row.asset(), row.units()));
    }

    long transferring() {
        return recorder.transferring();
    }

    void transferred(long token, List<Call.Transfers.Row> rows, TransferBatch.Result result) {
        if (complete) {
            recorder.transferred(token, rows, result);
        }
    }

    /** Deadlines can be judged only if no machine's clock is tampered with. */
    void clockReads(long wallMicros) {
        if (trueClocks) {
            history.clockReads(wallMicros);
        }
    }

    void timerStarted(long account) {
        if (complete) {
            recorder.timerStarted(account);
        }
    }

    void timerLapsed(long account) {
        if (complete) {
            recorder.timerLapsed(account);
        }
    }

    AbsenceWatch watchAbsence(long account) {
        absence = new AbsenceWatch(account);
        return absence;
    }

    void sent(Host client, Request request) {
        if (absence != null) {
            absence.sent(request);
        }
        if (tracesClients) {
            world.note(client.name(), "> " + request);
        }
        if (complete) {
            firstSentNanos.putIfAbsent(List.of(request.account, request.clientOrderId), world.nanos());
            recorder.sent(request);
        }
    }

    void heard(Host client, Report report) {
        if (tracesClients) {
            world.note(client.name(), "< " + report);
        }
        if (absence != null) {
            absence.heard(report);
        }
        accepted += report.event == Event.ACCEPTED ? 1 : 0;
        acceptedOrders += report.event == Event.ACCEPTED && report.locked > 0 ? 1 : 0;
        finishedRequests += report.event == Event.DONE ? 1 : 0;
        faultRefusals += report.event == Event.REFUSED
                        && (report.reason == Reason.DISK_FULL || report.reason == Reason.SHARD_RECOVERING)
                ? 1
                : 0;
        fills += report.event == Event.FILL ? 1 : 0;
    }

    void heard(Host client, Notice notice) {
        if (tracesClients) {
            world.note(client.name(), "< " + notice);
        }
        judge(notice);
    }

    void judge(Report report) {
        if (complete) {
            recorder.heard(report);
        }
    }

    void judge(Notice notice) {
        if (complete) {
            recorder.heard(notice);
        }
    }

    /** A request must be late by the stamps, as the order log measures it. With true clocks it must be late in true time too. */
    private boolean mayBeStale(Report report) {
        long sentNanos = firstSentNanos.getOrDefault(List.of(report.account, report.clientOrderId), world.nanos());
        return (partitions > 1 || world.rarePaths().containsKey(RarePath.LOG_FORKED))
                && (sentNanos < Math.max(haltingUntilNanos, restrictedUntilNanos.getOrDefault(report.pair, 0L))
                        || lateness.followsFiring(report)
                        || (wasStopped(report) && lateness.isSingledOut(report))
                        || ((!trueClocks || world.nanos() - sentNanos >= ClientRecorder.LATE_NANOS)
                                && lateness.isOverASecond(report)));
    }

    /** Such a stop may have been made without partition 0, which can accept requests until it hears of it. */
    private boolean wasStopped(Report report) {
        return haltingUntilNanos != 0
                || restrictedUntilNanos.containsKey(report.pair)
                || stoppedAccounts.stream().anyMatch(isStopped -> isStopped.test(report.account));
    }

    private void noteRestriction(Operation operation, long untilNanos) {
        if (operation instanceof SetPairState set
                && set.state() != PairState.OPEN
                && set.state() != PairState.AUCTION) {
            restrictedUntilNanos.put(set.pair(), untilNanos);
        } else if (operation instanceof SetHalted(boolean halted) && halted) {
            haltingUntilNanos = untilNanos;
        }
    }

    void operating(Operation operation) {
        noteRestriction(operation, Long.MAX_VALUE);
        if (operation instanceof SetFrozen(long account, boolean frozen) && frozen) {
            stoppedAccounts.add(each -> each == account);
        } else if (operation instanceof IssueKey(Key key)) {
            // The clerk revokes each key that it issues.
            stoppedAccounts.add(each -> key.covers(each, each));
        }
        if (complete) {
            recorder.operating(operation);
        }
    }

    void relisting(int pair, int nextId, Pair terms) {
        if (complete) {
            recorder.relisting(pair, nextId, terms);
        }
    }

    void operated(Operation operation) {
        noteRestriction(operation, world.nanos());
        if (complete) {
            recorder.operated(operation);
        }
    }

    /** A read may time out or be cut short by a restart, which is recorded too. */
    void read(Client client, long account) {
        if (complete) {
            openReads++;
            var _ = recorder.read(client, account).whenComplete((_, _) -> openReads--);
        }
    }

    /** The checker needs every report, so it hears no more once some are lost for good. */
    void missedReports() {
        requireNoViolationSoFar();
        complete = false;
    }

    boolean hasOpenReads() {
        return openReads > 0;
    }

    boolean isComplete() {
        return complete;
    }

    long accepted() {
        return accepted;
    }

    /** Those that locked money, which no cancel does. */
    long acceptedOrders() {
        return acceptedOrders;
    }

    long finishedRequests() {
        return finishedRequests;
    }

    /** Those for a fault of the cluster, and not for a limit of the client's. */
    long faultRefusals() {
        return faultRefusals;
    }

    long fills() {
        return fills;
    }

    void requireNoViolationSoFar() {
        if (complete && !finished && checker.violationCount() > 0) {
            require(finish().historyVerdict());
        }
    }

    FinalState finish() {
        finished = true;
        return checker.finish();
    }

    static void require(Verdict verdict) {
        if (!verdict.passed()) {
            throw new Failure("the checker found "
                    + verdict.examples().stream().map(Violation::toString).collect(Collectors.joining("\n")));
        }
    }
}
