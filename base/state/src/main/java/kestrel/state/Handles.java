package kestrel.state;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

/**
 * A <em>handle</em> is a row that has been found: the address of its first field (48 bits), how many fields may be read (8), and how
 * many written (8). So a field beyond the row, a write that a snapshot would miss, or a slot in place of a handle stops the process.
 */
final class Handles {
    static final int ADDRESS_BITS = 48;

    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final int WRITABLE_SHIFT = 56;
    private static final int MOST_FIELDS = 0xFF;

    private Handles() {}

    /** What makes an address a handle. */
    static long rights(int readable, int writable) {
        return (long) Math.min(readable, MOST_FIELDS) << ADDRESS_BITS
                | (long) Math.min(writable, MOST_FIELDS) << WRITABLE_SHIFT;
    }

    static long field(long handle, int field) {
        return getLong(address(handle, field, ADDRESS_BITS));
    }

    static void setField(long handle, int field, long value) {
        putLong(address(handle, field, WRITABLE_SHIFT), value);
    }

    private static long address(long handle, int field, int countShift) {
        if (!Rows.isWithin(field, (int) (handle >>> countShift) & MOST_FIELDS)) {
            throw Invariant.broken("a handle allows what is done with it");
        }
        return (handle & ADDRESS_MASK) + (long) field * Long.BYTES;
    }
}
