package kestrel.cli.warm;

import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;

/** How much one JVM has logged as a leader, in the real cluster or in a warm-up's. Only that work compiles a leader's code. */
final class LeadingPractice {
    /** About a hundred thousand requests. */
    static final long ENOUGH_BYTES = 4 << 20;

    private long bytes;
    /** Where the log ended at the last sample, if the member led then. */
    private long lastEnd = -1;

    /** Call it again and again for one member, and {@link #changeMember} before turning to another. */
    void sample(ProcessStatus status) {
        sample(
                status.leader(),
                status.services().stream().mapToLong(ServiceStatus::end).max().orElse(-1));
    }

    void sample(boolean leads, long logEnd) {
        long end = leads ? logEnd : -1;
        if (lastEnd >= 0 && end > lastEnd) {
            bytes += end - lastEnd;
        }
        lastEnd = end;
    }

    void changeMember() {
        lastEnd = -1;
    }

    boolean isEnough() {
        return bytes >= ENOUGH_BYTES;
    }

    long bytes() {
        return bytes;
    }
}
