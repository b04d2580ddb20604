package kestrel.observer;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import kestrel.checker.History;
import kestrel.checker.Liquidity;
import kestrel.checker.Phase;
import kestrel.checker.QuoteOutcome;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.client.Notice;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.WithReference;
import org.jspecify.annotations.Nullable;

/** Records one thread's clients in a {@link History}. Orders and reports cost no allocation. */
public final class ClientRecorder {
    /** A second, less what the venue's logical time can gain on its clock. */
    public static final long LATE_NANOS = 999_000_000;

    private final History history;
    /** By account, the {@code pair_seq} of its last stop that entered. */
    private final Map<Long, Long> lastTriggered = new HashMap<>();

    private final int pairs;
    private final Memberships memberships;
    private Predicate<Report> isLate = _ -> false;

    /** For clients that neither cancel all pairs at once nor set timers. */
    public ClientRecorder(History history) {
        this(history, 0);
    }

    public ClientRecorder(History history, int pairs) {
        this.history = history;
        this.pairs = pairs;
        memberships = new Memberships(history);
    }

    /** A shard may end a request as stale only in a venue of several partitions, and after it has waited {@link #LATE_NANOS}. */
    public void allowStaleIf(Predicate<Report> waitedSoLong) {
        isLate = waitedSoLong;
    }

    /** Call it before a timer for the account is first set. */
    public void timerStarted(long account) {
        forAllPairs(pair -> history.timerStarted(account, pair));
    }

    /** Call it once the timer has been stopped, and a {@link Client#sync} after that has completed. */
    public void timerStopped(long account) {
        forAllPairs(pair -> history.timerStopped(account, pair));
    }

    /** Call it once the account's client has been silent for longer than its timer, and a sync after that has completed. */
    public void timerLapsed(long account) {
        forAllPairs(pair -> history.timerLapsed(account, pair));
    }

    /** Call it before the request can leave, which for a {@link Client} is its next step. */
    public void sent(Request request) {
        if (request.pair == Request.ALL_PAIRS && request.action == Action.MASS_CANCEL) {
            forAllPairs(pair -> sent(request, pair, false));
        } else {
            sent(request, request.pair, false);
        }
    }

    /** As {@link #sent}, for an order, cancel or replace that a text API marks once, whatever the request says. */
    public void sentMarkedByApi(Request request) {
        sent(request, request.pair, !request.once());
    }

    private void sent(Request request, int pair, boolean isMarkedByApi) {
        if (!request.isPlain() || isMarkedByApi) {
            boolean once = request.once() || isMarkedByApi;
            history.nextHas(once, Terms.of(request.selfTrade()), request.expiresAt(), request.validUntil());
            if (isMarkedByApi) {
                history.nextIsMarkedByApi();
            }
            if (request.isPriced()) {
                Conditions conditions = request.conditions();
                history.nextHasStop(conditions.stopPrice());
                history.nextShows(conditions.displayLots());
                history.nextTrails(conditions.trail(), conditions.trailBps());
                if (conditions.isOco() || conditions.stopLimitPrice() != 0) {
                    history.nextIsOco(conditions.stopLimitPrice(), conditions.maxSpend());
                }
            }
            if (request.isRetry()) {
                history.nextIsRetry();
            }
        }
        long account = request.account;
        long id = request.clientOrderId;
        switch (request.action) {
            case NEW -> {
                if (request.market) {
                    history.sentMarket(account, id, pair, Terms.of(request.side), request.quantity, request.maxSpend);
                } else {
                    history.sentLimit(
                            account,
                            id,
                            pair,
                            Terms.of(request.side),
                            Terms.of(request.tif),
                            request.price,
                            request.quantity);
                }
            }
            case MASS_CANCEL -> history.sentMassCancel(account, id, pair);
            case REMOVE -> throw new IllegalArgumentException("no client sends a removal");
            case QUOTE -> history.sentQuote(account, id, pair, Quotes.number(request), Terms.levels(request));
            case PROTECT -> {
                long windowMicros = 1000 * request.get(OrderField.WINDOW_MILLIS);
                if (request.get(OrderField.BY_VALUE) == 0) {
                    history.sentProtect(account, id, pair, request.quantity, windowMicros);
                } else {
                    history.sentValueLimit(account, id, pair, request.quantity, windowMicros);
                }
            }
            case CANCEL -> history.sentCancel(account, id, pair, request.target);
            case REPLACE -> history.sentReplace(account, id, pair, request.target, request.price, request.quantity);
        }
    }

    /** Call it once for each operation, before it is first sent. */
    public void operating(Operation operation) {
        switch (operation) {
            case SetPairState move -> history.operatorAsked(move.pair(), Terms.of(move.state()), 0);
            case DelistPair end -> history.listingEnds(end.pair(), 0, 0, 0);
            case SetReference reference -> history.operatorAsked(reference.pair(), Phase.REFERENCE, reference.ticks());
            case WithReference(SetPairState move, long ticks) -> {
                operating(new SetReference(move.pair(), ticks));
                operating(move);
            }
            default -> memberships.set(operation, false);
        }
    }

    /** Call it before a pair is relisted, or is listed again. An auction goes on as a new one. */
    public void relisting(int pair, int nextId, Pair terms) {
        history.listingEnds(pair, nextId, terms.lotUnits(), terms.tickLotUnits());
        history.operatorAsked(pair, Phase.AUCTION, 0);
    }

    /** Call it once an operation is known to have taken effect. */
    public void operated(Operation operation) {
        memberships.set(operation, true);
    }

    public void heard(Notice notice) {
        if (notice instanceof Notice.PhaseChanged(long timeMicros, PhaseChange change)) {
            history.venueTimeIs(timeMicros);
            history.phaseChanged(
                    change.pair(),
                    change.pairSeq(),
                    Terms.of(change.kind()),
                    change.price(),
                    change.volume(),
                    change.endsAtMicros());
        }
    }

    public void heard(Report report) {
        history.venueTimeIs(report.timeMicros);
        if (report.request != null && !report.request.isPlain() && report.pairSeq != 0) {
            memberships.heard(report, report.request);
        }
        if (report.rebate != 0 && report.event == Event.FILL) {
            history.nextFillHasRebate(report.rebate);
        }
        if (report.event == Event.WAITING) {
            history.nextHasStop(requireNonNull(report.order).stopPrice());
        }
        if (report.level) {
            history.nextIsOfLevel(Terms.of(requireNonNull(report.side)), report.levelPrice);
        }
        if (report.pair == Request.ALL_PAIRS && report.request != null && report.request.action == Action.MASS_CANCEL) {
            forAllPairs(pair -> heard(report, pair));
        } else if (report.removal != null && report.event == Event.DONE) {
            history.removed(
                    report.account,
                    report.clientOrderId,
                    report.pair,
                    report.pairSeq,
                    Terms.of(requireNonNull(report.outcome)),
                    Terms.of(report.removal));
        } else {
            heard(report, report.pair);
        }
    }

    private void forAllPairs(IntConsumer action) {
        if (pairs == 0) {
            throw new IllegalStateException("this witness was not told how many pairs there are");
        }
        for (int pair = 0; pair < pairs; pair++) {
            action.accept(pair);
        }
    }

    private void heard(Report report, int pair) {
        long account = report.account;
        long id = report.clientOrderId;

        switch (report.event) {
            case REFUSED -> history.refused(account, id, pair);
            case REJECTED -> history.rejected(account, id, pair, Terms.of(requireNonNull(report.reason)));
            case ACCEPTED -> history.accepted(account, id, pair, report.pairSeq, report.locked);
            case RESTING, WAITING ->
                history.resting(
                        account,
                        id,
                        pair,
                        report.pairSeq,
                        Terms.of(requireNonNull(report.side)),
                        report.price,
                        report.quantity);
            case FILL ->
                history.fill(
                        account,
                        id,
                        pair,
                        report.pairSeq,
                        Terms.of(requireNonNull(report.side)),
                        report.price,
                        report.quantity,
                        report.tradeSeq,
                        report.maker ? Liquidity.MAKER : Liquidity.TAKER,
                        report.fee);
            case DONE -> done(report, pair);
            // The checker will find the request unanswered.
            case UNKNOWN -> {}
            // The checker has it from whoever reversed the trade, as transfers.
            case REVERSAL -> {}
            case PULLED -> history.pulled(account, pair, report.pairSeq, Terms.of(requireNonNull(report.removal)));
            case TRIGGERED -> {
                lastTriggered.put(account, report.pairSeq);
                history.triggered(account, id, pair, report.pairSeq);
            }
        }
    }

    private void done(Report report, int pair) {
        Request request = report.request;
        Outcome outcome = requireNonNull(report.outcome);
        boolean late = outcome == Outcome.STALE && !isPastItsDeadline(request);
        // The checker judges whether a stop may end so as it enters.
        boolean entering = late && lastTriggered.getOrDefault(report.account, -1L) == report.pairSeq;
        if (late && !entering && !isLate.test(report)) {
            throw new IllegalStateException("a request that cannot have been late ended as stale: " + report);
        }
        if (report.level || request == null || (request.action != Action.QUOTE && request.action != Action.PROTECT)) {
            history.done(report.account, report.clientOrderId, pair, report.pairSeq, Terms.of(outcome));
        } else {
            history.quoted(
                    report.account,
                    report.clientOrderId,
                    pair,
                    report.pairSeq,
                    quoteOutcome(report, outcome, late),
                    Quotes.locked(request, Side.BUY),
                    Quotes.locked(request, Side.SELL));
        }
    }

    private QuoteOutcome quoteOutcome(Report report, Outcome outcome, boolean late) {
        if (late) {
            return QuoteOutcome.LATE;
        }
        return outcome == Outcome.STALE && isLate.test(report) ? QuoteOutcome.STALE_OR_LATE : Terms.ofQuote(outcome);
    }

    /** Of a stale request. A quote that funds finds so has a deadline, and locks nothing. */
    private static boolean isPastItsDeadline(@Nullable Request request) {
        return request != null
                && request.action == Action.QUOTE
                && request.validUntil() != 0
                && Quotes.locked(request, Side.BUY) + Quotes.locked(request, Side.SELL) == 0;
    }

    /** Reads an account's balances, and records the answer. */
    public CompletableFuture<List<Balance>> read(Client client, long account) {
        return read(account, () -> client.balances(account));
    }

    /** The same, by any means. */
    public CompletableFuture<List<Balance>> read(long account, Supplier<CompletableFuture<List<Balance>>> reading) {
        long token = history.readStarted();
        return reading.get().whenComplete((rows, failure) -> {
            if (failure != null) {
                history.readFailed(token);
                return;
            }
            for (Balance row : rows) {
                history.readBalance(token, row.asset(), row.total(), row.available(), row.locked());
            }
            history.readAnswered(token, account, true);
        });
    }

    /**
     * Starts to record a batch of transfers that may race with trading. Call this before the batch is first sent, and
     * {@link #transferred} once a sending of it has succeeded.
     */
    public long transferring() {
        return history.transfersStarted();
    }

    public void transferred(long token, List<Call.Transfers.Row> rows, TransferBatch.Result result) {
        Set<Long> failed = new HashSet<>();
        result.failures().forEach(failure -> failed.add(failure.row()));
        for (int i = 0; i < rows.size(); i++) {
            if (!failed.contains((long) i)) {
                Call.Transfers.Row row = rows.get(i);
                history.transferApplied(token, row.account(), row.asset(), row.units());
            }
        }
        history.transfersEnded(token);
    }
}
