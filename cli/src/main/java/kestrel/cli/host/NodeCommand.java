package kestrel.cli.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.cli.gateway.GatewayApis;
import kestrel.cli.options.DirOption;
import kestrel.cli.warm.CleanStops;
import kestrel.cli.warm.WarmUp;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.JvmOptions;
import kestrel.cluster.Ports;
import kestrel.cluster.ProcessLock;
import kestrel.cluster.Progress;
import kestrel.cluster.SpareMachine;
import kestrel.cluster.VolatileStorage;
import kestrel.cluster.injection.FaultyMachine;
import kestrel.cluster.legacy.OneStopUpgrade;
import kestrel.metrics.MetricsPort;
import kestrel.metrics.Monitor;
import kestrel.node.Node;
import kestrel.operations.ArchiveMaintenance;
import kestrel.operations.StoredStates;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.runtime.EventLoop;
import kestrel.runtime.HostTuner;
import kestrel.state.ChunkPool;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * Runs one process of a cluster: builds its event loop, node, APIs and metrics port, and runs until it is stopped. On a
 * signal to stop, a funds leader first hands over, and every log is synced. After that every stop is a crash, so the
 * path of recovery is always tested.
 */
@Command(name = "node", description = "Runs one of a cluster's processes in the foreground.")
public final class NodeCommand implements Runnable {
    private static final long LEAVING_MILLIS = 20_000;

    /** Reachable for as long as the JVM lives, since a worker may still be writing after the loop has failed. */
    private static final List<ProcessLock> HELD = new ArrayList<>();

    @Mixin
    DirOption dir = new DirOption();

    @Parameters(paramLabel = "NAME", description = "The process, such as funds-0.")
    String name = "";

    @Override
    public void run() {
        run(dir.open(), name);
    }

    public static void run(ClusterFolder folder, String name) {
        Role role = folder.member(name).role();
        Optional<String> warning = VolatileStorage.check(folder, List.of(folder.member(name)));
        if (OneStopUpgrade.needsWitness(folder)) {
            Progress.say(OneStopUpgrade.WITHOUT_WITNESS);
        }
        OneStopUpgrade.begin(folder);
        HELD.add(folder.lock(name));
        Ports.awaitFree(folder.member(name).addresses());
        CleanStops.started(folder, name);
        ShortArchive.note(folder, name, false);
        // Nothing that a client waits for passes through the other roles.
        boolean awaited = role != Role.SETTLEMENT && role != Role.SPARE;
        EventLoop loop = new EventLoop(
                EventLoop.Options.defaults().withSpin(awaited && folder.file().spin()));
        loop.note(name + " starts as pid " + ProcessHandle.current().pid());
        warning.ifPresent(loop::note);
        folder.watchCredentials(name, loop::note);
        boolean isAlone = isAloneOnHost(folder, name);
        if (isAlone) {
            loop.useWholeHost();
        }
        FaultyMachine faulty = FaultyMachine.isWanted(folder) ? new FaultyMachine(folder, name, loop) : null;
        Node node = faulty == null ? folder.newNode(name, loop) : folder.newFaultyNode(name, faulty);
        node.onActive(active -> folder.shutOutReleasesBefore(active, loop::note));
        if (role == Role.SPARE) {
            node.offerMachine(new SpareMachine(folder.path()));
        }
        // Processes that share one host would gain nothing by passing work to each other.
        if (folder.spec().isSpread()) {
            loop.watchStarvation();
            if (folder.member(name).role() == Role.FUNDS) {
                loop.watchProcessor();
            }
        }
        ArchiveMaintenance caretaker = new ArchiveMaintenance(
                folder,
                name,
                () -> CompletableFuture.supplyAsync(node::vitals, loop::post).join(),
                loop::note);
        if (role != Role.GATEWAY) {
            caretaker.start();
            node.onArchiveQuestion(MessageType.VERIFY_STORED_STATES, offLoop(loop, () -> StoredStates.answer(folder)));
            node.onArchiveQuestion(
                    MessageType.ASK_LEDGER_COPIED,
                    offLoop(loop, () -> new Encoder().flag(caretaker.hasCopiedLedger())));
        }
        Address metrics = folder.member(name).endpoints().metrics();
        if (metrics != null) {
            Monitor monitor = new Monitor(
                    loop::post, () -> caretaker.addTo(node.vitals()), Monitor.PATIENCE, folder::certificatesEnd);
            MetricsPort.open(metrics, () -> folder.apiIdentity(name), monitor, loop::note);
        }
        // Forty matching processes may be replaying together, and should not all set up their tuners together either.
        Duration delay = Duration.ofMillis(
                role == Role.MATCHING ? ThreadLocalRandom.current().nextLong(6000, 12_000) : 1000);
        HostTuner tuner =
                HostTuner.start(delay, ChunkPool::tend, folder.file().tuning().get(Setting.OWN_CORES) != 0);
        if (JvmOptions.isOneOfMany(role, folder.members())) {
            tuner.favourInCrowd(loop);
        } else if (awaited) {
            tuner.favour(loop, role == Role.MATCHING);
        }
        if (role == Role.GATEWAY) {
            GatewayApis.open(folder, name, loop, node, api -> {
                tuner.favour(api, true);
                // On a shared host they would fall behind the other processes' background work too.
                if (isAlone) {
                    tuner.putBehindLoop();
                }
            });
        }
        WarmUp.beside(folder, name, loop, node);
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            loop.post(() -> {
                ShortArchive.note(folder, name, node.owesArchive());
                node.leave(() -> {
                    ShortArchive.note(folder, name, node.owesArchive());
                    CleanStops.stopped(folder, name);
                    left.complete(true);
                });
            });
            left.completeOnTimeout(false, LEAVING_MILLIS, TimeUnit.MILLISECONDS).join();
        }));
        try {
            loop.run(faulty == null ? node : faulty.around(node));
        } finally {
            left.complete(false);
        }
    }

    private static Consumer<Consumer<Encoder>> offLoop(EventLoop loop, Supplier<Encoder> read) {
        return answer -> Thread.ofPlatform().name("read-archive").daemon().start(() -> {
            Encoder found = read.get();
            loop.post(() -> answer.accept(found));
        });
    }

    private static boolean isAloneOnHost(ClusterFolder folder, String name) {
        String host = folder.member(name).address().host();
        return folder.members().stream()
                .filter(other -> !other.name().equals(name) && other.role() != Role.SPARE)
                .noneMatch(other -> other.address().host().equals(host));
    }
}
