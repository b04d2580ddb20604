package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How long the host's cores have had nothing to run, from one look to the next. */
final class IdleCores {
    /** The unit of the times in {@code /proc/stat}. */
    private static final long TICK_NANOS = 10_000_000;

    private final Map<Integer, Long> idleTicks = new HashMap<>();

    /** The time that these cores have been idle since the last call, or before the first, since the host started. */
    double nanos(BitSet cores) throws IOException {
        return nanos(cores, Files.readAllLines(Path.of("/proc/stat")));
    }

    /** Whether far more threads want to run now than there are cores. False where the system does not say. */
    static boolean isCrowded(int cores) {
        return runnableThreads() > cores + cores / 4;
    }

    /** Of the whole host, now. Zero where the system does not say. */
    static int runnableThreads() {
        try {
            // As in "0.50 0.40 0.30 2/700 12345".
            String running = Files.readString(Path.of("/proc/loadavg")).split("[ /]", -1)[3];
            return Integer.parseInt(running);
        } catch (IOException _) {
            return 0;
        }
    }

    double nanos(BitSet cores, List<String> stat) {
        long ticks = 0;
        for (String line : stat) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] fields = line.split(" ", 7);
                int core = Integer.parseInt(fields[0].substring("cpu".length()));
                long idle = Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
                ticks += cores.get(core) ? idle - idleTicks.getOrDefault(core, 0L) : 0;
                idleTicks.put(core, idle);
            }
        }
        return (double) ticks * TICK_NANOS;
    }
}
