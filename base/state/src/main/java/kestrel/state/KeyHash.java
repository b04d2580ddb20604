package kestrel.state;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A table's salted hash. It is an object of its own so that another thread can hash keys without reading the table's counters, which would
 * take their cache line from the machine's thread again and again.
 */
final class KeyHash {
    private static final long ODD_A = 0x9E37_79B9_7F4A_7C15L;
    private static final long ODD_B = 0xD6E8_FEB8_6659_FD93L;

    private long saltA = ODD_A;
    private long saltB = ODD_B;

    long of(long keyA, long keyB) {
        return fold(fold(keyA ^ saltA, keyB ^ saltB), ODD_A);
    }

    void salt(long salt) {
        saltA = ODD_A ^ salt;
        saltB = ODD_B ^ fold(salt, ODD_B);
    }

    void saltLike(KeyHash other) {
        saltA = other.saltA;
        saltB = other.saltB;
    }

    void save(Encoder out) {
        out.i64(saltA).i64(saltB);
    }

    void load(Decoder in) {
        saltA = in.i64();
        saltB = in.i64();
    }

    /** Both halves of a 128-bit product, so that every bit depends on all of both factors. */
    private static long fold(long a, long b) {
        return (a * b) ^ Math.multiplyHigh(a, b);
    }
}
