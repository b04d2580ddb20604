package kestrel.pipeline;

import kestrel.log.Cursor;
import kestrel.log.Segments;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer that its archive cannot be read at some position, with where its data goes on again. If every
 * replica says so, the gap is lost, and readers skip to {@code next}.
 *
 * @param fileEnd where the bytes of that place's file end, whether or not they can be read
 * @param next the start of the next file in the archive, or of the log
 */
record Remains(long fileEnd, Cursor next) {
    /** Null if that cannot be told, or if the log has the position. This blocks. */
    static @Nullable Remains after(long position, Segments archive, Segments log) {
        long logStart = log.starts().first();
        Long file = archive.starts().higher(position);
        Cursor next = file != null && file < logStart ? archive.startCursor(file) : log.startCursor(logStart);
        return next == null || position >= logStart ? null : new Remains(archive.fileEnd(position), next);
    }

    static Remains read(Decoder in) {
        return new Remains(in.varint(), Cursor.read(in));
    }

    void write(Encoder out) {
        next.write(out.varint(fileEnd));
    }
}
