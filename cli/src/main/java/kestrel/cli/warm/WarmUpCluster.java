package kestrel.cli.warm;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.JavaCommand;
import kestrel.cluster.NativeFolder;
import kestrel.runtime.Wait;

/**
 * A cluster that exists only so that code gets run. It lives in a temporary folder, and in a JVM of its own, the
 * {@code WarmUpDriver}, so that each process compiles only what it will really use. That JVM ends with this one.
 */
public final class WarmUpCluster implements AutoCloseable {
    /** By name, so that a process of the venue links none of the code that makes the traffic. */
    private static final String DRIVER = "kestrel.cli.warm.driver.WarmUpDriver";

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String PREFIX = "kestrel-warm-up-";
    private static final Duration ABANDONED = Duration.ofHours(1);

    private final Path path;
    private final Process driver;

    /** @param yields whether it should leave the cores to other programs, since nobody waits for it */
    WarmUpCluster(WarmUpPlan plan, boolean yields) {
        try {
            path = Files.createTempDirectory(PREFIX);
            discardAbandoned(path);
            List<String> command = new ArrayList<>();
            if (yields && JavaCommand.isOnPath("nice")) {
                command.addAll(List.of("nice", "-n", "10"));
            }
            List<String> options = new ArrayList<>(List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-XX:+UseSerialGC",
                    "-Xmx1g",
                    "-Xmn24m",
                    "-XX:-UsePerfData",
                    "-XX:+ExitOnOutOfMemoryError"));
            options.addAll(NativeFolder.options());
            command.addAll(JavaCommand.of(options, JavaCommand.cache(), DRIVER));
            command.add(path.toString());
            command.addAll(plan.arguments());
            driver = new ProcessBuilder(command)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            throw CommandException.cannot("start", "a throwaway cluster", e);
        }
    }

    /** Waits until the driver has written the folder. */
    static ClusterFolder open(Path path, ProcessHandle driver) {
        Wait.until(PATIENCE, () -> ClusterFolder.exists(path) || !driver.isAlive());
        return ClusterFolder.open(path);
    }

    /** Deletes this user's folders beside a new one, if both of their JVMs must have been killed. */
    static void discardAbandoned(Path fresh) throws IOException {
        Instant latest = Instant.now().minus(ABANDONED);
        try (DirectoryStream<Path> others = Files.newDirectoryStream(fresh.getParent(), PREFIX + "*")) {
            for (Path other : others) {
                try {
                    if (Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(fresh))
                            && Files.getLastModifiedTime(other, NOFOLLOW_LINKS)
                                    .toInstant()
                                    .isBefore(latest)) {
                        discard(other);
                    }
                } catch (NoSuchFileException _) {
                    // Its own driver has just deleted it.
                }
            }
        } catch (AccessDeniedException _) {
            // Some hosts let nobody list the temporary folder.
        }
    }

    /** A file that exists for as long as the driver needs the real processes to take part. */
    public static Path runningMark(Path throwaway) {
        return throwaway.resolve("playing");
    }

    public static void discard(Path throwaway) {
        try {
            ClusterFolder.deleteTree(throwaway);
        } catch (CommandException | UncheckedIOException _) {
            // It is gone, or something still writes to it.
        }
    }

    ClusterFolder folder() {
        return open(path, driver.toHandle());
    }

    WarmUpRole part(String name) {
        return new WarmUpRole(driver.pid(), name, path);
    }

    /** Returns whether the script has ended. */
    boolean await(Duration limit) {
        return Wait.until(limit, () -> !driver.isAlive());
    }

    @Override
    public void close() {
        try {
            driver.getOutputStream().close();
        } catch (IOException _) {
            // It has already ended.
        }
        driver.onExit()
                .completeOnTimeout(driver, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        driver.destroyForcibly().onExit().join();
        discard(path);
    }
}
