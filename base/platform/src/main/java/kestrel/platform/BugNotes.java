package kestrel.platform;

import java.io.PrintWriter;
import java.io.StringWriter;

/**
 * Writes the stack trace of an exception in an API to the diagnostic log, at most once in ten seconds. A client may be
 * able to trigger the same bug again and again, which must not fill the disk.
 */
public final class BugNotes {
    private static final long GAP_NANOS = 10_000_000_000L;

    private final Platform platform;
    private long nextNanos;

    public BugNotes(Platform platform) {
        this.platform = platform;
    }

    public void note(Throwable bug) {
        if (platform.nanos() >= nextNanos) {
            nextNanos = platform.nanos() + GAP_NANOS;
            StringWriter trace = new StringWriter();
            bug.printStackTrace(new PrintWriter(trace));
            platform.note("an API failed on a request: " + trace);
        }
    }
}
