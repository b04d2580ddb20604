package kestrel.protocol;

/**
 * Moves between a value of up to 56 bits and the eight bytes of its varint, seven bits to a byte. It uses shifts, since
 * {@link Long#expand} and {@link Long#compress} are slow on processors with no instruction for them.
 */
final class Varints {
    /** The bit of each byte which says that another follows. */
    static final long MORE = 0x8080_8080_8080_8080L;

    private Varints() {}

    static long spread(long value) {
        long halves = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
        long quarters = (halves & 0x0000_3FFF_0000_3FFFL) | (halves & 0x0FFF_C000_0FFF_C000L) << 2;
        return (quarters & 0x007F_007F_007F_007FL) | (quarters & 0x3F80_3F80_3F80_3F80L) << 1;
    }

    static long gather(long bytes) {
        long quarters = (bytes & 0x007F_007F_007F_007FL) | (bytes & 0x7F00_7F00_7F00_7F00L) >>> 1;
        long halves = (quarters & 0x0000_3FFF_0000_3FFFL) | (quarters & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (halves & 0x0FFF_FFFFL) | (halves & 0x0FFF_FFFF_0000_0000L) >>> 4;
    }
}
