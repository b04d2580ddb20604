package kestrel.cli.warm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells when a JVM's JIT compilers have gone quiet, which ends a warm-up, or are starved of processor time. It reads
 * their threads' times from Linux's {@code /proc}. On other systems they seem quiet.
 */
public final class Compilers {
    public enum Activity {
        QUIET,
        BUSY,
        /** They waited for a core for over a third of their time. */
        STARVED
    }

    /** Of one core. They never stop altogether, since ever rarer code reaches their thresholds. */
    private static final double QUIET_SHARE = 0.25;

    private record Times(long ranNanos, long waitedNanos) {
        static final Times NONE = new Times(0, 0);
    }

    private final Path threads;
    /** Also of threads that have ended, which a JVM's idle compilers do. */
    private final Map<Path, Times> byThread = new HashMap<>();

    private Times before = Times.NONE;
    private long sinceNanos;

    Compilers(Path threads, long nowNanos) {
        this.threads = threads;
        sinceNanos = nowNanos;
    }

    public static Compilers of(long pid) {
        return new Compilers(Path.of("/proc/" + pid + "/task"), System.nanoTime());
    }

    /** Since the last call, or since the JVM started. */
    public Activity activity(long nowNanos) {
        try (Stream<Path> all = Files.list(threads)) {
            all.forEach(this::read);
        } catch (IOException _) {
            return Activity.QUIET;
        }
        Times total = new Times(
                byThread.values().stream().mapToLong(Times::ranNanos).sum(),
                byThread.values().stream().mapToLong(Times::waitedNanos).sum());
        long ranNanos = total.ranNanos - before.ranNanos;
        long waitedNanos = total.waitedNanos - before.waitedNanos;
        long passedNanos = nowNanos - sinceNanos;
        before = total;
        sinceNanos = nowNanos;
        if (ranNanos + waitedNanos < QUIET_SHARE * passedNanos) {
            return Activity.QUIET;
        }
        return 2 * waitedNanos > ranNanos ? Activity.STARVED : Activity.BUSY;
    }

    private void read(Path thread) {
        try {
            if (Files.readString(thread.resolve("comm")).contains("CompilerThre")) {
                String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", 3);
                byThread.put(thread, new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
            }
        } catch (IOException _) {
            // The thread has ended.
        }
    }
}
