package kestrel.pipeline;

import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A replica's report that its archive has lost entries which it should hold, from {@code first} on. It is the optional
 * end of a {@link Remains} message, and lets a new replica record the same loss, and not take it for expiry.
 */
record OwedGap(Cursor first, Inventory inventory) {
    static @Nullable OwedGap readIfAny(Decoder in) {
        return in.hasRemaining() ? new OwedGap(Cursor.read(in), Inventory.read(in)) : null;
    }

    void write(Encoder out) {
        first.write(out);
        inventory.write(out);
    }
}
