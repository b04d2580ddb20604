package kestrel.pipeline.health;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** The positions of a log, up to but not including {@code end}, that an archive lacks. */
public record Hole(long start, long end) {
    static Hole read(Decoder in) {
        return new Hole(in.varint(), in.varint());
    }

    void write(Encoder out) {
        out.varint(start).varint(end);
    }

    public boolean covers(Hole other) {
        return start <= other.start && other.end <= end;
    }
}
