package kestrel.cli;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import kestrel.audit.Overtaken;
import kestrel.audit.Unreadable;
import kestrel.cli.host.NodeCommand;
import kestrel.cli.output.StandardOutput;
import kestrel.client.ClientException;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.NativeFolder;
import kestrel.log.ForeignDataException;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.protocol.Release;
import kestrel.protocol.UnknownFormatException;
import kestrel.runtime.Collector;
import kestrel.state.ChunkPool;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The {@code kestrel} command. Each subcommand is a {@code Runnable}, or a {@code Callable} that gives the exit code,
 * and fails by throwing {@link CommandException}.
 */
@Command(
        name = "kestrel",
        description = "Runs and uses a Kestrel Exchange cluster.",
        synopsisSubcommandLabel = "COMMAND",
        footer =
                "%nIn a checkout, kestrel test [--all] checks the format, lints and tests, and kestrel dist builds a release.")
public final class Main {
    private static final int FAILED = 1;
    private static final int MISUSED = 2;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Print the release.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        // Files, options and other programs read what is formatted here, also by libraries.
        Locale.setDefault(Locale.ROOT);
        ChunkPool.limit(Runtime.getRuntime().maxMemory(), Collector::collectAll);
        try {
            if (args.length > 0 && args[0].equals("node")) {
                NativeFolder.require();
                configureServerLibraries(System.getProperties());
            } else {
                NativeFolder.choose();
            }
        } catch (CommandException e) {
            System.exit(failed(e));
        }
        System.exit(run(args));
    }

    private static void configureServerLibraries(Properties properties) {
        // TLS 1.3 would send tickets together with the first answer, and QuickFIX/J 2.3 does not read on past them.
        properties.putIfAbsent("jdk.tls.server.enableSessionTicketExtension", "false");
        // These two save a tenth of a restart's processor time (journal/restart-cost.md). Netty would list the network
        // interfaces, for ids that nothing shows, and the JDK would search every jar and module for a provider.
        properties.putIfAbsent("io.netty.machineId", "02:00:00:00:00:00");
        if (properties.getProperty("os.name", "").equals("Linux")) {
            properties.putIfAbsent("java.nio.channels.spi.SelectorProvider", "sun.nio.ch.EPollSelectorProvider");
        }
    }

    /** Returns the exit code. */
    public static int run(String... args) {
        for (String arg : args) {
            // The JVM's mark for bytes that it could not decode. Two batch ids could become one, or one two.
            if (arg.indexOf('\uFFFD') >= 0) {
                System.err.println("kestrel: '" + arg + "' is not text in this locale; for UTF-8, set LC_ALL=C.UTF-8");
                return MISUSED;
            }
        }
        // A restart is 0.1 s faster without picocli, whose classes are too old for the JDK's start-up cache.
        if (args.length == 4 && args[0].equals("node") && args[1].equals("--dir") && !args[3].startsWith("-")) {
            try {
                NodeCommand.run(ClusterFolder.open(Path.of(args[2])), args[3]);
                return 0;
            } catch (RuntimeException e) {
                return failed(e);
            }
        }
        int code;
        try {
            code = parseAndRun(args);
        } catch (OutOfMemoryError e) {
            return failed(e);
        }
        // PrintStream hides a full disk or a closed pipe.
        return code == 0 && System.out.checkError()
                ? failed(new CommandException("cannot write " + StandardOutput.NAME + ": it is closed or full"))
                : code;
    }

    private static int parseAndRun(String... args) {
        CommandLine line = new CommandLine(new Main());
        // Modelling a command is slow, so only the one asked for is modelled.
        List<Class<?>> named = Commands.all().stream()
                .filter(command -> args.length > 0 && Commands.nameOf(command).equals(args[0]))
                .toList();
        line.getCommandSpec().version("kestrel " + Release.THIS.name());
        (named.isEmpty() ? Commands.all() : named).forEach(line::addSubcommand);
        if (named.isEmpty()) {
            Commands.groupHelp(line);
        }
        if (args.length == 0) {
            line.usage(System.err);
            return MISUSED;
        }
        return line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((e, _) -> misused(e))
                .setExecutionExceptionHandler((e, _, _) -> failed(e))
                .execute(args);
    }

    private static int misused(ParameterException e) {
        String command = e.getCommandLine().getCommandSpec().qualifiedName();
        String problem =
                String.valueOf(e.getMessage()).replaceAll("is not (a long|an int)", "is not a whole number in range");
        if (e instanceof CommandLine.UnmatchedArgumentException unknown
                && !unknown.getSuggestions().isEmpty()) {
            problem += "; did you mean " + unknown.getSuggestions().getFirst() + "?";
        }
        System.err.println("kestrel: " + problem + " (see " + command + " --help)");
        return MISUSED;
    }

    static int failed(Throwable e) {
        if (isOutOfMemory(e)) {
            System.err.println("kestrel: ran out of memory, with a heap of "
                    + (Runtime.getRuntime().maxMemory() >> 20)
                    + " MiB; use a larger machine, or give more with -Xmx in KESTREL_JAVA_OPTIONS");
            return FAILED;
        }
        if (e instanceof CompletionException && e.getCause() instanceof Exception cause) {
            return failed(cause);
        }
        boolean expected = e instanceof CommandException
                || e instanceof ClientException
                || e instanceof ConfigurationException
                || e instanceof Overtaken
                || e instanceof Unreadable
                || e instanceof ForeignDataException
                || e instanceof UnknownFormatException
                || e instanceof UncheckedIOException;
        System.err.println("kestrel: " + (e.getMessage() == null ? e : e.getMessage()));
        if (!expected) {
            e.printStackTrace(System.err);
        }
        return FAILED;
    }

    /** It may have passed through other threads, or through a close that threw the same error again. */
    private static boolean isOutOfMemory(@Nullable Throwable e) {
        return e != null
                && !(e instanceof CommandException)
                && (e instanceof OutOfMemoryError || isOutOfMemory(e.getCause()));
    }
}
