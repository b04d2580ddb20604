package kestrel.cli;

import java.nio.file.Path;
import kestrel.audit.FileDump;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        description = {
            "Prints a log segment or a snapshot as text. It needs no cluster, and changes nothing.",
            "Pairs and assets are ids, and amounts are ticks, lots and units."
        })
final class InspectCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "A .segment or .snapshot file, from a data folder or the archive.")
    Path file = Path.of("");

    @Option(
            names = "--service",
            paramLabel = "NAME",
            description = "Whose file it is: funds-N, shard-N, transfers or settlement. Default: its folder's name.")
    @Nullable
    String service;

    @Override
    public void run() {
        try (TextLines out = new TextLines()) {
            FileDump.print(file, service, out::add);
        }
    }

    private static final class TextLines implements AutoCloseable {
        private static final int FLUSH_CHARS = 64 * 1024;
        private final StringBuilder text = new StringBuilder();

        void add(String line) {
            // Clients choose some of the text, which must not reach a terminal as control codes.
            line.chars().forEach(next -> text.append(Character.isISOControl(next) ? '?' : (char) next));
            if (text.append('\n').length() >= FLUSH_CHARS) {
                close();
            }
        }

        @Override
        public void close() {
            System.out.print(text);
            text.setLength(0);
            if (System.out.checkError()) {
                throw new CommandException("cannot write standard output: it is closed or full");
            }
        }
    }
}
