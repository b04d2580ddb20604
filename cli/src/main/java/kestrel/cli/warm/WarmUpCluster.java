package kestrel.cli.warm;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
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
 * {@link WarmUpDriver}, so that each process compiles only what it will really use. That JVM ends with this one.
 */
final class WarmUpCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String PREFIX = "kestrel-warm-up-";
    private static final Duration ABANDONED = Duration.ofHours(1);

    private final Path path;
    private final Process director;

    /** @param yields whether it should leave the cores to other programs, since nobody waits for it */
    WarmUpCluster(Script script, boolean yields) {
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
            command.addAll(JavaCommand.of(options, JavaCommand.cache(), WarmUpDriver.class.getName()));
            command.add(path.toString());
            command.addAll(script.arguments());
            director = new ProcessBuilder(command)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start();
        } catch (IOException e) {
            throw CommandException.cannot("start", "a throwaway cluster", e);
        }
    }

    /** Waits until the director has written the folder. */
    static ClusterFolder open(Path path, ProcessHandle director) {
        Wait.until(PATIENCE, () -> ClusterFolder.exists(path) || !director.isAlive());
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
                        WarmUpDriver.discard(other);
                    }
                } catch (NoSuchFileException _) {
                    // Its own director has just deleted it.
                }
            }
        } catch (AccessDeniedException _) {
            // Some hosts let nobody list the temporary folder.
        }
    }

    ClusterFolder folder() {
        return open(path, director.toHandle());
    }

    WarmUpRole part(String name) {
        return new WarmUpRole(director.pid(), name, path);
    }

    /** Returns whether the script has ended. */
    boolean await(Duration limit) {
        return Wait.until(limit, () -> !director.isAlive());
    }

    @Override
    public void close() {
        try {
            director.getOutputStream().close();
        } catch (IOException _) {
            // It has already ended.
        }
        director.onExit()
                .completeOnTimeout(director, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        director.destroyForcibly().onExit().join();
        WarmUpDriver.discard(path);
    }
}
