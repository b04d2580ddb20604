package kestrel.pipeline;

import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Segments;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * One archived file that a replica remembers having seen: its start, and the time of its first entry. If it disappears
 * before that time has expired, the archive has lost data. See {@link ArchiveLandmarks}.
 */
public record Landmark(Cursor start, long micros) {
    /** One file of each such span is remembered. The archive is kept that much longer than its days, so none of those goes unnoticed. */
    private static final long SPAN_MICROS = Tuning.CHECKPOINT_MICROS;

    private static final int PROBE_BYTES = 4096;

    /** Null if the file cannot be read. It blocks. */
    static @Nullable Landmark at(Segments files, long position) {
        Cursor start = files.startCursor(position);
        long micros = start == null ? Long.MAX_VALUE : microsAt(files, start);
        return start == null || micros == Long.MAX_VALUE ? null : new Landmark(start, micros);
    }

    /** The time of a file's first entry, or {@link Long#MAX_VALUE} if that cannot be read. It blocks. */
    public static long microsAt(Segments files, Cursor start) {
        Block block = new Block(0);
        return files.readAfter(start, Long.MAX_VALUE, PROBE_BYTES, block) ? microsAt(block, start) : Long.MAX_VALUE;
    }

    public static long microsAt(Block block, Cursor entry) {
        return Stamp.micros(new Entry().read(block, entry.position()).stamp());
    }

    static Landmark read(Decoder in) {
        long micros = in.varint();
        return new Landmark(Cursor.read(in), micros);
    }

    void write(Encoder out) {
        start.write(out.varint(micros));
    }

    long span() {
        return micros / SPAN_MICROS;
    }

    long position() {
        return start.position();
    }
}
