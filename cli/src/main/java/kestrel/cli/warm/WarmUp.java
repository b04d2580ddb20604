package kestrel.cli.warm;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.JvmOptions;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.node.Node;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.runtime.EventLoop;
import kestrel.runtime.Wait;

/**
 * When processes warm up. They serve from the start in any case, and a failed warm-up costs only speed.
 *
 * <p>At a planned start, all of a host's processes warm up together, and count as live only after that. At any other start,
 * real traffic warms what a process runs, but not what a follower will need when it takes the lead. So a follower
 * warms up by itself, once it is live. It also does so if a planned warm-up was cut short, as on a small machine.
 * A gateway in a rolling restart has no traffic either, until it gets all of the next one's clients at once.
 */
public final class WarmUp {
    /** On fewer, {@code up} would spend its whole limit. */
    private static final int LEAST_CORES_TO_WAIT = 4;

    private static final long RATE = 100_000;
    private static final Duration LIMIT = Duration.ofSeconds(9);
    /** Low, since the host has real work too. */
    private static final long RATE_BESIDE_TRAFFIC = 30_000;

    private static final Duration FOLLOWERS_LIMIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofSeconds(1);

    private WarmUp() {}

    /** As {@link Cluster#up}, with the warm-up of a planned start. */
    public static void up(Cluster cluster, Duration timeout) {
        ClusterFolder folder = cluster.folder();
        List<ProcessSpec> here = ThisMachine.members(folder);
        boolean planned = here.stream()
                .map(ProcessSpec::name)
                .allMatch(name -> CleanStops.isAtRest(folder, name)
                        && cluster.processes().pid(name).isEmpty());
        List<ProcessSpec> chosen = here.stream()
                .filter(member ->
                        member.role() != Role.SPARE && !JvmOptions.isOneOfMany(member.role(), folder.members()))
                .toList();
        if (isWanted() && planned && fitTogether(here.size(), cores()) && !chosen.isEmpty()) {
            together(cluster, chosen, timeout);
        } else {
            cluster.up(timeout);
        }
    }

    /** Starts this host's processes, and waits until some of them are warm, or other programs take their cores. */
    public static void together(Cluster cluster, List<ProcessSpec> processes, Duration timeout) {
        startAndWarm(cluster, processes, false, () -> cluster.up(timeout, ProcessState::isServing));
        cluster.start(processes.stream().map(ProcessSpec::name).toList(), timeout);
    }

    /** As {@link Cluster#start}, for one turn of a rolling restart. */
    public static void restart(Cluster cluster, List<String> names, Duration timeout) {
        boolean hasIdleTime =
                cluster.folder().members().stream().filter(WarmUp::isGateway).count() > 1;
        if (isWanted() && cores() >= LEAST_CORES_TO_WAIT && hasIdleTime) {
            withWarmGateways(cluster, names, timeout);
        } else {
            cluster.start(names, timeout);
        }
    }

    /** Starts these processes, and waits until they are live, and the gateways among them are warm. */
    public static void withWarmGateways(Cluster cluster, List<String> names, Duration timeout) {
        List<ProcessSpec> gateways = names.stream()
                .map(cluster.folder()::member)
                .filter(WarmUp::isGateway)
                .toList();
        if (!gateways.isEmpty()) {
            startAndWarm(cluster, gateways, true, () -> cluster.start(names, timeout, ProcessState::isServing));
        }
        cluster.start(names, timeout);
    }

    private static boolean isGateway(ProcessSpec process) {
        return process.role() == Role.GATEWAY;
    }

    /** @param start starts at least these processes, and returns once they serve */
    private static void startAndWarm(
            Cluster cluster, List<ProcessSpec> processes, boolean besideTraffic, Runnable start) {
        ClusterFolder folder = cluster.folder();
        List<String> hosted = new ArrayList<>();
        for (ProcessSpec process : processes) {
            String role = process.roleName() + "-";
            hosted.add(
                    role + hosted.stream().filter(name -> name.startsWith(role)).count());
        }
        WarmUpCluster throwaway;
        try {
            throwaway = new WarmUpCluster(
                    plan(folder, besideTraffic ? RATE_BESIDE_TRAFFIC : RATE, LIMIT, hosted), besideTraffic);
        } catch (CommandException e) {
            failed(e);
            start.run();
            return;
        }
        try (throwaway) {
            for (int i = 0; i < hosted.size(); i++) {
                throwaway.part(hosted.get(i)).offerTo(folder, processes.get(i).name());
            }
            start.run();
            List<Compilers> compilers = processes.stream()
                    .flatMapToLong(process -> cluster.processes().pid(process.name()).stream())
                    .mapToObj(Compilers::of)
                    .toList();
            Progress progress = new Progress("waiting for", 0);
            long endNanos = System.nanoTime() + LIMIT.toNanos();
            while (!throwaway.await(POLL) && System.nanoTime() - endNanos < 0 && !areStarved(compilers)) {
                progress.update("the processes, which already serve, to warm up");
            }
        }
    }

    /** Warms up a process that has just started, on other threads than its loop's. */
    public static void beside(ClusterFolder folder, String name, EventLoop loop, Node node) {
        Optional<WarmUpRole> offered = WarmUpRole.take(folder, name);
        boolean mayLead = isWanted() && folder.member(name).role() == Role.FUNDS;
        if (offered.isEmpty() && !mayLead) {
            return;
        }
        offered.ifPresent(_ -> node.setWarming(Warming.BEFORE_LIVE));
        inBackground(node, () -> {
            LeadingPractice practice = new LeadingPractice();
            offered.ifPresent(part -> play(part, loop, () -> false, practice));
            if (mayLead) {
                untilFitToLead(folder, name, loop, node, practice);
            }
        });
    }

    /** Lends a client a cluster to send to, unless the host is too small for both. */
    public static void asClient(ClusterFolder real, Consumer<ClusterFolder> rehearsal) {
        if (isWanted() && cores() >= LEAST_CORES_TO_WAIT) {
            try (WarmUpCluster throwaway = new WarmUpCluster(plan(real, 0, WarmUpNode.LONGEST, List.of()), false)) {
                rehearsal.accept(throwaway.folder());
            } catch (RuntimeException e) {
                failed(e);
            }
        }
    }

    /** Each process then has a core for its compiler, and some are left for the traffic. */
    static boolean fitTogether(int processes, int cores) {
        return cores >= LEAST_CORES_TO_WAIT && processes <= cores * 3 / 4;
    }

    /** Most processes of a large layout are idle, but each funds member needs a core beside its own. */
    static boolean fitsFollowers(int members, int processes, int cores) {
        return 2 * members <= cores && processes < 2 * cores;
    }

    public static void failed(Exception cause) {
        Progress.say("the warm-up failed, so the first orders may be slow: " + cause.getMessage());
    }

    private static boolean areStarved(List<Compilers> compilers) {
        long nowNanos = System.nanoTime();
        return compilers.stream()
                        .filter(each -> each.activity(nowNanos) == Compilers.Activity.STARVED)
                        .count()
                > compilers.size() / 2;
    }

    /** Returns once the member has led enough, or has had a whole warm-up by itself. */
    private static void untilFitToLead(
            ClusterFolder folder, String name, EventLoop loop, Node node, LeadingPractice practice) {
        List<ProcessSpec> here = ThisMachine.members(folder);
        int members = (int)
                here.stream().filter(member -> member.role() == Role.FUNDS).count();
        if (!fitsFollowers(members, here.size(), cores())) {
            return;
        }
        while (!practice.isEnough()) {
            ProcessStatus status = WarmUpNode.statusOf(node, loop);
            practice.sample(status);
            node.setWarming(status.leader() ? Warming.NO : Warming.WHILE_LIVE);
            if (status.live() && !status.leader() && asFollower(folder, name, loop, node, practice)) {
                return;
            }
            Wait.until(POLL, () -> false);
        }
    }

    /** Returns false if the member was elected meanwhile. A leader needs all its cores, and real traffic warms it. */
    private static boolean asFollower(
            ClusterFolder folder, String name, EventLoop loop, Node node, LeadingPractice practice) {
        String role = folder.member(name).roleName() + "-0";
        BooleanSupplier leads = () -> WarmUpNode.statusOf(node, loop).leader();
        try (WarmUpCluster throwaway =
                new WarmUpCluster(plan(folder, RATE_BESIDE_TRAFFIC, FOLLOWERS_LIMIT, List.of(role)), true)) {
            play(throwaway.part(role), loop, leads, practice);
        }
        return !leads.getAsBoolean();
    }

    private static void play(
            WarmUpRole part, EventLoop loop, BooleanSupplier isNeededElsewhere, LeadingPractice practice) {
        long startNanos = System.nanoTime();
        WarmUpNode.play(part, isNeededElsewhere, practice::sample);
        practice.changeMember();
        loop.note("warmed up for "
                + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + " ms"
                + (practice.bytes() == 0 ? "" : ", and has led for " + (practice.bytes() >> 10) + " KiB of log"));
    }

    /** Two partitions run all the code that more would. */
    private static WarmUpPlan plan(ClusterFolder real, long rate, Duration limit, List<String> hosted) {
        int partitions = real.members().stream().anyMatch(member -> member.partition() > 0) ? 2 : 1;
        return new WarmUpPlan(real.file().tls(), partitions, rate, limit, hosted);
    }

    private static void inBackground(Node node, Runnable task) {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                failed(e);
            } finally {
                node.setWarming(Warming.NO);
            }
        });
    }

    /**
     * {@code KESTREL_NO_WARM_UP} shortens {@code up}: 3 s against 11 to 13, on a crowded host. It is off since a cold
     * cluster's results took 100 to 140 ms in the first second. Set it for tests that start many clusters
     * (journal/warm-up.md).
     */
    private static boolean isWanted() {
        return System.getenv().getOrDefault("KESTREL_NO_WARM_UP", "").isEmpty();
    }

    private static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }
}
