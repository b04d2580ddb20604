package kestrel.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import kestrel.bench.Summary;
import kestrel.bench.api.ApiClient;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.BinaryClient;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Stock;
import kestrel.bench.workload.Traffic;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.observer.ClientRecorder;
import kestrel.platform.Agent;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.client.Notice;
import kestrel.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * One thread's part of the load. A message keeps the time at which it was due however long flow control or refusals
 * hold it up. A refused request is sent again until its order is cancelled. Times are {@link System#nanoTime}, which
 * all senders share, and every method belongs to the sender's thread.
 */
final class Sender implements Agent, ReportListener, Outboxes.Outlet {
    /**
     * So that answers are read, and timed, also while the sender catches up. A turn may send one more for each report that it has read,
     * or a sweep's fills would take nearly all the thread's time from requests that are due.
     */
    private static final int SENT_PER_TURN = 256;

    /** Beyond this the sender falls behind its schedule, which the latencies then show. */
    private static final int MAX_IN_FLIGHT = 1 << 20;

    private static final int MAX_CHORES_IN_FLIGHT = 16_384;
    private static final int MAX_READS_IN_FLIGHT = 4096;
    private static final long READ_AFTER_FILL_NANOS = 2_000_000;
    private static final long BLOCKED_NANOS = 200_000;
    private static final int CANCEL_MEMORY = 1 << 26;
    private static final long NEVER = Long.MAX_VALUE;

    final Connections connections;
    final Meter meter;
    final Traffic traffic;
    private final Stock stock;
    private final Origin origin;
    private final long pauseNanos;
    private final Retries retries = new Retries();
    private final Outboxes outboxes;
    private final Message message = new Message();
    private final List<WaitStatistics> hardships = new ArrayList<>(0);
    /** By client order id, wrapped: whether a cancel for that order has been sent. */
    private final long[] cancelled = new long[CANCEL_MEMORY / Long.SIZE];

    private @Nullable ClientRecorder recorder;
    private @Nullable SampledRequests journeys;
    private @Nullable List<Report> kept;
    private int reportsThisTurn;
    private int inFlight;
    private int choresInFlight;
    private @Nullable Predicate<Request> chores;
    private @Nullable CompletableFuture<Void> whenIdle;
    private @Nullable Timetable timetable;
    private long pausedUntilNanos = Long.MIN_VALUE;
    private long stopNanos = NEVER;
    private long nextReadNanos = NEVER;
    private long wakeNanos = NEVER;
    private int reads;
    private long failedReads;
    private long results;

    Sender(
            EventLoop loop,
            Connections.Plan plan,
            ApiEndpoints endpoints,
            Traffic traffic,
            Origin origin,
            int pairs,
            long pauseNanos) {
        this.pauseNanos = pauseNanos;
        this.traffic = traffic;
        stock = new Stock(traffic);
        this.origin = origin;
        meter = new Meter(pairs, endpoints.apis());
        connections = new Connections(loop, plan, endpoints, this);
        outboxes = new Outboxes(plan.count(), this);
    }

    /** Until this is called, events only move the origin. */
    void recordInto(ClientRecorder newWitness) {
        recorder = newWitness;
        newWitness.allowStaleIf(report -> report.own
                && connections.elsewhere(report.account).markets().listing().partitions() > 1
                && System.nanoTime() - Flight.intendedNanos(report.tag) >= ClientRecorder.LATE_NANOS);
    }

    void follow(WaitStatistics some) {
        hardships.add(some);
    }

    void keepReportsIn(List<Report> list) {
        kept = list;
    }

    void recordJourneysInto(SampledRequests sample) {
        journeys = sample;
    }

    /** Sends untimed requests as fast as they are answered, until {@code source} returns false. */
    void run(Predicate<Request> source) {
        chores = source;
    }

    void start(long nanos, boolean readAfterFills) {
        timetable = new Timetable(nanos);
        nextReadNanos = readAfterFills ? nanos : NEVER;
    }

    Timetable timetable() {
        return Objects.requireNonNull(timetable);
    }

    /** What is overdue and unsent is not made up for. What the clients have taken stays theirs to send. */
    void forgiveBacklog() {
        timetable().resume(stock.dueNanos(), System.nanoTime());
    }

    boolean isBehindBy(Duration time) {
        return dueNanos() < System.nanoTime() - time.toNanos() || retries.next() != null || !outboxes.isEmpty();
    }

    /** What is due before this is still sent. */
    void stopAt(long nanos) {
        stopNanos = Math.min(stopNanos, nanos);
    }

    /** Gives up on messages that are overdue, and returns whether there were any. */
    boolean abandonSchedule() {
        boolean behind = dueNanos() != NEVER;
        timetable = null;
        return behind;
    }

    /** Completes when nothing is left to send, and everything sent has its result. */
    CompletableFuture<Void> whenIdle() {
        whenIdle = new CompletableFuture<>();
        return whenIdle;
    }

    long results() {
        return results;
    }

    int inFlight() {
        return inFlight;
    }

    long failedReads() {
        return failedReads;
    }

    Summary finish() {
        return meter.finish(stopNanos, System.nanoTime());
    }

    @Override
    public long step(long loopNanos) {
        long nowNanos = System.nanoTime();
        meter.woke(wakeNanos, nowNanos);
        if (nowNanos >= pausedUntilNanos) {
            long dueNanos = send(nowNanos);
            pausedUntilNanos = dueNanos > nowNanos ? nowNanos + pauseNanos : nowNanos;
            wakeNanos = Math.max(dueNanos, pausedUntilNanos);
        } else {
            wakeNanos = pausedUntilNanos;
        }
        if (whenIdle != null && chores == null && dueNanos() == NEVER && inFlight + reads == 0) {
            whenIdle.complete(null);
            whenIdle = null;
        }
        long due = connections.step(loopNanos);
        if (timetable != null) {
            stock.topUp();
        }
        return wakeNanos == NEVER ? due : Math.min(due, loopNanos + wakeNanos - nowNanos);
    }

    /** Returns when there is more to send. */
    private long send(long nowNanos) {
        int allowed = SENT_PER_TURN + reportsThisTurn;
        reportsThisTurn = 0;
        boolean mayTakeMore = !outboxes.offerAgain(allowed);
        long dueNanos = sendDue(allowed, nowNanos);
        return outboxes.isEmpty() ? dueNanos : Math.min(dueNanos, mayTakeMore ? nowNanos : nowNanos + BLOCKED_NANOS);
    }

    private long sendDue(int allowed, long nowNanos) {
        for (int i = 0; i < allowed; i++) {
            if (outboxes.areAllBlocked()) {
                return NEVER;
            }
            Retries.Retry retry = retries.next();
            long retryNanos = retry == null ? NEVER : retry.dueNanos;
            long dueNanos = inFlight >= MAX_IN_FLIGHT || reads >= MAX_READS_IN_FLIGHT ? NEVER : dueNanos();
            if (retry != null && retryNanos <= Math.min(nowNanos, dueNanos)) {
                retry(retry, nowNanos);
            } else if (dueNanos <= nowNanos) {
                generate(dueNanos, nowNanos);
            } else if (chores != null && choresInFlight < MAX_CHORES_IN_FLIGHT) {
                nextChore(chores);
            } else {
                return Math.min(retryNanos, dueNanos);
            }
        }
        return nowNanos;
    }

    private long dueNanos() {
        long dueNanos = timetable == null || stock.dueNanos() == NEVER ? NEVER : timetable.nanosOf(stock.dueNanos());
        return dueNanos < stopNanos ? dueNanos : NEVER;
    }

    private void generate(long dueNanos, long nowNanos) {
        stock.next(message);
        Request request = message.request;
        if (message.kind == Message.Kind.READ) {
            read(connections.of(request.account), request.account, "read", dueNanos);
            return;
        }
        if (request.action != Action.REPLACE) {
            noteWhetherCancelled(memoryOf(request), request.action == Action.CANCEL);
        }
        inFlight++;
        post(request, meter.sent(request, message.kind == Message.Kind.REUSE, dueNanos, nowNanos));
    }

    private void nextChore(Predicate<Request> source) {
        if (source.test(message.request)) {
            inFlight++;
            choresInFlight++;
            post(message.request, Flight.CHORE);
        } else {
            chores = null;
        }
    }

    private void retry(Retries.Retry retry, long nowNanos) {
        Request request = message.request.copyFrom(retry.request);
        retries.remove(retry);
        if (request.action != Action.CANCEL && isCancelled(memoryOf(request))) {
            meter.withdrawn(retry.flight, request.pair, nowNanos);
            end(retry.flight);
        } else {
            post(request, Flight.refusedAgain(retry.flight));
        }
    }

    private void post(Request request, long flight) {
        outboxes.send(connections.indexOf(request.account), request, flight);
    }

    /** The record comes first, since an API's client may write to its socket as soon as it is offered a request. */
    @Override
    public void onTurn(Request request, long flight) {
        if (recorder != null) {
            record(recorder, request, Flight.refusals(flight) > 0);
        }
    }

    @Override
    public boolean offer(int connection, Request request, long flight) {
        return connections.get(connection).offer(request, flight);
    }

    /**
     * The text APIs mark every request once, so a refused order that a replace has missed is rejected when it is sent again. The checker
     * keeps a row for each request so marked, and is therefore told only of those two kinds.
     */
    private void record(ClientRecorder to, Request request, boolean isRetry) {
        boolean markMatters = request.action == Action.REPLACE || (isRetry && request.action == Action.NEW);
        if (markMatters && connections.of(request.account).marksOnce()) {
            to.sentMarkedByApi(request);
        } else {
            to.sent(request);
        }
    }

    private void end(long flight) {
        inFlight--;
        choresInFlight -= Flight.is(flight, Flight.CHORE) ? 1 : 0;
    }

    private void read(ApiClient client, long account, String kind, long intendedNanos) {
        if (recorder != null) {
            reads++;
            var _ = recorder.read(account, () -> client.balances(account)).whenComplete((_, failure) -> {
                reads--;
                failedReads += failure == null ? 0 : 1;
                meter.read(kind, intendedNanos, System.nanoTime());
            });
        }
    }

    @Override
    public void onNotice(Notice notice) {
        if (recorder != null) {
            origin.renumber(notice, recorder::heard);
        }
    }

    @Override
    public void onReport(Report report) {
        // Reading the clock costs a good part of a report, and what follows a first result is not timed.
        boolean timed = switch (report.event) {
            case RESTING, DONE -> report.firstResult;
            case FILL -> report.firstResult || nextReadNanos != NEVER;
            default -> true;
        };
        reportsThisTurn++;
        long nowNanos = timed ? System.nanoTime() : 0;
        if (kept != null) {
            kept.add(report.copy());
        }
        if (recorder == null) {
            origin.include(report);
        } else {
            origin.renumber(report);
            recorder.heard(report);
        }
        if (report.own) {
            onOwn(report, report.tag, nowNanos);
        }
        if (report.event == Event.FILL && nowNanos >= nextReadNanos && reads < MAX_READS_IN_FLIGHT / 16) {
            nextReadNanos = nowNanos + READ_AFTER_FILL_NANOS;
            read(new BinaryClient(connections.elsewhere(report.account)), report.account, "read_after_fill", nowNanos);
        }
    }

    private void onOwn(Report report, long flight, long nowNanos) {
        switch (report.event) {
            case ACCEPTED -> meter.accepted(flight, nowNanos);
            case REFUSED -> {
                meter.refused(flight, nowNanos);
                for (int i = 0; i < hardships.size(); i++) {
                    hardships.get(i).refused(report.account, report.pair, nowNanos);
                }
                retries.add(Objects.requireNonNull(report.request), flight, nowNanos);
            }
            // The checker counts an unknown fate as a violation.
            case REJECTED, UNKNOWN -> {
                meter.rejected(flight, report.pair, nowNanos);
                end(flight);
            }
            case REVERSAL, PULLED, TRIGGERED ->
                throw new IllegalStateException("no request has the event " + report.event);
            case RESTING, WAITING, FILL, DONE -> {
                if (report.firstResult) {
                    results++;
                    meter.result(flight, report.pair, connections.apiOf(report.account), nowNanos);
                    for (int i = 0; i < hardships.size() && Flight.is(flight, Flight.MEASURED); i++) {
                        hardships.get(i).result(report.account, report.pair, nowNanos - Flight.intendedNanos(flight));
                    }
                    if (journeys != null && Flight.is(flight, Flight.MEASURED)) {
                        journeys.onResult(report, Flight.intendedNanos(flight), nowNanos);
                    }
                    end(flight);
                }
                if (report.event == Event.FILL && !report.maker) {
                    meter.traded(flight);
                }
            }
        }
    }

    /** A {@link java.util.BitSet} would branch on the word, and so wait for it to come from memory. */
    private void noteWhetherCancelled(int order, boolean is) {
        int word = order / Long.SIZE;
        cancelled[word] = (cancelled[word] & ~(1L << order)) | (is ? 1L : 0L) << order;
    }

    private boolean isCancelled(int order) {
        return (cancelled[order / Long.SIZE] >>> order & 1) != 0;
    }

    private static int memoryOf(Request request) {
        return (int) (request.order() & (CANCEL_MEMORY - 1));
    }
}
