package kestrel.replication.consensus;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A fencing token for a member's name, which rises with each recovery. It tells a member's present process from an old
 * or cloned machine, which names, addresses and disks cannot do, since all of those can be copied.
 *
 * @param run drawn at random when the process starts, so that two machines which take the same number still differ
 */
record Incarnation(long number, long run) {
    static final Incarnation NONE = new Incarnation(0, 0);

    boolean isAfter(Incarnation other) {
        return number > other.number || (number == other.number && run > other.run);
    }

    void write(Encoder out) {
        out.varint(number).i64(run);
    }

    static Incarnation read(Decoder in) {
        return new Incarnation(in.varint(), in.i64());
    }
}
