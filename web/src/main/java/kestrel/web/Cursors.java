package kestrel.web;

import java.util.Base64;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.ReportCursor;

/** A cursor as text that fits a URL: a version, the cursor, its stamps and a checksum, in Base64. */
final class Cursors {
    /** The first had no stamps. */
    private static final int VERSION = 2;

    private Cursors() {}

    static String write(ReportCursor cursor, Encoder scratch) {
        cursor.write(scratch.clear().u8(VERSION));
        cursor.writeStamps(scratch);
        scratch.i32(Bytes.crc32c(scratch.array(), 0, scratch.size()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(scratch.toArray());
    }

    static ReportCursor read(String text, int shards) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int length = bytes.length - Integer.BYTES;
            if (length > 1
                    && bytes[0] >= 1
                    && bytes[0] <= VERSION
                    && Bytes.getInt(bytes, length) == Bytes.crc32c(bytes, 0, length)) {
                Decoder in = new Decoder().wrap(bytes, 1, length - 1);
                ReportCursor cursor = ReportCursor.read(in).withStampsFrom(in);
                if (cursor.shards() == shards) {
                    return cursor;
                }
            }
        } catch (IllegalArgumentException | MalformedException _) {
            // The same error as for a wrong checksum.
        }
        throw HttpError.malformed("the cursor is damaged, or is not from this venue");
    }
}
