package kestrel.operations;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.protocol.Encoder;

/**
 * How much of one funds log a backup takes.
 *
 * @param end the committed part reaches this position
 * @param tail entries after that, which are not known to have committed
 */
record Prefix(long end, List<Held> tail) {
    /** An entry in memory. */
    record Held(long stamp, Encoder payload, Cursor after) {}

    boolean holds(Cursor cursor) {
        return cursor.position() <= end
                || tail.stream().anyMatch(held -> held.after().equals(cursor));
    }
}
