package kestrel.cli.input;

import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** One row of an orders file. Readers reuse it. */
public final class OrderRow {
    public long timeMicros;
    public final Request request = new Request();

    /** Set if the row is well formed, but cannot be put in ticks and lots. */
    public @Nullable Reason rejection;

    /** For {@code UNKNOWN_PAIR}: the name as written, or nothing if it is not safe to export. */
    public String unknownPair = "";
}
