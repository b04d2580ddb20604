package kestrel.bench.chaos;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The resources of a running process that a long run watches for leaks. Sizes are rounded up, so that zero means
 * nothing. Only Linux reports memory and open files, and elsewhere they are zero.
 */
enum Usage {
    MEMORY_MIB,
    OPEN_FILES,
    DISK_MIB;

    long of(Stage stage, String process) {
        long pid = stage.target.processes().pid(process).orElse(-1);
        return switch (this) {
            case MEMORY_MIB -> Math.ceilDiv(kibibytes(pid, "VmRSS:"), 1 << 10);
            case OPEN_FILES -> {
                String[] open = new File("/proc/" + pid + "/fd").list();
                yield open == null ? 0 : open.length;
            }
            case DISK_MIB ->
                Math.ceilDiv(FileEdits.bytesUnder(stage.dataDir(process).toFile()), 1 << 20);
        };
    }

    /** A field of the process's status. */
    static long kibibytes(long pid, String field) {
        try {
            return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
                    .filter(line -> line.startsWith(field))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
