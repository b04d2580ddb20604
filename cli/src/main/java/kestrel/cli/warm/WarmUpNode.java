package kestrel.cli.warm;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import kestrel.apis.ApiServers;
import kestrel.bench.Wait;
import kestrel.cli.gateway.GatewayApis;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ProcessLock;
import kestrel.node.Node;
import kestrel.pipeline.spec.Role;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/** A process of a throwaway cluster, on threads of its own. It shares nothing but code with the real one beside it. */
final class WarmUpNode {
    /** For which a throwaway cluster runs if whatever should end it hangs. */
    static final Duration LONGEST = Duration.ofMinutes(1);

    private WarmUpNode() {}

    static LoopThread start(ClusterFolder folder, String name) {
        return start(folder, name, (_, _) -> {});
    }

    /** Returns when the director has finished or died, or the real process has no time for this any more. */
    static void play(WarmUpRole part, BooleanSupplier isNeededElsewhere) {
        part.director().ifPresent(director -> {
            ClusterFolder folder = WarmUpCluster.open(part.throwaway(), director);
            List<ApiServers> apis = new CopyOnWriteArrayList<>();
            // The lock tells the director whose compilers to watch, and when the files are free.
            try (ProcessLock _ = folder.lock(part.name());
                    LoopThread _ = start(folder, part.name(), (loop, node) -> {
                        if (folder.member(part.name()).role() == Role.GATEWAY) {
                            apis.add(GatewayApis.open(folder, part.name(), loop, node, _ -> {}));
                        }
                    })) {
                Wait.until(
                        LONGEST,
                        () -> !director.isAlive()
                                || !Files.exists(WarmUpDriver.sign(part.throwaway()))
                                || isNeededElsewhere.getAsBoolean());
            } finally {
                apis.forEach(ApiServers::close);
            }
        });
    }

    private static LoopThread start(ClusterFolder folder, String name, BiConsumer<EventLoop, Node> onStart) {
        return LoopThread.start("stand-in", EventLoop.Options.defaults().withNotes(_ -> {}), loop -> {
            Node node = folder.newStandIn(name, loop);
            onStart.accept(loop, node);
            return node;
        });
    }
}
