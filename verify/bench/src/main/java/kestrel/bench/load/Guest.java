package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.client.TransferBatch;
import kestrel.observer.ClientRecorder;
import kestrel.platform.Agent;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.client.Notice;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.Operation;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/**
 * An extra client, with a key and a thread of its own, through which a scenario sends scripted requests and operators'
 * actions beside the generated traffic.
 */
public final class Guest implements AutoCloseable {
    private static final int REQUESTS_PER_STEP = 4096;
    private static final long PACE_NANOS = 1_000_000;

    /** Some requests, and how they ended. */
    private static final class Errand {
        final long count;
        final double nanosEach;
        final LongFunction<Request> requests;
        final Map<String, Long> endings = new TreeMap<>();
        final CompletableFuture<Map<String, Long>> done = new CompletableFuture<>();
        final long startNanos = System.nanoTime();
        long tag;
        long sent;
        long ended;

        Errand(long count, long perSecond, LongFunction<Request> requests) {
            this.count = count;
            this.requests = requests;
            nanosEach = perSecond == 0 ? 0 : 1e9 / perSecond;
        }
    }

    private final class Listener implements ReportListener {
        @Override
        public void onReport(Report report) {
            Guest.this.onReport(report);
        }

        @Override
        public void onNotice(Notice notice) {
            origin.renumber(notice, recorder::heard);
        }
    }

    private final ClientRecorder recorder;
    private final Origin origin;
    private final LoopThread thread;
    private final Client client;
    private final ArrayDeque<Errand> unsent = new ArrayDeque<>();
    private final Map<Long, Errand> open = new HashMap<>();
    private long lastTag;
    private long lastId;
    private volatile long removed;
    private volatile long reports;
    private volatile long fills;

    public Guest(ClientOptions options, ClientRecorder recorder, Origin origin) {
        this.recorder = recorder;
        this.origin = origin;
        CompletableFuture<Client> made = new CompletableFuture<>();
        thread = LoopThread.start("guest", EventLoop.Options.defaults(), loop -> {
            made.complete(new Client(loop, options, new Listener()));
            return nowNanos -> step(made.join(), nowNanos);
        });
        client = made.join();
        thread.await(call(Client::whenReady));
    }

    /**
     * Sends each request once, and gives it its id. Completes when each has had its last event, with how many ended in
     * each way: resting, an outcome or a reason.
     *
     * @param perSecond zero for as fast as they are taken
     */
    public CompletableFuture<Map<String, Long>> send(long count, long perSecond, LongFunction<Request> requests) {
        Errand errand = new Errand(count, perSecond, requests);
        thread.post(() -> {
            errand.tag = ++lastTag;
            open.put(errand.tag, errand);
            unsent.add(errand);
        });
        return errand.done;
    }

    public <T> CompletableFuture<T> call(Function<Client, CompletableFuture<T>> call) {
        return thread.call(() -> call.apply(client));
    }

    public CompletableFuture<?> readBalances(long account) {
        return call(_ -> recorder.read(client, account));
    }

    public CompletableFuture<?> deposit(List<Row> rows) {
        return call(_ -> {
            long token = recorder.transferring();
            return client.transfer(new TransferBatch("guest-" + UUID.randomUUID(), rows), _ -> {})
                    .thenAccept(result -> recorder.transferred(token, rows, result));
        });
    }

    public CompletableFuture<?> operate(Operation operation) {
        return call(_ -> {
            recorder.operating(operation);
            return client.operate(operation);
        });
    }

    public long reports() {
        return reports;
    }

    public long fills() {
        return fills;
    }

    /** How many of its orders the venue has taken off the books. */
    public long removed() {
        return removed;
    }

    @Override
    public void close() {
        thread.close();
    }

    private long step(Client own, long nowNanos) {
        long dueNanos = Agent.IDLE;
        for (int left = REQUESTS_PER_STEP; !unsent.isEmpty(); left--) {
            Errand errand = unsent.element();
            if (errand.sent == errand.count) {
                unsent.remove();
            } else if (left == 0) {
                dueNanos = nowNanos;
                break;
            } else if (System.nanoTime() - errand.startNanos < errand.sent * errand.nanosEach || !offer(own, errand)) {
                dueNanos = nowNanos + PACE_NANOS;
                break;
            }
        }
        ClientException failure = own.failure();
        if (failure != null) {
            open.values().forEach(errand -> errand.done.completeExceptionally(failure));
        }
        return Math.min(dueNanos, own.step(nowNanos));
    }

    private boolean offer(Client own, Errand errand) {
        Request request = errand.requests.apply(errand.sent);
        request.clientOrderId = lastId + 1;
        if (!own.offer(request, errand.tag)) {
            return false;
        }
        recorder.sent(request);
        lastId++;
        errand.sent++;
        return true;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
    private void onReport(Report report) {
        origin.renumber(report);
        recorder.heard(report);
        reports++;
        fills += report.event == Event.FILL ? 1 : 0;
        removed += report.removal == null ? 0 : 1;
        boolean withoutResults = report.pairSeq == 0 && report.event != Event.ACCEPTED;
        Errand errand = report.own && (report.lastResult || withoutResults) ? open.get(report.tag) : null;
        if (errand != null) {
            Enum<?> ending =
                    report.outcome != null ? report.outcome : report.reason != null ? report.reason : report.event;
            errand.endings.merge(Words.of(ending), 1L, Long::sum);
            if (++errand.ended == errand.count) {
                open.remove(errand.tag);
                errand.done.complete(errand.endings);
            }
        }
    }
}
