package kestrel.peers;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;

/** One trial's processes and folders. All are gone after closing, and also when this JVM is interrupted. */
final class Workspace implements AutoCloseable {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration ORDERLY_EXIT = Duration.ofSeconds(5);

    private final Thread hook = new Thread(this::destroy);
    private final List<Path> folders = new ArrayList<>();
    /** Gathered while the command runs, since its orphans can no longer be found through it. */
    private final Set<ProcessHandle> descendants = new LinkedHashSet<>();

    private @Nullable Process process;
    private boolean destroyed;

    Workspace() {
        Runtime.getRuntime().addShutdownHook(hook);
    }

    Path diskFolder(Path parent, long neededBytes) throws IOException {
        FileStore store = Files.getFileStore(parent);
        if (store.getUsableSpace() < neededBytes) {
            throw new CommandException("needs about %d GB in %s, which has %d GB free"
                    .formatted(neededBytes / 1_000_000_000, parent, store.getUsableSpace() / 1_000_000_000));
        }
        return folder(parent);
    }

    Path memoryFolder(Path otherwiseIn) throws IOException {
        return folder(Files.isWritable(SHARED_MEMORY) ? SHARED_MEMORY : otherwiseIn);
    }

    /** Returns the last line that the command printed, even if it then failed: that line counts the violations. */
    String run(ProcessBuilder command, Duration limit) throws IOException, InterruptedException {
        Path output = folders.getFirst().resolve("output");
        Process started = start(command.redirectOutput(output.toFile()).redirectError(Redirect.INHERIT));
        long deadlineNanos = System.nanoTime() + limit.toNanos();
        while (!started.waitFor(POLL)) {
            noteDescendants(started);
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommandException("did not end within " + limit.toSeconds() + " s");
            }
        }
        List<String> lines = Files.readAllLines(output);
        if (lines.isEmpty() || !lines.getLast().startsWith("{")) {
            throw new CommandException("ended with status " + started.exitValue() + " and no figures");
        }
        return lines.getLast();
    }

    @Override
    public void close() {
        destroy();
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The JVM is already ending, and the hook has nothing left to do.
        }
    }

    private synchronized Path folder(Path parent) throws IOException {
        checkOpen();
        folders.add(Files.createTempDirectory(parent.toAbsolutePath(), "kestrel-peers-"));
        return folders.getLast();
    }

    private synchronized Process start(ProcessBuilder command) throws IOException {
        checkOpen();
        process = command.start();
        return process;
    }

    private void checkOpen() {
        if (destroyed) {
            throw new CommandException("interrupted");
        }
    }

    private synchronized void noteDescendants(Process parent) {
        parent.descendants().forEach(descendants::add);
    }

    private synchronized void destroy() {
        if (destroyed) {
            return;
        }
        destroyed = true;
        if (process != null) {
            noteDescendants(process);
            process.destroy();
            awaitExit(process.toHandle());
            descendants.add(process.toHandle());
            descendants.forEach(ProcessHandle::destroyForcibly);
            descendants.forEach(Workspace::awaitExit);
        }
        folders.forEach(ClusterFolder::deleteTree);
    }

    private static void awaitExit(ProcessHandle handle) {
        handle.onExit()
                .completeOnTimeout(handle, ORDERLY_EXIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
