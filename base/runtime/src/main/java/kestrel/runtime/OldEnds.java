package kestrel.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Asks Linux whether another process has begun to exit. */
final class OldEnds {
    /** {@code PF_EXITING}, among the flags in the seventh field after the name. */
    private static final long EXITING = 4;

    private static final int FLAGS_FIELD = 6;

    private OldEnds() {}

    /** False if it cannot be told, as for a process that has already gone. */
    static boolean hasBegun(long processId) {
        String stat;
        try {
            // The first thread's own file, since the process's file adds up all threads.
            Path path = Path.of("/proc/" + processId + "/task/" + processId + "/stat");
            stat = Files.readString(path, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return false;
        }
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", FLAGS_FIELD + 2);
        return fields.length > FLAGS_FIELD && (Long.parseLong(fields[FLAGS_FIELD]) & EXITING) != 0;
    }
}
