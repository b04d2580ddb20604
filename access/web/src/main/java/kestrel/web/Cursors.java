package kestrel.web;

import java.util.Base64;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.ReportCursor;

/** A cursor as text that fits a URL: a version, the cursor, its stamps, its history and a checksum, in Base64. */
final class Cursors {
    /** Version 1 had no stamps, and version 2 no history or transfer lane. */
    private static final int VERSION = 3;

    private static final int LENGTHS = 128;
    private static final Base64.Encoder BASE_64 = Base64.getUrlEncoder().withoutPadding();

    private final Encoder scratch = new Encoder();
    /** The encoder takes only whole arrays, and cursors differ by a few bytes in length. */
    private final byte[][] plainByLength = new byte[LENGTHS][0];

    private byte[] text = {};

    /** Writes the field {@code cursor}. */
    Json write(ReportCursor cursor, Json out) {
        cursor.write(scratch.clear().u8(VERSION));
        cursor.writeStamps(scratch);
        cursor.writeLane(scratch.signed(cursor.history()));
        scratch.i32(Bytes.crc32c(scratch.array(), 0, scratch.size()));
        byte[] plain = plainByLength[scratch.size() % LENGTHS];
        if (plain.length != scratch.size()) {
            plain = new byte[scratch.size()];
            plainByLength[plain.length % LENGTHS] = plain;
            text = text.length < 2 * plain.length ? new byte[4 * plain.length] : text;
        }
        System.arraycopy(scratch.array(), 0, plain, 0, plain.length);
        return out.text("cursor", text, BASE_64.encode(plain, text));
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
                    return cursor.inHistory(bytes[0] < 3 ? History.FIRST : in.signed())
                            .withLaneFrom(in);
                }
            }
        } catch (IllegalArgumentException | MalformedException _) {
            // The same error as for a wrong checksum.
        }
        throw HttpError.malformed("the cursor is damaged, or is not from this venue");
    }
}
