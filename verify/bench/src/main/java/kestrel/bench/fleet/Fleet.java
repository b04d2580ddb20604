package kestrel.bench.fleet;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiKind;
import kestrel.bench.load.Generators;
import kestrel.bench.load.Load;
import kestrel.bench.load.LoadPlan;
import kestrel.bench.load.Origin;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.checker.Checker;
import kestrel.checker.History;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.OpenOrder;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/** Directs generators and checkers on other machines. Their figures merge into one summary, and their findings into one verdict. */
public final class Fleet implements Generators {
    static final Duration GATHERING = Duration.ofMinutes(3);
    static final Duration SILENCE = Duration.ofSeconds(30);

    /**
     * Where to wait for generators and checkers, and for how many.
     *
     * @param checkers zero to check on this machine
     * @param checkerThreads on each machine that checks, or zero to go by its cores
     */
    public record Plan(Address address, int generators, int checkers, int checkerThreads) {}

    private final LoadPlan plan;
    private final Origin origin;
    private final List<Member> members;
    private final List<Member> generators;
    private final FleetCheck check;
    private final int threadsEach;
    private final CompletableFuture<Client> client = new CompletableFuture<>();
    private final LoopThread loop;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("fleet").daemon().factory());

    /** Returns once all have joined. */
    public Fleet(Plan fleet, LoadPlan plan, ApiKind api, Target target, Origin origin) {
        this.plan = plan;
        this.origin = origin;
        threadsEach = plan.threads() / fleet.generators();
        String secret = target.folder().spec().secret().get().newest();
        members = gather(fleet, secret);
        generators = withJob(members, Member.Job.GENERATOR);
        try {
            members.forEach(Member::start);
            check = new FleetCheck(
                    fleet, generators, withJob(members, Member.Job.CHECKER), plan.threads(), target.listing(), secret);
        } catch (RuntimeException e) {
            members.forEach(Member::close);
            throw e;
        }
        ClientOptions options = target.clientOptions().apply(0).accounts(Accounts.none());
        loop = LoopThread.start("director", EventLoop.Options.defaults(), platform -> {
            client.complete(new Client(platform, options, _ -> {}));
            return client.join();
        });
        try {
            prepare(api);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** The check takes in the funding only once every generator's record has begun, and funding may precede the connections. */
    private void prepare(ApiKind api) {
        askEach(Command.PREPARE, (index, out) -> {
            plan.write(out);
            out.varint((long) index * threadsEach).varint(threadsEach).code(api);
            check.plan.write(out);
        });
        call(own -> own.whenReady().thenApply(_ -> true).orTimeout(Load.PATIENCE.toSeconds(), TimeUnit.SECONDS));
    }

    /** The check that the generators record into. */
    public Checker checker() {
        return check.checker;
    }

    /** How far the check is behind the traffic. */
    public long checkLagNanos() {
        return check.lagNanos();
    }

    @Override
    public void awaitConnections() {
        ask(Command.CONNECT);
    }

    @Override
    public <T> T call(Function<Client, CompletableFuture<T>> call) {
        return loop.await(loop.call(() -> call.apply(client.join())));
    }

    @Override
    public void recordInto(Supplier<History> ownHistories) {
        ask(Command.TELL_ORIGIN).forEach(origin::include);
        askEach(Command.RECORD, (_, out) -> origin.write(out));
    }

    @Override
    public void endRecord() {
        ask(Command.END_RECORD);
    }

    @Override
    public void cancel(List<OpenOrder> orders) {
        askEach(
                Command.CANCEL,
                (index, out) -> out.list(
                        orders.stream()
                                .filter(order -> plan.threadOf(order.account()) / threadsEach == index)
                                .toList(),
                        (order, to) -> to.varint(order.account())
                                .varint(order.clientOrderId())
                                .varint(order.pair())));
    }

    @Override
    public void placeDeepOrders() {
        ask(Command.PLACE_DEEP_ORDERS);
    }

    @Override
    public void start(long startNanos, long measureFromNanos, boolean readAfterFills) {
        askEach(
                Command.START,
                (_, out) -> out.i64(startNanos).i64(measureFromNanos).flag(readAfterFills));
    }

    @Override
    public void rampUp(Duration warmUp) {
        askEach(Command.RAMP_UP, (_, out) -> out.i64(warmUp.toNanos()));
    }

    @Override
    public Supplier<List<Journey>> recordJourneys() {
        ask(Command.RECORD_JOURNEYS);
        return () -> ask(Command.TELL_JOURNEYS).stream()
                .flatMap(answer -> answer.list(Journey::read).stream())
                .toList();
    }

    @Override
    public void stopAt(long nanos) {
        askEach(Command.STOP_AT, (_, out) -> out.i64(nanos));
    }

    @Override
    public boolean finishSchedule(Duration grace) {
        return askEach(Command.FINISH_SCHEDULE, (_, out) -> out.i64(grace.toNanos())).stream()
                .allMatch(Decoder::flag);
    }

    @Override
    public boolean drain() {
        boolean drained = ask(Command.DRAIN).stream().allMatch(Decoder::flag);
        // One generator's last orders can fill another's, which may have finished waiting by then.
        return drained && ask(Command.DRAIN).stream().allMatch(Decoder::flag);
    }

    @Override
    public long results() {
        return numbers(Command.RESULTS).sum();
    }

    @Override
    public long refusals() {
        return numbers(Command.REFUSALS).sum();
    }

    @Override
    public long takeRecentGapNanos() {
        return numbers(Command.RECENT_GAP).max().orElseThrow();
    }

    @Override
    public long inFlight() {
        return numbers(Command.IN_FLIGHT).sum();
    }

    @Override
    public Summary summary() {
        Summary summary = new Summary();
        ask(Command.SUMMARY).forEach(summary::add);
        summary.figure("generators", (long) generators.size());
        return summary;
    }

    @Override
    public void disconnect() {
        ask(Command.DISCONNECT);
        call(own -> {
            own.endSession();
            return CompletableFuture.completedFuture(true);
        });
    }

    @Override
    public void forEachTradedFixOrder(LongConsumer action) {
        for (Decoder orders : ask(Command.TELL_TRADED)) {
            while (orders.flag()) {
                action.accept(orders.varint());
            }
        }
    }

    @Override
    public void close() {
        try (loop) {
            members.forEach(Member::dismiss);
        } finally {
            members.forEach(Member::close);
            check.close();
            threads.shutdown();
        }
    }

    private static List<Member> withJob(List<Member> members, Member.Job job) {
        return members.stream().filter(member -> member.job == job).toList();
    }

    /** Each member makes two lines under one name: first for commands, then for its clock. */
    private static List<Member> gather(Plan fleet, String secret) {
        String wanted = fleet.generators() + " generators"
                + (fleet.checkers() == 0 ? "" : " and " + fleet.checkers() + " checkers");
        Progress.say("waiting for " + wanted + " at " + fleet.address());
        int count = fleet.generators() + fleet.checkers();
        List<Member> members = new ArrayList<>();
        Map<String, Line> halfJoined = new HashMap<>();
        long deadline = System.nanoTime() + GATHERING.toNanos();
        try (ServerSocket server = new ServerSocket()) {
            server.bind(
                    new InetSocketAddress(
                            fleet.address().host(), fleet.address().port()),
                    2 * count);
            while (members.size() < count) {
                server.setSoTimeout((int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadline - System.nanoTime())));
                admit(server.accept(), secret, halfJoined, members);
                if (withJob(members, Member.Job.GENERATOR).size() > fleet.generators()
                        || withJob(members, Member.Job.CHECKER).size() > fleet.checkers()) {
                    throw new IOException("one " + members.getLast().job + " too many");
                }
            }
            return members;
        } catch (IOException e) {
            members.forEach(Member::close);
            throw new CommandException(
                    "waited for %s at %s; generators that joined: %d, checkers: %d (%s)"
                            .formatted(
                                    wanted,
                                    fleet.address(),
                                    withJob(members, Member.Job.GENERATOR).size(),
                                    withJob(members, Member.Job.CHECKER).size(),
                                    e.getMessage()),
                    e);
        } finally {
            halfJoined.values().forEach(Line::close);
        }
    }

    private static void admit(Socket socket, String secret, Map<String, Line> halfJoined, List<Member> members) {
        try {
            Line line = Line.greet(socket, secret, true);
            Decoder introduction = line.receiveShort();
            String name = introduction.text();
            Line control = halfJoined.remove(name);
            line.patience(control == null ? Duration.ZERO : SILENCE);
            if (control == null) {
                halfJoined.put(name, line);
            } else {
                members.add(new Member(introduction.code(Member.Job.values()), control, line));
            }
        } catch (IOException e) {
            Progress.say("turned away " + socket.getInetAddress().getHostAddress() + ": " + e.getMessage());
        }
    }

    private LongStream numbers(Command command) {
        return ask(command).stream().mapToLong(Decoder::i64);
    }

    private List<Decoder> ask(Command command) {
        return askEach(command, (_, _) -> {});
    }

    private List<Decoder> askEach(Command command, BiConsumer<Integer, Encoder> question) {
        // A lost checker also fails the generators, but it is the cause to name.
        withJob(members, Member.Job.CHECKER).forEach(Member::throwIfLost);
        List<CompletableFuture<Decoder>> answers = IntStream.range(0, generators.size())
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> generators.get(index).ask(command, out -> question.accept(index, out)), threads))
                .toList();
        return answers.stream().map(loop::await).toList();
    }
}
