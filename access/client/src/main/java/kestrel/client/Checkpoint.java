package kestrel.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.ReportCursor;

/** What a restarted client needs: the session id, the cursor and the open requests. It holds no secret. */
public final class Checkpoint {
    /** Version 1 had no stamps in its cursor, and no last flag. Version 2 had no history, transfer lane or unsent requests. Version 3 had no locks. */
    private static final int VERSION = 4;

    record Contents(
            long session,
            ReportCursor cursor,
            List<Attachment> attachments,
            boolean sweepIsDue,
            Collection<Unsent> unsent) {}

    @FunctionalInterface
    interface Attachments {
        Attachment create(int partition, long session);
    }

    private final byte[] bytes;

    private Checkpoint(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Throws {@link MalformedException} if the bytes are damaged or of another version. */
    public static Checkpoint fromBytes(byte[] saved) {
        int length = saved.length - Integer.BYTES;
        if (length < 1 || Bytes.getInt(saved, length) != Bytes.crc32c(saved, 0, length)) {
            throw new MalformedException("the checkpoint is damaged");
        }
        if (saved[0] < 1 || saved[0] > VERSION) {
            throw new MalformedException("unknown checkpoint version " + saved[0]);
        }
        return new Checkpoint(saved.clone());
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    /** How far the reports had been taken from each shard's log. */
    public ReportCursor cursor() {
        Decoder in = body();
        in.i64();
        return readCursor(in);
    }

    static Checkpoint of(Contents contents) {
        Encoder out = new Encoder().u8(VERSION).i64(contents.session);
        contents.cursor.write(out);
        contents.cursor.writeStamps(out);
        contents.cursor.writeLane(out.signed(contents.cursor.history()));
        out.list(contents.attachments, Attachment::write).flag(contents.sweepIsDue);
        out.list(contents.unsent, Unsent::write);
        return new Checkpoint(out.i32(Bytes.crc32c(out.array(), 0, out.size())).toArray());
    }

    Contents open(Attachments factory) {
        Decoder in = body();
        long session = in.i64();
        ReportCursor cursor = readCursor(in);
        List<Attachment> attachments = new ArrayList<>();
        for (int partition = 0, count = in.count(); partition < count; partition++) {
            attachments.add(factory.create(partition, session));
            attachments.getLast().restore(in, bytes[0] > 3);
        }
        boolean sweepIsDue = in.hasRemaining() && in.flag();
        return new Contents(session, cursor, attachments, sweepIsDue, hasHistory() ? in.list(Unsent::read) : List.of());
    }

    private ReportCursor readCursor(Decoder body) {
        ReportCursor cursor = ReportCursor.read(body);
        if (bytes[0] > 1) {
            cursor.withStampsFrom(body);
        }
        return hasHistory() ? cursor.inHistory(body.signed()).withLaneFrom(body) : cursor.inHistory(History.FIRST);
    }

    private boolean hasHistory() {
        return bytes[0] > 2;
    }

    private Decoder body() {
        return new Decoder().wrap(bytes, 1, bytes.length - 1 - Integer.BYTES);
    }
}
