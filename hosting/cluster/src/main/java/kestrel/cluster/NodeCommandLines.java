package kestrel.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/** Finds a folder's processes by how they were started, which also works for those whose lock is deleted or not yet taken. */
final class NodeCommandLines {
    private static final String DIR = "--dir";

    private NodeCommandLines() {}

    static List<ProcessHandle> of(Path folder) {
        return ProcessHandle.allProcesses()
                .filter(process -> runsIn(Path.of("/proc", Long.toString(process.pid())), folder))
                .toList();
    }

    /** {@link ProcessHandle.Info#arguments} gives up on a command line of over a page. */
    private static boolean runsIn(Path process, Path folder) {
        try {
            List<String> words = List.of(
                    new String(Files.readAllBytes(process.resolve("cmdline")), StandardCharsets.UTF_8).split("\0", -1));
            int command = Collections.indexOfSubList(words, List.of(LocalProcesses.MAIN_CLASS, "node"));
            for (int at = command; command >= 0 && at + 1 < words.size(); at++) {
                String word = words.get(at);
                if (word.equals(DIR) || word.startsWith(DIR + "=")) {
                    Path dir = Path.of(word.equals(DIR) ? words.get(at + 1) : word.substring(DIR.length() + 1));
                    // Through its own root, since the same path is another folder in a container.
                    return Files.isSameFile(Path.of(process + (dir.isAbsolute() ? "/root" : "/cwd/") + dir), folder);
                }
            }
            return false;
        } catch (IOException | InvalidPathException _) {
            // It has ended, or is another user's.
            return false;
        }
    }
}
