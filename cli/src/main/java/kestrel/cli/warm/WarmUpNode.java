package kestrel.cli.warm;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.apis.ApiServers;
import kestrel.cli.gateway.GatewayApis;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ProcessLock;
import kestrel.node.Node;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.Role;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import kestrel.runtime.Wait;

/** A process of a throwaway cluster, on threads of its own. It shares nothing but code with the real one beside it. */
public final class WarmUpNode {
    /** For which a throwaway cluster runs if whatever should end it hangs. */
    static final Duration LONGEST = Duration.ofMinutes(1);

    private WarmUpNode() {}

    public static LoopThread start(ClusterFolder folder, String name) {
        return start(folder, name, (_, _) -> {});
    }

    /** Returns when the driver has finished or died, or the real process has no time for this any more. */
    static void play(WarmUpRole part, BooleanSupplier isNeededElsewhere, Consumer<ProcessStatus> watcher) {
        part.driver().ifPresent(driver -> {
            ClusterFolder folder = WarmUpCluster.open(part.throwaway(), driver);
            List<ApiServers> apis = new CopyOnWriteArrayList<>();
            CompletableFuture<Supplier<ProcessStatus>> status = new CompletableFuture<>();
            // The lock tells the driver whose compilers to watch, and when the files are free.
            try (ProcessLock _ = folder.lock(part.name());
                    LoopThread _ = start(folder, part.name(), (loop, node) -> {
                        status.complete(() -> statusOf(node, loop));
                        if (folder.member(part.name()).role() == Role.GATEWAY) {
                            apis.add(GatewayApis.open(folder, part.name(), loop, node, _ -> {}));
                        }
                    })) {
                Wait.until(LONGEST, () -> {
                    watcher.accept(status.join().get());
                    return !driver.isAlive()
                            || !Files.exists(WarmUpCluster.runningMark(part.throwaway()))
                            || isNeededElsewhere.getAsBoolean();
                });
            } finally {
                apis.forEach(ApiServers::close);
            }
        });
    }

    /** From another thread than the loop's. It throws if the loop has ended. */
    static ProcessStatus statusOf(Node node, EventLoop loop) {
        return CompletableFuture.supplyAsync(node::status, loop::post)
                .orTimeout(LONGEST.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private static LoopThread start(ClusterFolder folder, String name, BiConsumer<EventLoop, Node> onStart) {
        return LoopThread.start("stand-in", EventLoop.Options.defaults().withNotes(_ -> {}), loop -> {
            Node node = folder.newStandIn(name, loop);
            onStart.accept(loop, node);
            return node;
        });
    }
}
