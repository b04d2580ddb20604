package kestrel.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.pipeline.Store;

/**
 * Starts and signals a cluster's processes on this machine. They run as {@code kestrel node}, from this JVM's class
 * path, and outlive this JVM. Safe from any thread.
 */
public final class LocalProcesses {
    static final String MAIN_CLASS = "kestrel.cli.Main";
    private static final String ERROR_PREFIX = "kestrel: ";
    private static final long MAX_OUTPUT_BYTES = 4 << 20;
    private static final Duration GRACE = Duration.ofSeconds(25);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
    private static final long POLL_NANOS = 2_000_000;

    private record Child(Process process, long outputStart) {}

    private final ClusterFolder folder;
    private final Map<String, Child> children = new ConcurrentHashMap<>();

    private boolean ended;

    public LocalProcesses(ClusterFolder folder) {
        this.folder = folder;
    }

    /** The pid of a process that is running or paused, whoever started it. */
    public OptionalLong pid(String name) {
        OptionalLong holder = ProcessLock.holder(folder.lockFile(name));
        Child child = children.get(name);
        return holder.isEmpty() && child != null && child.process.isAlive()
                ? OptionalLong.of(child.process.pid())
                : holder;
    }

    /** Starts a process unless it is running, and returns at once whether it did. */
    public boolean start(String name) {
        return start(List.of(name)) > 0;
    }

    /** Starts those that are not running, and returns how many they were. For a crowd that takes up to two seconds. */
    public synchronized int start(Collection<String> names) {
        if (ended) {
            throw new CommandException("the cluster has been stopped");
        }
        List<String> down = names.stream()
                .distinct()
                .filter(name -> pid(folder.member(name).name()).isEmpty())
                .toList();
        List<String> crowd = down.stream()
                .filter(name -> JvmOptions.isOneOfMany(folder.member(name).role(), folder.members()))
                .toList();
        Map<String, Duration> delays = StartSchedule.delays(
                crowd, this::snapshotBytes, Runtime.getRuntime().availableProcessors());
        // A start waits for the child to get a core, and would wait ever longer behind those started before it.
        List<CompletableFuture<Void>> starts = down.stream()
                .map(name ->
                        CompletableFuture.runAsync(() -> spawn(name), after(delays.getOrDefault(name, Duration.ZERO))))
                .toList();
        try {
            CompletableFuture.allOf(starts.toArray(CompletableFuture[]::new)).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return down.size();
    }

    private static Executor after(Duration delay) {
        return CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Thread.ofPlatform()::start);
    }

    /** Only the order of starts depends on it, so what cannot be read counts as nothing. */
    private long snapshotBytes(String name) {
        try (Stream<Path> files = Files.walk(folder.dataDir(name).resolve(Store.snapshotPath("")))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    private void spawn(String name) {
        folder.createRunFolder();
        Path output = folder.outputFile(name);
        try {
            if (output.toFile().length() > MAX_OUTPUT_BYTES) {
                Files.move(output, Path.of(output + ".old"), StandardCopyOption.REPLACE_EXISTING);
            }
            long outputStart = output.toFile().length();
            Process process = new ProcessBuilder(command(name))
                    .directory(folder.path().toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(Redirect.appendTo(output.toFile()))
                    .redirectErrorStream(true)
                    .start();
            children.put(name, new Child(process, outputStart));
        } catch (IOException e) {
            throw CommandException.cannot("start", name, e);
        }
    }

    /** Why a process that this object started has ended, if it has and nobody has started another. */
    public Optional<String> exitCause(String name) {
        Child child = children.get(name);
        if (child == null || pid(name).isPresent()) {
            return Optional.empty();
        }
        Path output = folder.outputFile(name);
        try (var in = Files.newInputStream(output)) {
            in.skipNBytes(child.outputStart);
            return Optional.of(new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(ERROR_PREFIX))
                    .map(line -> line.substring(ERROR_PREFIX.length()))
                    .findFirst()
                    .orElse("exit code " + child.process.exitValue() + "; see " + output));
        } catch (IOException e) {
            throw CommandException.cannot("read", output, e);
        }
    }

    /** Lets a process that has ended be started again without that counting as a failure. */
    void forgetExit(String name) {
        children.computeIfPresent(name, (_, child) -> child.process.isAlive() ? child : null);
    }

    /** For when another program is to stop and start them: no exit counts as a failure any more. */
    public void disown() {
        children.clear();
    }

    /** Nothing can be started afterwards, whatever other threads are in the middle of. */
    public synchronized void killAllForGood() {
        ended = true;
        // Not by the cluster file, to which others may have added processes, or a later version.
        NodeCommandLines.of(folder.path()).forEach(ProcessHandle::destroyForcibly);
        kill(folder.names());
        var _ = await(() -> NodeCommandLines.of(folder.path()).isEmpty(), KILL_TIMEOUT);
    }

    /** Sends all of them SIGKILL at once, and waits until they are gone. */
    public void kill(Collection<String> names) {
        handles(names).forEach(ProcessHandle::destroyForcibly);
        if (!awaitGone(names, KILL_TIMEOUT)) {
            throw new CommandException("these processes survive SIGKILL: " + running(names));
        }
        names.forEach(children::remove);
    }

    /** Asks them to stop, and kills those that do not. */
    public void stop(Collection<String> names) {
        handles(names).forEach(ProcessHandle::destroy);
        signal("CONT", names);
        awaitGone(names, GRACE);
        kill(names);
    }

    /** Stops every process of the folder, whether or not it holds its lock. Returns how many ran. */
    public int stopAll() {
        List<ProcessHandle> all = Stream.concat(
                        handles(folder.names()).stream(), NodeCommandLines.of(folder.path()).stream())
                .distinct()
                .toList();
        all.forEach(ProcessHandle::destroy);
        send("CONT", all);
        BooleanSupplier gone = () -> running(folder.names()).isEmpty()
                && NodeCommandLines.of(folder.path()).isEmpty();
        if (!await(gone, GRACE)) {
            all.forEach(ProcessHandle::destroyForcibly);
            if (!await(gone, KILL_TIMEOUT)) {
                throw new CommandException("some processes survive SIGKILL, or something starts them again");
            }
        }
        return all.size();
    }

    public void pause(Collection<String> names) {
        signal("STOP", names);
    }

    public void resume(Collection<String> names) {
        signal("CONT", names);
    }

    /** Whether the whole cluster belongs on this machine, and none of it runs. */
    public boolean isAllDown() {
        return running(folder.names()).isEmpty() && folder.members().stream().allMatch(ThisMachine::hosts);
    }

    public List<String> running(Collection<String> names) {
        return names.stream().filter(name -> pid(name).isPresent()).toList();
    }

    private List<ProcessHandle> handles(Collection<String> names) {
        return names.stream()
                .flatMapToLong(name -> pid(name).stream())
                .mapToObj(ProcessHandle::of)
                .flatMap(Optional::stream)
                .toList();
    }

    private void signal(String signal, Collection<String> names) {
        send(signal, handles(names));
    }

    /** Java can only end a process, so other signals go through the shell. */
    private static void send(String signal, List<ProcessHandle> processes) {
        String pids = processes.stream().map(handle -> " " + handle.pid()).collect(Collectors.joining());
        if (pids.isEmpty()) {
            return;
        }
        try {
            // This fails for a process that has just ended, which needs no signal.
            new ProcessBuilder("/bin/sh", "-c", "kill -s " + signal + pids)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw CommandException.cannot("signal", pids.strip(), e);
        }
    }

    private boolean awaitGone(Collection<String> names, Duration timeout) {
        return await(() -> running(names).isEmpty(), timeout);
    }

    private static boolean await(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        return true;
    }

    private List<String> command(String name) {
        List<String> command = new ArrayList<>();
        // In a session of its own, the process gets no signal that is meant for the terminal's job.
        command.add(JavaCommand.isOnPath("setsid") ? "setsid" : "nohup");
        Path file = folder.jvmOptionsFile(name);
        List<String> options = new ArrayList<>(Files.exists(file) ? List.of("@" + file) : List.of());
        options.addAll(JavaCommand.usersOptions());
        command.addAll(
                JavaCommand.of(options, JavaCommand.cache().map(usual -> JvmOptions.cache(file, usual)), MAIN_CLASS));
        command.addAll(List.of("node", "--dir", folder.path().toString(), name));
        return command;
    }
}
