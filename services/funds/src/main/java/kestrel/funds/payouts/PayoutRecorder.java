package kestrel.funds.payouts;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.payout.Doubts;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Paid;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.protocol.payout.Upkeep;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import kestrel.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader up with the payout log. It appends the partition's withdrawals, logs every record that it reads, and has the venue
 * follow the last claim. Safety rests on the appends alone: the reads in between only make a superseded venue halt sooner.
 */
public final class PayoutRecorder {
    private static final int MAX_UNRECORDED = 16_384;
    private static final int MAX_RECORD_BYTES = 128 * 1024;
    private static final int MAX_RECORD_FAILURES = 2048;
    private static final int MAX_RECORD_DOUBTS = 4096;
    private static final long POLL_GAP_NANOS = 1_000_000_000;
    private static final long RETRY_NANOS = 200_000_000;

    private record Running(WitnessRequest errand, @Nullable Consumer<Report> listener) {}

    private final FundsState state;
    private final PayoutState payouts;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Waiters waiters;
    private final Consumer<Venue> configure;
    private final UpkeepPlan upkeep;
    private @Nullable Running running;
    private @Nullable Running wanted;
    private long firstHash;

    // Of this leadership, and of the log with that first hash.
    private boolean hasReachedEnd;
    private boolean isAtEnd;
    private String trouble = "";
    private long readAt;
    /** What is left to tell of the partition's {@link Doubts}, while it tells them. A new leader starts again. */
    private @Nullable Set<Digest> untold;

    /** Whether the next record tells of doubts, which would be lost on a partition that has yet to begin the rules that note them. */
    private boolean awaitsRules;

    public PayoutRecorder(
            FundsState state, LeaderContext context, Recorder recorder, Waiters waiters, Consumer<Venue> configure) {
        this.state = state;
        payouts = state.payouts;
        this.context = context;
        this.recorder = recorder;
        this.waiters = waiters;
        this.configure = configure;
        upkeep = new UpkeepPlan(payouts.copies);
    }

    /** Why no withdrawal may be decided now, or null. {@link Reason#RESULTS_PENDING} is worth a short wait. */
    public @Nullable Reason againstWithdrawal() {
        if (!venue().witness().exists()) {
            return !needsWitness()
                    ? null
                    : venue().owesFence()
                            ? Reason.VENUE_HALTED
                            : state.rules.recordPayouts() ? Reason.NO_WITNESS : null;
        }
        Reason obstacle = againstRecording();
        // A venue whose disks have all gone back in time finds that out from the witness, before it uses an id again.
        boolean waits = !hasReachedEnd
                || !state.rules.recordPayouts()
                || firstHash != venue().witness().firstHash()
                || payouts.lacksClaim()
                || awaitsDoubts()
                || payouts.unrecorded().size() >= MAX_UNRECORDED;
        return obstacle != null ? obstacle : waits ? Reason.RESULTS_PENDING : null;
    }

    /** Likewise for a deposit. A restored venue first learns from the witness which ones failed in the history that it undid. */
    public @Nullable Reason againstDeposit() {
        boolean isRestored = state.reopening.isAwaited();
        if (isSuperseded() && !isRestored) {
            return Reason.SUPERSEDED;
        }
        boolean mayLackFailures = state.rules.recordFailedRows()
                && payouts.lacksClaim()
                && !payouts.isContradicted()
                && (isBehindClaim(venue()) || (isRestored && !isAtEnd()));
        return mayLackFailures ? reasonToWait() : null;
    }

    /** Why no further row may fail for now, or null. */
    public @Nullable Reason againstFailure() {
        return payouts.unrecordedFailures.values().size() >= MAX_UNRECORDED ? reasonToWait() : null;
    }

    Reason reasonToWait() {
        return trouble().isEmpty() ? Reason.RESULTS_PENDING : Reason.WITNESS_AWAY;
    }

    /** Why the withdrawals that wait for the witness will not be recorded soon, or null. */
    public @Nullable Reason againstRecording() {
        if (isSuperseded()) {
            return Reason.SUPERSEDED;
        }
        return venue().owesFence() ? Reason.VENUE_HALTED : trouble.isEmpty() ? null : Reason.WITNESS_AWAY;
    }

    /** Whether a venue that this one does not descend from has the payout log. */
    public boolean isSuperseded() {
        return payouts.isContradicted()
                || (payouts.lacksClaim()
                        && payouts.lastClaim().epoch() > venue().witness().epoch());
    }

    /** Runs after the turn's decisions, so that their withdrawals share one record. */
    public void work() {
        Venue venue = state.venue();
        if (venue == null || running != null) {
            return;
        }
        if (firstHash != venue.witness().firstHash()) {
            firstHash = venue.witness().firstHash();
            hasReachedEnd = false;
            isAtEnd = false;
            trouble = "";
            untold = null;
        }
        Running next = wanted != null ? wanted : ownErrand(venue);
        wanted = null;
        if (next != null) {
            running = next;
            context.askWitness(next.errand);
        }
    }

    public void onReport(Report report) {
        Running ended = Objects.requireNonNull(running);
        running = null;
        boolean isOfVenuesLog = ended.errand.from().equals(cursor());
        if (isOfVenuesLog && report.trouble().isEmpty()) {
            read(report.records());
            Upkeep asked = ended.errand.upkeep();
            Upkeep.Findings findings = report.findings();
            if (asked != null && findings != null) {
                upkeep.onFindings(asked, findings);
            }
            isAtEnd = report.isAtEnd() && !awaitsRules;
            hasReachedEnd |= isAtEnd;
            trouble = "";
            readAt = waiters.now() + (awaitsRules || awaitsDoubts() ? RETRY_NANOS : POLL_GAP_NANOS);
            followLastClaim();
        } else if (isOfVenuesLog && ended.listener == null) {
            trouble = report.trouble();
            readAt = waiters.now() + RETRY_NANOS;
        }
        if (ended.listener != null) {
            ended.listener.accept(report);
        }
        waiters.wake();
    }

    boolean needsWitness() {
        return context.needsWitness() && !venue().witness().drill();
    }

    /** The partition's cursor, with the address at which its place is now reached. */
    PayoutCursor cursor() {
        return payouts.cursor().at(venue().witness().addressOf(payouts.cursor().place()));
    }

    /** Whether the last read found no further record. */
    boolean isAtEnd() {
        return isAtEnd && firstHash == venue().witness().firstHash();
    }

    /** Why the witness cannot be used, or an empty text. */
    String trouble() {
        return firstHash == venue().witness().firstHash() ? trouble : "";
    }

    /** Has an operator's errand run next, unless one is under way already. */
    void send(WitnessRequest errand, Consumer<Report> listener) {
        if (running == null || running.listener == null) {
            wanted = new Running(errand, listener);
        }
    }

    private void read(List<PayoutRecord> records) {
        awaitsRules = false;
        for (PayoutRecord record : records) {
            Doubts doubts = payouts.doubtsIn(record);
            awaitsRules = doubts != null && !state.rules.recordFailedRows();
            if (awaitsRules || payouts.isContradicted()) {
                return;
            }
            recorder.readPayouts(record);
            if (doubts != null && doubts.partition() == state.partition && untold != null) {
                doubts.references().forEach(untold::remove);
                untold = doubts.isLast() ? null : untold;
            }
        }
    }

    private boolean awaitsDoubts() {
        return state.rules.recordFailedRows() && payouts.heardDoubts.lacksAny(venue());
    }

    private Doubts nextDoubts() {
        if (untold == null) {
            untold = payouts.ownDoubts();
        }
        return new Doubts(
                state.partition, untold.stream().limit(MAX_RECORD_DOUBTS).toList(), untold.size() <= MAX_RECORD_DOUBTS);
    }

    private @Nullable Running ownErrand(Venue venue) {
        boolean isPutOff = (!trouble.isEmpty() || awaitsRules) && waiters.now() < readAt;
        if (!venue.witness().exists() || payouts.isContradicted() || isPutOff) {
            return null;
        }
        if (isAtEnd
                && !payouts.lacksClaim()
                && state.rules.recordFailedRows()
                && payouts.heardDoubts.areDueFrom(state.partition, venue)) {
            return routine(new Paid(venue.listing().history(), nextDoubts()));
        }
        boolean hasNews = !payouts.unrecorded().isEmpty() || !payouts.unrecordedFailures.isEmpty();
        if (isAtEnd && !payouts.lacksClaim() && hasNews) {
            int count = Payout.writeAll(payouts.unrecorded(), MAX_RECORD_BYTES, new Encoder());
            Paid paid = new Paid(
                    venue.listing().history(),
                    payouts.unrecorded().stream().limit(count).toList(),
                    state.rules.recordFailedRows()
                            ? payouts.unrecordedFailures.values().stream()
                                    .limit(MAX_RECORD_FAILURES)
                                    .toList()
                            : null);
            return routine(paid);
        }
        return !isAtEnd || isBehindClaim(venue) || waiters.now() >= readAt ? routine(null) : null;
    }

    /** Whether the first partition has claimed, and this one's orders wait until it has read that far. */
    private boolean isBehindClaim(Venue venue) {
        return payouts.lastClaim().epoch() < venue.witness().epoch();
    }

    private Running routine(@Nullable Paid append) {
        PayoutCursor from = cursor();
        boolean hasSeenEnd = hasReachedEnd && !payouts.lacksClaim();
        return new Running(
                new WitnessRequest(from, append, hasSeenEnd, upkeep.next(from.number(), waiters.now())), null);
    }

    private void followLastClaim() {
        if (state.partition != 0 || !(isAtEnd || payouts.isContradicted())) {
            return;
        }
        Venue venue = venue();
        boolean holds = !payouts.lacksClaim();
        PayoutWitness witness = venue.witness()
                .at(
                        payouts.cursor().place(),
                        holds ? payouts.lastClaim().epoch() : venue.witness().epoch());
        if (payouts.lastClaim().history() > venue.listing().history()
                && venue.rulebook().includes(Rulebook.V0_8)) {
            witness = witness.claimedBy(payouts.lastClaim().history());
        }
        if (venue.owesFence() == holds || !witness.equals(venue.witness())) {
            Venue next = venue.withWitness(witness).owingFence(!holds);
            configure.accept((holds ? next : new SetHalted(true).applyTo(next)).nextVersion());
        }
    }

    private Venue venue() {
        return Objects.requireNonNull(state.venue());
    }
}
