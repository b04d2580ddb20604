package kestrel.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.audit.Audit;
import kestrel.audit.AuditReport;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.JavaCommand;
import kestrel.cluster.NativeFolder;
import kestrel.state.ChunkPool;

/**
 * The audit that ends a run, in a JVM of its own. It holds the state of all services, which for a large venue is more
 * than the senders' collector can map, let alone beside the checker.
 */
public final class ClosingAudit {
    private static final List<String> OPTIONS = List.of(
            "-Xlog:disable",
            "-Xlog:all=warning:stderr",
            "-XX:+UseParallelGC",
            "-XX:MaxRAMPercentage=70",
            "-XX:+UseTransparentHugePages",
            "-XX:-UsePerfData");

    /** A user's options can make the JVM itself print. */
    private static final String MARK = "audit says: ";

    private ClosingAudit() {}

    /** Returns the violations, and throws a {@link CommandException} if the audit could not finish. */
    static List<String> run(ClusterFolder folder) {
        List<String> options = new ArrayList<>(OPTIONS);
        options.addAll(NativeFolder.options());
        options.addAll(JavaCommand.usersOptions());
        List<String> command = JavaCommand.of(options, Optional.empty(), ClosingAudit.class.getName());
        command.add(folder.path().toString());
        try {
            Process audit =
                    new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
            List<String> lines = audit.inputReader(StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(MARK))
                    .map(line -> line.substring(MARK.length()))
                    .toList();
            int code = audit.onExit().join().exitValue();
            if (code != 0) {
                throw new CommandException(lines.isEmpty() ? "the audit ended with " + code : String.join("; ", lines));
            }
            return lines;
        } catch (IOException e) {
            throw CommandException.cannot("start", "the audit", e);
        }
    }

    /** Prints a line for each violation of the cluster in a folder, or else why it could not finish, and then fails. */
    public static void main(String[] args) {
        ProcessHandle.current().parent().ifPresent(run -> {
            var _ = run.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
        });
        ChunkPool.limit(Runtime.getRuntime().maxMemory(), System::gc);
        PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        int code = 1;
        try {
            AuditReport report = Audit.run(ClusterFolder.open(Path.of(args[0])).spec());
            report.violations().forEach(violation -> out.println(MARK + violation));
            if (report.violationCount() > report.violations().size()) {
                out.println(MARK + "and "
                        + (report.violationCount() - report.violations().size()) + " more");
            }
            code = 0;
        } catch (CommandException e) {
            out.println(MARK + e.getMessage());
        } catch (RuntimeException | Error e) {
            e.printStackTrace(System.err);
        }
        System.exit(code);
    }
}
