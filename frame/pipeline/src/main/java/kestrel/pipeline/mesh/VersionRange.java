package kestrel.pipeline.mesh;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;

/**
 * The {@link Rulebook#version}s that one end of a link can speak. It writes the first and reads them all, so two ends understand
 * each other if their ranges overlap.
 *
 * @param active the latest that it has heard to be active
 * @param latest the last that its release knows
 */
record VersionRange(int active, int latest) {
    static VersionRange from(Rulebook active) {
        return new VersionRange(active.version(), Rulebook.LATEST.version());
    }

    /** Whether the other end writes what this one cannot read. */
    boolean isBehind(VersionRange other) {
        return latest < other.active;
    }

    Encoder write(Encoder out) {
        return out.varint(active).varint(latest);
    }

    static VersionRange read(Decoder in) {
        return new VersionRange(in.count(), in.count());
    }
}
