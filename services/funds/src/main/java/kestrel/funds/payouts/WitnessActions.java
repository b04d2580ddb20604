package kestrel.funds.payouts;

import java.util.List;
import java.util.Objects;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ClaimWitness;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetWitness;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Claim;
import kestrel.protocol.payout.PayoutRecord.Moved;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import org.jspecify.annotations.Nullable;

/**
 * The operators' actions that wait for the witness: claiming its log, and naming or moving it. Each is asked for again until it is
 * decided, so nothing here need outlast the leader. The methods throw {@link Declined}.
 */
public final class WitnessActions {
    /** A report that no retry has fetched by then says nothing about a later command. */
    private static final long REPORT_LASTS_NANOS = 2_000_000_000L;

    private record Outcome(Operation action, PayoutCursor from, Report report, long atNanos) {}

    private final FundsState state;
    private final PayoutState payouts;
    private final PayoutRecorder recorder;
    private final Waiters clock;
    private @Nullable Outcome outcome;

    public WitnessActions(FundsState state, PayoutRecorder recorder, Waiters clock) {
        this.state = state;
        payouts = state.payouts;
        this.recorder = recorder;
        this.clock = clock;
    }

    /** Returns true once the venue may open. */
    public boolean claim(ClaimWitness action) {
        Venue venue = venue();
        if (!venue.owesFence() || (!venue.witness().exists() && !recorder.needsWitness())) {
            return true;
        }
        Declined.unless(
                venue.witness().exists(),
                "the venue stays halted, since it was restored and knows of no witness; "
                        + (state.rules.recordPayouts() ? "name" : "run kestrel upgrade finalize, and name")
                        + " the old venue's with kestrel venue witness W. If that had none, stop it for good and add --force");
        requireUsableLog();
        var _ = reportOf(action);
        if (recorder.isAtEnd()) {
            Claim last = payouts.lastClaim();
            Declined.unless(
                    last.epoch() == venue.witness().epoch() || last.history() == action.superseded(),
                    "the venue stays halted, since history " + last.history() + " has claimed the witness with epoch "
                            + last.epoch() + ", and may be paying. To take its place, add --supersede "
                            + last.history());
            send(action, recorder.cursor(), new Claim(venue.listing().history(), last.epoch() + 1));
        }
        return false;
    }

    /** Returns what the venue is to hold, or null while the witness has yet to answer. */
    public @Nullable PayoutWitness name(SetWitness action) {
        Venue venue = venue();
        if (action.forcedEpoch() == 0 && venue.witness().exists()) {
            if (venue.witness().place().equals(action.place())) {
                return venue.witness();
            }
            return venue.owesFence() || !recorder.trouble().isEmpty() ? takeUp(action, venue) : move(action, venue);
        }
        // A restored venue that is not forced may only take up a log that its old venue began after the backup.
        Claim first = action.forcedEpoch() == 0 && venue.owesFence()
                ? null
                : new Claim(venue.listing().history(), Math.max(1, action.forcedEpoch()));
        Report report = reportOf(action);
        if (report == null) {
            send(action, new PayoutCursor(action.place(), 0, 0), first);
            return null;
        }
        Declined.unless(
                !report.records().isEmpty(),
                action.place()
                        + " holds no payout log of this venue. If the old venue had none, or it is lost, stop that venue for good and add --force");
        PayoutRecord found = report.records().getFirst();
        Declined.unless(
                first == null || first.equals(found.content()),
                action.place() + " already holds another payout log of this venue; name an empty place");
        return PayoutWitness.of(action.place(), found, first == null ? 0 : first.epoch());
    }

    /**
     * For a venue that cannot move its log. The place may be the same storage at a new address. Or, for a restored venue, it may have
     * the log with which an operator replaced this one after the backup.
     */
    private @Nullable PayoutWitness takeUp(SetWitness action, Venue venue) {
        PayoutWitness witness = venue.witness();
        boolean isAway = !recorder.trouble().isEmpty();
        if (!isAway && !recorder.isAtEnd() && !payouts.isContradicted()) {
            return null;
        }
        PayoutCursor start = new PayoutCursor(action.place(), 0, 0);
        Outcome last = takeOutcome(action);
        if (last == null) {
            send(action, isAway ? payouts.cursor().at(action.place()) : start, null);
            return null;
        }
        if (last.from.equals(start)) {
            List<PayoutRecord> found = last.report.records();
            if (venue.owesFence()
                    && !found.isEmpty()
                    && found.getFirst().content() instanceof Claim first
                    && first.epoch() > witness.epoch()) {
                return PayoutWitness.of(action.place(), found.getFirst(), 0);
            }
        } else if (isAway && last.report.trouble().isEmpty()) {
            Declined.unless(
                    venue.rulebook().includes(Rulebook.V0_8),
                    "the witness can be given a new address only after kestrel upgrade finalize");
            return witness.withAddress(payouts.cursor().place(), action.place());
        } else if (venue.owesFence()) {
            send(action, start, null);
            return null;
        }
        Declined.unless(
                isAway,
                "the venue has not claimed its witness in " + witness.place()
                        + ", so it cannot move it. Run kestrel venue open first or, if that witness is lost, add --force");
        throw new Declined("the witness cannot be used: " + recorder.trouble() + ". Nor does " + action.place()
                + " have its log. Bring it back or, if it is lost, add --force");
    }

    private @Nullable PayoutWitness move(SetWitness action, Venue venue) {
        requireUsableLog();
        Declined.unless(
                venue.witness().addressOf(action.place()).equals(action.place()),
                "the payout log knows " + action.place() + " as the old address of other storage; name another place");
        var _ = reportOf(action);
        if (recorder.isAtEnd() && !recorder.cursor().place().equals(action.place())) {
            send(action, recorder.cursor(), new Moved(action.place()));
        }
        return null;
    }

    private void requireUsableLog() {
        Declined.unless(
                !payouts.isContradicted(),
                "another venue has paid what contradicts this one's log, so this one pays nothing more. Restore that venue's backup, or this one's with --until a time before its last withdrawals");
        Declined.unless(
                recorder.trouble().isEmpty(),
                "the witness cannot be used: " + recorder.trouble()
                        + ". Bring it back, or have a venue that has read a missing record run, which puts that back."
                        + " If it has a new address, run kestrel venue witness W. If it is lost, run kestrel venue witness NEW --force");
    }

    private void send(Operation action, PayoutCursor from, PayoutRecord.@Nullable Content append) {
        recorder.send(
                new WitnessRequest(from, append), report -> outcome = new Outcome(action, from, report, clock.now()));
    }

    /** Takes the report of the action's last errand, if there is one, and declines the action if that failed. */
    private @Nullable Report reportOf(Operation action) {
        Outcome last = takeOutcome(action);
        if (last == null) {
            return null;
        }
        Declined.unless(last.report.trouble().isEmpty(), "the witness cannot be used: " + last.report.trouble());
        return last.report;
    }

    private @Nullable Outcome takeOutcome(Operation action) {
        Outcome last = outcome;
        if (last == null || !last.action.equals(action) || clock.now() - last.atNanos > REPORT_LASTS_NANOS) {
            return null;
        }
        outcome = null;
        return last;
    }

    private Venue venue() {
        return Objects.requireNonNull(state.venue());
    }
}
