package kestrel.cli.send;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import kestrel.bench.GapMeter;
import kestrel.bench.Latency;
import kestrel.bench.Summary;
import kestrel.cli.input.OrderRow;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Action;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/** Sends a spooled file open loop, retries refusals, and finishes when every event that it caused has been told. */
final class Sender implements Agent {
    private static final int MAX_IN_FLIGHT = 1 << 20;
    private static final int ROWS_PER_STEP = 1024;
    private static final long FIRST_RETRY_NANOS = 5_000_000;
    private static final int MAX_RETRY_DOUBLINGS = 6;
    private static final long CHORES_NANOS = 100_000_000;
    /** Reading the clock costs as much as noting an event does, and this many take a microsecond or two. */
    private static final int EVENTS_PER_CLOCK_READ = 16;

    private final Platform platform;
    private final FileRun plan;
    private final Listing listing;
    private final BitSet matchedPairs = new BitSet();
    private final OrderSpool spool;
    private final @Nullable ReportFile reports;
    private final ReportFilter filter;
    private final LongPredicate inFile;
    private final ClientGroup group;
    private final List<Client> clients = new ArrayList<>();
    private final InFlight inFlight;
    private final PriorityQueue<InFlight.Entry> retries =
            new PriorityQueue<>(Comparator.<InFlight.Entry>comparingLong(entry -> entry.retryNanos)
                    .thenComparingLong(entry -> entry.request.number));
    private final Summary summary = new Summary();
    private final Latency sendLag = summary.latency("send_lag");
    private final GapMeter gaps;
    private final @Nullable Progress progress;
    private final CompletableFuture<Summary> result = new CompletableFuture<>();

    /** By pair, the sequence number of the last. */
    private final Map<Integer, Long> phasesWritten = new HashMap<>();

    private final OrderRow row = new OrderRow();
    private final Request timed = new Request();
    private final FileTimers timers = new FileTimers();
    private boolean hasRow;
    private int readyClients;
    /** Requests that have had their first result and not their last, and their cascades that have yet to end. */
    private int unfinished;

    private FileClock clock;
    private boolean finishing;
    private long lastAdvanceNanos;
    private long choresNanos;
    private long wakeNanos = IDLE;
    private long longestStallNanos;
    private int eventsUntilClockRead;
    private long eventNanos;
    private long eventMicros;
    private String lastRefusal = "";

    Sender(
            Platform platform,
            FileRun plan,
            Listing listing,
            OrderSpool spool,
            LongPredicate inFile,
            @Nullable ReportFile reports,
            boolean showsProgress) {
        this.platform = platform;
        this.plan = plan;
        this.listing = listing;
        this.spool = spool;
        this.inFile = inFile;
        this.reports = reports;
        inFlight = new InFlight(listing.pairs().stream().mapToInt(Pair::quote).toArray());
        filter = new ReportFilter(listing.pairs().size(), inFile, this::write);
        gaps = new GapMeter(listing.pairs().size());
        progress = showsProgress ? new Progress("requests sent", spool.rows()) : null;
        hasRow = spool.next(row);
        lastAdvanceNanos = platform.nanos();
        clock = FileClock.starting(lastAdvanceNanos, row.timeMicros, plan.speed());
        group = new ClientGroup(platform);
        for (int i = 0; i < plan.connections(); i++) {
            Accounts accounts = Accounts.modulo(plan.connections(), i);
            // Several connections cannot keep the file's order anyway.
            ClientOptions options = plan.options().apply(i).accounts(accounts).inOrder(plan.connections() == 1);
            clients.add(group.add(options, new Connection(i)));
        }
    }

    CompletableFuture<Summary> result() {
        return result;
    }

    @Override
    public long step(long nowNanos) {
        long dueNanos = IDLE;
        eventsUntilClockRead = 0;
        if (readyClients == clients.size()) {
            longestStallNanos = Math.max(longestStallNanos, nowNanos - wakeNanos);
            dueNanos = Math.min(retry(nowNanos), sendRows(nowNanos));
            wakeNanos = dueNanos;
            if (!hasRow && inFlight.size() == 0 && unfinished == 0 && !finishing) {
                finish(nowNanos);
            }
        }
        dueNanos = Math.min(dueNanos, group.step(nowNanos));
        while (readyClients < clients.size() && clients.get(readyClients).isReady()) {
            readyClients++;
            clock = FileClock.starting(platform.nanos(), row.timeMicros, plan.speed());
            dueNanos = nowNanos;
        }
        if (nowNanos >= choresNanos) {
            doChores(nowNanos);
        }
        eventsUntilClockRead = 0;
        return Math.min(dueNanos, choresNanos);
    }

    private long sendRows(long nowNanos) {
        for (int count = 0; count < ROWS_PER_STEP; count++) {
            if (!hasRow || inFlight.size() == MAX_IN_FLIGHT) {
                return IDLE;
            }
            long intendedNanos = clock.intendedNanos(row.timeMicros, nowNanos);
            if (intendedNanos > nowNanos) {
                return intendedNanos;
            }
            if (!timers.prepare(row, clientOf(row.request))) {
                return IDLE;
            }
            Reason rejection = row.rejection != null ? row.rejection : inFlight.sharedRejection(row.request);
            if (rejection != null) {
                summary.rejected();
                inFlight.onRejectedUnsent(row.request, rejection);
                writeUnsent(row.request, rejection, nowNanos);
            } else if (!offerRow(intendedNanos, nowNanos)) {
                return IDLE;
            }
            sendLag.record(nowNanos - intendedNanos);
            summary.sent++;
            hasRow = spool.next(row);
        }
        return nowNanos;
    }

    /** A quote waits for the answer to its protect. It shares a refusal, so that the other rows can go on. */
    private boolean offerRow(long intendedNanos, long nowNanos) {
        Request request = row.request;
        if (!request.isPlain()) {
            long intendedWallMicros = platform.wallMicros() - (platform.nanos() - intendedNanos) / 1000;
            request = timed.copyFrom(request).with(clock.onWallClock(row, intendedWallMicros));
        }
        int tag = inFlight.nextTag();
        InFlight.Entry protect = inFlight.awaitedProtect(request);
        Reason refusal = protect == null ? null : protect.lastRefusal;
        if (refusal == null && (protect != null || !clientOf(request).offer(request, tag))) {
            return false;
        }
        inFlight.add(request, intendedNanos);
        if (refusal != null) {
            writeUnsent(request, refusal, nowNanos);
            onRefused(inFlight.get(tag), refusal, nowNanos);
        }
        if (takesPairSeq(request)) {
            gaps.sent(request.pair, intendedNanos);
            filter.sent(request.pair);
        }
        return true;
    }

    private static boolean takesPairSeq(Request request) {
        return request.action != Action.MASS_CANCEL;
    }

    private void writeUnsent(Request request, Reason reason, long nowNanos) {
        if (reports != null) {
            eventMicros = Math.max(eventMicros, clock.micros(nowNanos));
            reports.writeDenial(eventMicros, request, reason, row.unknownPair);
        }
    }

    private long retry(long nowNanos) {
        for (int count = 0; count < ROWS_PER_STEP; count++) {
            InFlight.Entry entry = retries.peek();
            if (entry == null || entry.retryNanos > nowNanos) {
                return entry == null ? IDLE : entry.retryNanos;
            }
            Reason rejection = inFlight.sharedRejection(entry.request);
            if (inFlight.isSuperseded(entry)) {
                drop(entry, nowNanos);
            } else if (rejection != null) {
                summary.rejected();
                writeUnsent(entry.request, rejection, nowNanos);
                drop(entry, nowNanos);
            } else if (inFlight.awaitedProtect(entry.request) != null) {
                retries.remove().retryNanos = nowNanos + FIRST_RETRY_NANOS;
                retries.add(entry);
                continue;
            } else if (!clientOf(entry.request).offer(entry.request, entry.tag)) {
                return IDLE;
            }
            retries.remove();
        }
        return nowNanos;
    }

    private Client clientOf(Request request) {
        return clients.get((int) (request.account % clients.size()));
    }

    private void onReport(Report report) {
        if (--eventsUntilClockRead < 0) {
            eventsUntilClockRead = EVENTS_PER_CLOCK_READ - 1;
            eventNanos = platform.nanos();
            eventMicros = clock.micros(eventNanos);
        }
        filter.onReport(report);
        if (report.event == Event.PULLED) {
            inFlight.onTripped(report.account, report.pair, report.removal == Removal.VALUE_LIMIT);
        }
        if (report.event == Event.FILL
                && report.request != null
                && report.request.isTriggered()
                && inFile.test(report.account)) {
            summary.trades++;
        }
        if (!report.own) {
            return;
        }
        if (report.event == Event.FILL && !report.maker) {
            summary.trades++;
        }
        if (report.pairSeq == 0 && report.event != Event.DONE) {
            onAnswer(report, inFlight.get(report.tag), eventNanos);
        } else if (report.pairSeq == 0 || (report.firstResult && report.removal == null)) {
            // A mass cancel is in flight until its own done, which comes after its orders'.
            onFirstResult(inFlight.get(report.tag), eventNanos);
        }
        if (report.pairSeq != 0 && report.removal == null) {
            unfinished += (report.firstResult ? 1 : 0) - (report.lastResult ? 1 : 0);
        }
    }

    private void onAnswer(Report report, InFlight.Entry entry, long nowNanos) {
        if (entry.accepted) {
            summary.violations++;
            return;
        }
        switch (report.event) {
            case ACCEPTED -> {
                inFlight.onAccepted(entry);
                summary.accepted(entry.request.action == Action.CANCEL, nowNanos - entry.intendedNanos);
                lastAdvanceNanos = nowNanos;
            }
            case REFUSED -> onRefused(entry, Objects.requireNonNull(report.reason), nowNanos);
            case REJECTED -> {
                summary.rejected();
                // A repeat has its first copy's answer.
                Reason reason = report.fate != null ? report.fate.reason() : report.reason;
                if (reason != null) {
                    inFlight.onRejected(entry, reason);
                }
                drop(entry, nowNanos);
            }
            default -> {
                summary.violations++;
                drop(entry, nowNanos);
            }
        }
    }

    private void onRefused(InFlight.Entry entry, Reason reason, long nowNanos) {
        summary.refused++;
        lastRefusal = Words.of(reason);
        entry.lastRefusal = reason;
        entry.retryNanos = nowNanos + (FIRST_RETRY_NANOS << Math.min(entry.refusals++, MAX_RETRY_DOUBLINGS));
        retries.add(entry);
    }

    private void onFirstResult(InFlight.Entry entry, long nowNanos) {
        if (!entry.accepted) {
            summary.violations++;
        }
        summary.result(entry.request.action == Action.CANCEL, nowNanos - entry.intendedNanos);
        if (takesPairSeq(entry.request)) {
            gaps.result(entry.request.pair, nowNanos);
            matchedPairs.set(entry.request.pair);
        }
        inFlight.remove(entry);
        lastAdvanceNanos = nowNanos;
    }

    private void drop(InFlight.Entry entry, long nowNanos) {
        if (takesPairSeq(entry.request)) {
            gaps.dropped(entry.request.pair, nowNanos);
            filter.dropped(entry.request.pair);
        }
        inFlight.remove(entry);
        lastAdvanceNanos = nowNanos;
    }

    private final class Connection implements ReportListener {
        private final int index;

        Connection(int index) {
            this.index = index;
        }

        @Override
        public void onReport(Report report) {
            Sender.this.onReport(report);
        }

        @Override
        public void onCascade(CascadeMark mark) {
            if (filter.onCascade(mark)) {
                unfinished += mark.isEnd() ? -1 : 1;
            }
        }

        /** Every connection hears each change of phase, and the first to hear it writes it. */
        @Override
        public void onNotice(Notice notice) {
            if (reports != null
                    && notice instanceof Notice.PhaseChanged(long _, PhaseChange change)
                    && change.pairSeq() > phasesWritten.getOrDefault(change.pair(), 0L)) {
                phasesWritten.put(change.pair(), change.pairSeq());
                reports.relist(clients.get(index).markets().listing());
                eventNanos = platform.nanos();
                eventMicros = clock.micros(eventNanos);
                reports.write(eventMicros, change);
            }
        }
    }

    private void write(Report report) {
        if (reports != null) {
            reports.relist(clients.get((int) (report.account % clients.size()))
                    .markets()
                    .listing());
            reports.write(eventMicros, report);
        }
    }

    /** A request's events on its own connection have all come, but its makers' may be behind on another. */
    private void finish(long nowNanos) {
        finishing = true;
        summary.elapsedNanos = nowNanos - clock.startNanos();
        summary.longestGapNanos = gaps.longestNanos(nowNanos);
        summary.figure("generator_stall_ms", Math.round(longestStallNanos / 1e5) / 10.0);
        List<Client> behind = clients.size() == 1 || reports == null ? List.of() : clients;
        List<Long> stamps = reachedStamps();
        var _ = CompletableFuture.allOf(
                        behind.stream().map(client -> client.syncTo(stamps)).toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    clients.forEach(Client::endSession);
                    if (failure == null) {
                        result.complete(summary);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
    }

    /** Only of the shards that have had the file's requests, since any other may be down. */
    private List<Long> reachedStamps() {
        long[] stamps = new long[listing.shards()];
        for (Client client : clients) {
            ReportCursor cursor = client.cursor();
            matchedPairs.stream()
                    .map(pair -> listing.pairs().get(pair).shard())
                    .forEach(shard -> stamps[shard] = Math.max(stamps[shard], cursor.stamp(shard)));
        }
        return Arrays.stream(stamps).boxed().toList();
    }

    private void doChores(long nowNanos) {
        choresNanos = nowNanos + CHORES_NANOS;
        if (result.isDone()) {
            return;
        }
        if (reports != null) {
            reports.flush();
        }
        if (progress != null) {
            progress.update(summary.sent);
        }
        if (readyClients == clients.size() && inFlight.size() == 0 && unfinished == 0 && !finishing) {
            lastAdvanceNanos = nowNanos;
        }
        if (nowNanos - lastAdvanceNanos > plan.patience().toNanos()) {
            throw new CommandException("gave up after %d s without an answer; %d requests are open and %d unsent (%s)"
                    .formatted(
                            plan.patience().toSeconds(),
                            inFlight.size(),
                            spool.rows() - summary.sent,
                            retries.isEmpty() ? clients.getFirst().describe() : "refused as " + lastRefusal));
        }
    }
}
