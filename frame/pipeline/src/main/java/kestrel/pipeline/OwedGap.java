package kestrel.pipeline;

import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Follows a copy's {@link Remains} if it lacks entries that it answers for, from {@code first} on. */
record OwedGap(Cursor first, Inventory inventory) {
    static @Nullable OwedGap readIfAny(Decoder in) {
        return in.hasRemaining() ? new OwedGap(Cursor.read(in), Inventory.read(in)) : null;
    }

    void write(Encoder out) {
        first.write(out);
        inventory.write(out);
    }
}
