package kestrel.protocol.client;

import kestrel.protocol.Encoder;

/** The limits of frames, and the first bytes of the two kinds that hot paths write without a message object. */
public final class Frames {
    /** It need not rise for a new frame, record, code or tagged field, since clients pass over those that they lack. */
    public static final int VERSION = 3;

    /** In either direction: a partition, then a message of {@code kestrel.protocol.funds}. */
    public static final int FUNDS = 0;

    /** From a gateway: see {@link ReportWriter}. */
    public static final int REPORTS = 1;

    /** The largest frame from a client that has logged on. With its envelope it fits a message to funds. */
    public static final int MAX_CLIENT_BYTES = 512 << 10;

    /** The largest frame from a gateway. One request that sweeps a deep book makes one long frame. */
    public static final int MAX_GATEWAY_BYTES = 256 << 20;

    private Frames() {}

    public static Encoder startFunds(int partition, Encoder out) {
        return out.clear().u8(FUNDS).varint(partition);
    }
}
