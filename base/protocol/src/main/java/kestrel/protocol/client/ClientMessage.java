package kestrel.protocol.client;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;

/** A frame from a client, other than {@link Frames#FUNDS}. */
public sealed interface ClientMessage {
    void write(Encoder out);

    /** Reads the rest of a frame whose first byte is {@code type}. */
    static ClientMessage read(int type, Decoder in) {
        ClientMessage message = switch (type) {
            case Logon.TYPE -> Logon.read(in);
            case Subscribe.TYPE -> Subscribe.read(in);
            case Ping.TYPE -> new Ping();
            case Sync.TYPE -> new Sync(in.varint(), in.list(Decoder::varint));
            default -> throw new MalformedException("unknown frame type " + type);
        };
        if (in.hasRemaining()) {
            throw new MalformedException("bytes follow the end of a message");
        }
        return message;
    }

    /**
     * The first frame of a connection.
     *
     * @param knownVenue the venue version whose listing the client has, or -1
     * @param history the one that the client's session or cursor belongs to, or {@link History#UNKNOWN}, which is not sent
     */
    record Logon(int version, String keyId, String secret, long knownVenue, long history) implements ClientMessage {
        static final int TYPE = 'K';

        /** Of a client that brings no session and no cursor. */
        public Logon(int version, String keyId, String secret, long knownVenue) {
            this(version, keyId, secret, knownVenue, History.UNKNOWN);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(version).text(keyId).text(secret).signed(knownVenue);
            if (history != History.UNKNOWN) {
                out.varint(history);
            }
        }

        private static Logon read(Decoder in) {
            int version = in.count();
            if (version != Frames.VERSION) {
                // Another version may have other fields, and deserves a better answer than "malformed".
                in.skip(in.remaining());
                return new Logon(version, "", "", -1);
            }
            return new Logon(
                    version, in.text(), in.text(), in.signed(), in.hasRemaining() ? in.varint() : History.UNKNOWN);
        }

        @Override
        public String toString() {
            return "Logon[version=" + version + ", keyId=" + keyId + "]";
        }
    }

    /**
     * Starts the reports, once a connection. Where the cursor is unset they start at the gateway's own position.
     *
     * @param notices whether the client takes {@link GatewayMessage.Notices}, which it says by giving its place in their lane
     * @param copyCost above 1 for an API, which spends so many times as much of its time on a report as the gateway's loop does
     */
    record Subscribe(Accounts accounts, ReportCursor cursor, boolean notices, int copyCost) implements ClientMessage {
        static final int TYPE = 2;

        @Override
        public void write(Encoder out) {
            accounts.write(out.u8(TYPE));
            cursor.write(out);
            cursor.writeStamps(out);
            if (notices) {
                cursor.writeLane(out);
                if (copyCost > 1) {
                    out.u8(copyCost);
                }
            }
        }

        public Subscribe(Accounts accounts, ReportCursor cursor) {
            this(accounts, cursor, true, 1);
        }

        private static Subscribe read(Decoder in) {
            Accounts accounts = Accounts.read(in);
            ReportCursor cursor = ReportCursor.read(in).withStampsFrom(in);
            boolean notices = in.hasRemaining();
            return new Subscribe(
                    accounts, cursor.withLaneFrom(in), notices, in.hasRemaining() ? Math.max(1, in.u8()) : 1);
        }
    }

    /** Answered by {@link GatewayMessage.Status}. */
    record Ping() implements ClientMessage {
        static final int TYPE = 3;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE);
        }
    }

    /** Answered by {@link GatewayMessage.Synced} after each shard's reports up to its stamp. Replaces any before it. */
    record Sync(long id, List<Long> stamps) implements ClientMessage {
        static final int TYPE = 4;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(id).list(stamps, (stamp, to) -> to.varint(stamp));
        }
    }
}
