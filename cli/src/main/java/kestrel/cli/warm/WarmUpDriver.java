package kestrel.cli.warm;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.LocalProcesses;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Listing;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import kestrel.runtime.Wait;

/**
 * The JVM of a {@link WarmUpCluster}. It plays the processes that nobody else does, and sends traffic and passes the lead
 * round until the cast's compilers are quiet. It deletes the folder and ends then, or when its standard input closes.
 */
public final class WarmUpDriver {
    /** For which each member leads. */
    private static final Duration TERM = Duration.ofMillis(200);
    /** Code that runs once a batch reaches the optimising compiler only after thousands of them. */
    private static final long LEAST_RESULTS = 200_000;

    private static final Duration LEAVING = Duration.ofSeconds(2);

    private final Script script;
    private final Listing listing;
    private final ClusterFolder folder;
    private final LocalProcesses processes;
    private final List<LoopThread> loops = new CopyOnWriteArrayList<>();
    private final Map<String, Compilers> compilers = new HashMap<>();
    private final CompletableFuture<?> dismissed = CompletableFuture.runAsync(WarmUpDriver::awaitEndOfInput);

    private WarmUpDriver(Path path, Script script) throws IOException {
        this.script = script;
        listing = script.listing();
        Files.createFile(sign(path));
        folder = ClusterFolder.create(path, script.plan(), listing);
        processes = new LocalProcesses(folder);
    }

    public static void main(String[] args) {
        long startNanos = System.nanoTime();
        Locale.setDefault(Locale.ROOT);
        Path path = Path.of(args[0]);
        Script script = Script.parse(List.of(args).subList(1, args.length));
        try {
            WarmUpDriver director = new WarmUpDriver(path, script);
            Runtime.getRuntime().addShutdownHook(new Thread(director::clearUp));
            director.run(startNanos + script.limit().toNanos());
        } catch (IOException | RuntimeException e) {
            WarmUp.failed(e);
        }
        System.exit(0);
    }

    /** A file that exists for as long as the cast is needed. */
    static Path sign(Path throwaway) {
        return throwaway.resolve("playing");
    }

    static void discard(Path throwaway) {
        try {
            ClusterFolder.deleteTree(throwaway);
        } catch (CommandException | UncheckedIOException _) {
            // It is gone, or something still writes to it.
        }
    }

    private void run(long endNanos) {
        folder.names().stream()
                .filter(name -> !script.cast().contains(name))
                .forEach(name -> loops.add(WarmUpNode.start(folder, name)));
        if (script.rate() == 0) {
            Wait.until(script.limit(), dismissed::isDone);
            return;
        }
        CompletableFuture<Drill> made = new CompletableFuture<>();
        LoopThread loop = LoopThread.start("drill", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
            made.complete(new Drill(platform, folder, listing, script));
            return made.join();
        });
        loops.add(loop);
        Drill drill = made.join();
        for (int term = 0; !Wait.until(TERM, dismissed::isDone) && System.nanoTime() - endNanos < 0; term++) {
            long results = loop.call(drill::results);
            if (term % ClusterSpec.MEMBERS == 0 && isCastQuiet() && results >= LEAST_RESULTS) {
                return;
            }
            if (results > 0) {
                for (int group : folder.spec().groups()) {
                    List<String> members = folder.spec().members(group);
                    String leader = script.leaderIn(term, members);
                    loop.post(() -> drill.handOverTo(leader, members));
                }
            }
        }
    }

    private boolean isCastQuiet() {
        boolean quiet = true;
        for (String name : script.cast()) {
            processes.pid(name).ifPresent(pid -> compilers.computeIfAbsent(name, _ -> Compilers.of(pid)));
            Compilers its = compilers.get(name);
            quiet &= its != null && its.activity(System.nanoTime()) == Compilers.Activity.QUIET;
        }
        return quiet;
    }

    private void clearUp() {
        var _ = sign(folder.path()).toFile().delete();
        try {
            loops.reversed().forEach(LoopThread::close);
        } finally {
            Wait.until(LEAVING, () -> processes.running(script.cast()).isEmpty());
            discard(folder.path());
        }
    }

    private static void awaitEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // That is an end too.
        }
    }
}
