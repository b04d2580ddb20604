package kestrel.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import kestrel.bench.Summary;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.Workload;
import kestrel.checker.History;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.Report;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.observer.ClientRecorder;
import kestrel.protocol.funds.OpenOrder;
import kestrel.runtime.EventLoop;
import kestrel.runtime.HostTuner;
import kestrel.runtime.LoopThread;
import kestrel.runtime.OpenFiles;

/** The sending threads, as seen from the thread that directs a run. Every method throws if a sender has failed. */
public final class Load implements Generators {
    /** Longer than any recovery should take. */
    public static final Duration PATIENCE = Duration.ofSeconds(90);
    /** Above every id that traffic uses. */
    private static final long FIRST_CHORE_ID = 1L << 62;

    /** A sender that waited for a core would count as the cluster's latency. */
    private static final HostTuner TUNER = HostTuner.start(Duration.ofSeconds(1), null, true);

    private static final int SPARE_FILES = 200;

    private record Lane(LoopThread thread, Sender sender) {}

    private final LoadPlan plan;
    private final ApiEndpoints endpoints;
    private final int firstThread;
    private final List<Lane> lanes = new ArrayList<>();
    private long nextChoreId = FIRST_CHORE_ID;

    /** Starts some of the plan's threads. {@code options} makes a client's options for a key, with the gateways rotated by the number that it is given. */
    public Load(
            LoadPlan plan,
            int firstThread,
            int threads,
            BiFunction<Credential, Integer, ClientOptions> options,
            ApiEndpoints endpoints,
            Origin origin) {
        // Quotes' ids must lie above those of any earlier run.
        long firstId = plan.traffic().workload() == Workload.QUOTES
                ? System.currentTimeMillis() * 10_000
                : endpoints.firstId();
        nextChoreId += firstId;
        requireFiles((long) plan.connections() * threads / plan.threads());
        this.plan = plan;
        this.endpoints = endpoints;
        this.firstThread = firstThread;
        int pairs = plan.population().listing().pairs().size();
        for (int i = firstThread; i < firstThread + threads; i++) {
            Connections.Plan connections = plan.connectionsOf(i, options);
            Traffic traffic = new Traffic(plan.population(), plan.accountsOf(i), plan.traffic());
            traffic.skipIds(firstId);
            CompletableFuture<Sender> sender = new CompletableFuture<>();
            LoopThread thread =
                    LoopThread.start("sender-" + i, EventLoop.Options.defaults().withSpin(plan.spin()), loop -> {
                        TUNER.favour(loop, false);
                        sender.complete(
                                new Sender(loop, connections, endpoints, traffic, origin, pairs, plan.pauseNanos()));
                        return sender.join();
                    });
            lanes.add(new Lane(thread, sender.join()));
        }
    }

    @Override
    public void awaitConnections() {
        require(awaitAll(sender -> sender.connections.whenReady()), "the clients could not connect");
    }

    @Override
    public <T> T call(Function<Client, CompletableFuture<T>> call) {
        Lane lane = lanes.getFirst();
        return lane.thread.await(lane.thread.call(() -> call.apply(lane.sender.connections.elsewhere(1))));
    }

    @Override
    public void recordInto(Supplier<History> histories) {
        forEach(sender -> sender.recordInto(new ClientRecorder(histories.get())));
    }

    /** These threads record straight into the checker, so nothing is on its way. */
    @Override
    public void endRecord() {}

    @Override
    public void cancel(List<OpenOrder> orders) {
        startCancelling(orders);
        require(drain(), "cancels got no result");
    }

    public void startCancelling(List<OpenOrder> orders) {
        for (int i = 0; i < lanes.size(); i++) {
            int index = i;
            Set<List<Long>> ladders = new HashSet<>();
            Iterator<OpenOrder> own = orders.stream()
                    .filter(order -> plan.threadOf(order.account()) == firstThread + index)
                    .filter(order -> !order.level() || ladders.add(List.of(order.account(), (long) order.pair())))
                    .iterator();
            long[] id = {nextChoreId};
            Lane lane = lanes.get(i);
            lane.thread.post(() -> lane.sender.run(request -> {
                boolean more = own.hasNext();
                if (more) {
                    OpenOrder order = own.next();
                    // A pull would need an id above its quote's, and leave that in a later run's way.
                    var _ = order.level()
                            ? request.massCancel(order.account(), id[0]++, order.pair())
                            : request.cancel(order.account(), id[0]++, order.pair(), order.clientOrderId());
                }
                return more;
            }));
        }
        nextChoreId += orders.size();
    }

    @Override
    public void placeDeepOrders() {
        forEach(sender -> sender.run(sender.traffic::nextDeepOrder));
        require(drain(), "the deep book's orders got no result");
    }

    @Override
    public void start(long startNanos, long measureFromNanos, boolean readAfterFills) {
        forEach(sender -> {
            sender.meter.measureFrom(measureFromNanos);
            sender.start(startNanos, readAfterFills);
        });
    }

    /** From then on, messages come at this multiple of the plan's rate. */
    public void changePace(long nanos, double pace) {
        forEach(sender -> sender.timetable().changePace(nanos, pace));
    }

    /** From now on, messages come at the plan's rate, as if none were overdue. */
    public void forgiveBacklog() {
        forEach(Sender::forgiveBacklog);
    }

    /** Has the senders note what these accounts' requests go through from now on. The supplier fetches that. */
    public Supplier<WaitStatistics> follow(LongPredicate accounts) {
        return follow(accounts, _ -> true);
    }

    public Supplier<WaitStatistics> followPairs(IntPredicate pairs) {
        return follow(_ -> true, pairs);
    }

    private Supplier<WaitStatistics> follow(LongPredicate accounts, IntPredicate pairs) {
        List<WaitStatistics> parts = new ArrayList<>();
        forEach(sender -> {
            parts.add(new WaitStatistics(accounts, pairs));
            sender.follow(parts.getLast());
        });
        return () -> {
            WaitStatistics all = new WaitStatistics(accounts, pairs);
            Iterator<WaitStatistics> each = parts.iterator();
            forEach(_ -> all.add(each.next()));
            return all;
        };
    }

    /** Has the senders keep every report from now on, as it came. The supplier fetches them. */
    public Supplier<List<Report>> keepReports() {
        List<List<Report>> parts = new ArrayList<>();
        forEach(sender -> {
            parts.add(new ArrayList<>());
            sender.keepReportsIn(parts.getLast());
        });
        return () -> {
            List<Report> all = new ArrayList<>();
            Iterator<List<Report>> each = parts.iterator();
            forEach(_ -> all.addAll(each.next()));
            return all;
        };
    }

    @Override
    public Supplier<List<SampledRequests.Journey>> recordJourneys() {
        List<SampledRequests> samples =
                Stream.generate(SampledRequests::new).limit(lanes.size()).toList();
        Iterator<SampledRequests> unused = samples.iterator();
        forEach(sender -> sender.recordJourneysInto(unused.next()));
        return () -> {
            List<SampledRequests.Journey> all = new ArrayList<>();
            Iterator<SampledRequests> each = samples.iterator();
            forEach(_ -> all.addAll(each.next().all()));
            return all;
        };
    }

    @Override
    public void rampUp(Duration warmUp) {
        forEach(sender -> sender.timetable().rampUp(warmUp.toNanos()));
    }

    /** Whether no more than this much of the traffic is unsent or without a result, and nothing waits to be sent again. */
    public boolean isWithin(Duration time) {
        return sum(sender -> sender.isBehindBy(time) ? 1 : 0) == 0
                && inFlight() <= Math.ceilDiv(plan.traffic().rate() * time.toMillis(), 1000);
    }

    /** Results of requests sent from now on are also reported as {@code result_NAME_us}. */
    public void beginPhase(String name) {
        forEach(sender -> sender.meter.beginPhase(name));
    }

    @Override
    public void stopAt(long nanos) {
        forEach(sender -> sender.stopAt(nanos));
    }

    @Override
    public boolean finishSchedule(Duration grace) {
        awaitAll(Sender::whenIdle, grace);
        return sum(sender -> sender.abandonSchedule() ? 1 : 0) == 0;
    }

    @Override
    public boolean drain() {
        long before = -1;
        for (long results = results(); results > before; results = results()) {
            before = results;
            if (awaitAll(Sender::whenIdle)) {
                return awaitAll(sender -> sender.connections.sync());
            }
        }
        return false;
    }

    @Override
    public long results() {
        return sum(Sender::results);
    }

    @Override
    public long refusals() {
        return sum(sender -> sender.meter.refusals());
    }

    @Override
    public long takeRecentGapNanos() {
        return lanes.stream()
                .mapToLong(lane -> lane.thread().call(lane.sender().meter::takeRecentGapNanos))
                .max()
                .orElse(0);
    }

    @Override
    public long inFlight() {
        return sum(Sender::inFlight);
    }

    @Override
    public Summary summary() {
        Summary summary = new Summary();
        forEach(sender -> summary.add(sender.finish()));
        summary.figure("withdrawn", sum(sender -> sender.meter.withdrawn()));
        summary.figure("reconnects", sum(sender -> sender.connections.reconnects()));
        long outageNanos = lanes.stream()
                .mapToLong(lane -> lane.thread.call(lane.sender.connections::longestOutageNanos))
                .max()
                .orElseThrow();
        summary.figure("longest_outage_ms", Math.round(outageNanos / 1e5) / 10.0);
        summary.figure("failed_reads", sum(Sender::failedReads));
        long stallNanos = lanes.stream()
                .mapToLong(lane -> lane.thread.call(lane.sender.meter::longestStallNanos))
                .max()
                .orElseThrow();
        summary.figure("generator_stall_ms", Math.round(stallNanos / 1e5) / 10.0);
        return summary;
    }

    @Override
    public void disconnect() {
        forEach(sender -> sender.connections.endSessions());
    }

    @Override
    public void forEachTradedFixOrder(LongConsumer action) {
        endpoints.forEachTradedFixOrder(action);
    }

    @Override
    public void close() {
        lanes.forEach(lane -> lane.thread.close());
    }

    private static void requireFiles(long connections) {
        if (connections + SPARE_FILES > OpenFiles.limit()) {
            throw new CommandException(
                    "this process may open %d files, too few for %d connections; raise ulimit -n, or send from more --generators"
                            .formatted(OpenFiles.limit(), connections));
        }
    }

    private void require(boolean done, String problem) {
        if (!done) {
            Lane lane = lanes.getFirst();
            throw new CommandException("%s within %d s: %s"
                    .formatted(problem, PATIENCE.toSeconds(), lane.thread.call(lane.sender.connections::describe)));
        }
    }

    private boolean awaitAll(Function<Sender, CompletableFuture<Void>> start) {
        return awaitAll(start, PATIENCE);
    }

    private boolean awaitAll(Function<Sender, CompletableFuture<Void>> start, Duration limit) {
        List<CompletableFuture<Boolean>> waits = lanes.stream()
                .map(lane -> lane.thread
                        .call(() -> start.apply(lane.sender))
                        .thenApply(_ -> true)
                        .completeOnTimeout(false, limit.toNanos(), TimeUnit.NANOSECONDS))
                .toList();
        boolean done = true;
        for (int i = 0; i < lanes.size(); i++) {
            done &= lanes.get(i).thread.await(waits.get(i));
        }
        return done;
    }

    private void forEach(Consumer<Sender> action) {
        sum(sender -> {
            action.accept(sender);
            return 0;
        });
    }

    private long sum(ToLongFunction<Sender> count) {
        long sum = 0;
        for (Lane lane : lanes) {
            sum += lane.thread.call(() -> count.applyAsLong(lane.sender));
        }
        return sum;
    }
}
