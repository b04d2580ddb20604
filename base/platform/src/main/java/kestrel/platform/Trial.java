package kestrel.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Throwaway. Every process of a host draws the same variant for each 200 ms, and counts its writes and syncs by variant. */
public final class Trial {
    public static final String[] NAMES = System.getenv().getOrDefault("TRIALS", "base").split(",");
    private static final String FOLDER = System.getenv("TRIAL_COUNTS");
    private static final long SLOT = 200_000_000;
    public static final int WRITES = 0;
    public static final int SYNCS = 1;
    public static final int BYTES = 2;
    private static final long[][] COUNTS = new long[NAMES.length][3];
    private static long savedAt;

    private Trial() {}

    public static int at(long nanos) {
        return (int) Math.floorMod(nanos / SLOT + nanos / SLOT / NAMES.length, (long) NAMES.length);
    }

    public static boolean isSettled(long nanos) {
        return nanos % SLOT > 20_000_000 && nanos % SLOT < SLOT - 10_000_000;
    }

    public static boolean on(String name) {
        return NAMES[at(System.nanoTime())].contains(name);
    }

    public static void count(int what, long n) {
        COUNTS[at(System.nanoTime())][what] += n;
    }

    public static void save(String process, java.util.function.BooleanSupplier leads) {
        if (FOLDER != null && System.nanoTime() - savedAt > 100_000_000) {
            savedAt = System.nanoTime();
            if (!Files.exists(Path.of(FOLDER, "go"))) {
                for (long[] row : COUNTS) {
                    java.util.Arrays.fill(row, 0);
                }
            } else if (Files.exists(Path.of(FOLDER, "stop")) && !Files.exists(Path.of(FOLDER, process + ".n"))) {
                StringBuilder text = new StringBuilder();
                for (int i = 0; i < NAMES.length; i++) {
                    text.append(process + " " + leads.getAsBoolean() + " " + NAMES[i] + " " + COUNTS[i][0] + " " + COUNTS[i][1] + " " + COUNTS[i][2] + "\n");
                }
                try {
                    Files.writeString(Path.of(FOLDER, process + ".n"), text);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }
}
