package kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ScratchCluster;
import kestrel.runtime.EventLoop;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Adds the last notes of each process to a test's failure, and keeps them whole in {@code target/failure-notes}. It applies
 * to every test here, and finds their clusters by having all temporary folders made under one.
 */
public final class FailureNotes
        implements TempDirFactory,
                TestExecutionExceptionHandler,
                LifecycleMethodExecutionExceptionHandler,
                AfterEachCallback {
    private static final int LINES_SHOWN = 15;

    /** How far below the root a cluster's {@code run} folder may lie. */
    private static final int DEPTH = 4;

    private static final Path ROOT = makeRoot();

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
        return Files.createTempDirectory(ROOT, "junit-");
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw withNotes(
                failure,
                ROOT,
                Path.of(
                        "target",
                        "failure-notes",
                        context.getRequiredTestClass().getSimpleName()));
    }

    @Override
    public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        handleTestExecutionException(context, failure);
    }

    @Override
    public void handleAfterEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        handleTestExecutionException(context, failure);
    }

    @Override
    public void handleBeforeAllMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        handleTestExecutionException(context, failure);
    }

    @Override
    public void handleAfterAllMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        handleTestExecutionException(context, failure);
    }

    /** For a process that is a thread of this JVM: its notes go where a real one's would. */
    public static EventLoop.Options keptFor(ClusterFolder folder, String process) {
        Path file = folder.outputFile(process);
        return EventLoop.Options.defaults().withNotes(note -> {
            try {
                Files.createDirectories(file.getParent());
                Files.writeString(file, Instant.now() + " " + note + "\n", CREATE, APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Deletes what is left of the scratch clusters that have ended. */
    @Override
    public void afterEach(ExtensionContext context) {
        LiveFolders.children(ROOT)
                .filter(path -> ClusterFolder.exists(path) && Files.notExists(path.resolve("data")))
                .filter(path -> path.getFileName().toString().startsWith("kestrel-"))
                .forEach(ClusterFolder::deleteTree);
    }

    static Throwable withNotes(Throwable failure, Path root, Path keptIn) {
        StringBuilder text = new StringBuilder("the processes' last notes, which are whole in " + keptIn);
        try {
            for (Path file : outputs(root, DEPTH).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                Path kept = keptIn.resolve(root.relativize(file));
                Files.createDirectories(kept.getParent());
                Files.write(kept, bytes);
                List<String> lines = new String(bytes, UTF_8).lines().toList();
                text.append("\n").append(root.relativize(file));
                lines.stream()
                        .skip(Math.max(0, lines.size() - LINES_SHOWN))
                        .forEach(line -> text.append("\n  ").append(line));
            }
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        Throwable notes = new Throwable(text.toString());
        notes.setStackTrace(new StackTraceElement[0]);
        failure.addSuppressed(notes);
        return failure;
    }

    private static Stream<Path> outputs(Path folder, int depth) {
        if (folder.endsWith("run")) {
            return LiveFolders.children(folder).filter(file -> file.toString().endsWith(".out"));
        }
        return depth == 0 ? Stream.of() : LiveFolders.children(folder).flatMap(child -> outputs(child, depth - 1));
    }

    private static Path makeRoot() {
        try {
            Path root = Files.createTempDirectory("kestrel-tests-");
            System.setProperty(ScratchCluster.NOTES_PROPERTY, root.toString());
            Runtime.getRuntime().addShutdownHook(new Thread(() -> ClusterFolder.deleteTree(root)));
            return root;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
