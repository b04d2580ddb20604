package kestrel.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.protocol.Rulebook;

/**
 * The version in {@code cluster.toml}, which every release reads before it touches any data. It stands for all that the
 * folder holds, so it follows the active {@link Rulebook}: until an upgrade is finalized, the release before can still come back.
 */
public final class FolderVersion {
    static final int CURRENT = of(Rulebook.LATEST);

    private static final Pattern LINE = Pattern.compile("(?m)^[ \\t]*[\"']?version[\"']?[ \\t]*=[ \\t]*([1-9])\\b");

    private FolderVersion() {}

    /** Releases up to 0.4.0 had version 1. */
    public static int of(Rulebook rulebook) {
        return Math.max(1, rulebook.ordinal() - Rulebook.V0_4.ordinal() + 1);
    }

    /** For an activation that has committed. The log and the links shut earlier releases out too, so a failure stops nothing. */
    static void follow(Path file, Rulebook active, Consumer<String> onFailure) {
        try {
            raise(file, active);
        } catch (CommandException e) {
            onFailure.accept(e.getMessage() + "; each process that starts from it will try again");
        }
    }

    /**
     * Shuts out the releases that lack a rulebook, durably. One byte changes in place, so that the operator's comments stay, and processes
     * that start together need no lock.
     */
    public static void raise(Path file, Rulebook active) {
        String current = String.valueOf(of(active));
        String goal = "set version = " + current + " in";
        try {
            // Each byte is one character, so an index is an offset.
            Matcher line = LINE.matcher(Files.readString(file, ISO_8859_1));
            if (!line.find()) {
                throw new CommandException("cannot " + goal + " " + file + "; do it by hand");
            }
            boolean older = Integer.parseInt(line.group(1)) < of(active);
            try (FileChannel channel =
                    FileChannel.open(file, older ? StandardOpenOption.WRITE : StandardOpenOption.READ)) {
                if (older) {
                    channel.write(ISO_8859_1.encode(current), line.start(1));
                }
                // Another process may have raised it, and not yet synced.
                channel.force(true);
            }
        } catch (IOException e) {
            throw CommandException.cannot(goal, file, e);
        }
    }
}
