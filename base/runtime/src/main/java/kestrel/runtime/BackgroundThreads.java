package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The threads that a loop wakes and does not wait for: workers that snapshot, archive, index, trim and read, and the compilers. Linux may run such a thread on its
 * waker's core and in its place, until the next tick of the scheduler, which can be 4 ms away.
 */
final class BackgroundThreads {
    /** Linux keeps the first 15 characters of a name. */
    private static final Pattern NAMES = Pattern.compile(
            "snapshots|archive|order-index|ledger-index|log-upkeep|log-reader|host-tuner|C[12] CompilerThre");

    private Set<Integer> known = Set.of();

    void step(Linux linux) {
        Set<Integer> present = Set.copyOf(Linux.threadIds());
        for (int threadId : present) {
            if (!known.contains(threadId) && NAMES.matcher(nameOf(threadId)).matches()) {
                linux.wakeGently(threadId);
            }
        }
        known = present;
    }

    private static String nameOf(int threadId) {
        try {
            return Files.readString(Path.of("/proc/self/task/" + threadId + "/comm"))
                    .strip();
        } catch (IOException _) {
            return "";
        }
    }
}
