package kestrel.protocol.client;

import kestrel.protocol.MalformedException;
import kestrel.protocol.RequestCodec;
import kestrel.protocol.Side;

/** What a frame of reports is made of. Any record but the first kind starts with its ordinal shifted left by two. */
public enum ReportRecord {
    /** A request of a subscribed account, and its pair sequence number. Its events follow. */
    ACCEPTED,
    /** The pair and sequence number of someone else's request, whose effects on subscribed makers follow. */
    CAUSE,
    TAKER_FILL,
    MAKER_FILL,
    RESTING,
    DONE,
    /** As {@link #ACCEPTED}, for a request whose events began in an earlier frame. It is written as that, with a negative number. */
    CONTINUED,
    /** A zero byte and a blob, which starts with its kind. Clients pass over the kinds that they lack. */
    LATER,
    /** One of those kinds: a {@link Notice.PhaseChanged}. */
    PHASE,
    /** Another: a {@link kestrel.protocol.LadderChange}. */
    LADDER,
    /** Another: a {@link kestrel.protocol.CascadeMark}. */
    CASCADE;

    /** Another of them: the {@link kestrel.protocol.Detail} of the next {@code done}. */
    static final int DETAIL_KIND = 0;

    // Notices have the kinds in between.
    static final int LADDER_KIND = 64;
    /** Says that the next maker's fill, and its {@code done}, are a level's. */
    static final int LEVEL_KIND = 65;

    static final int CASCADE_KIND = 66;

    /** The rebate of the next maker's fill. */
    static final int REBATE_KIND = 80;

    /** A {@link FirmEnd}, as gateways of 0.7.0 write it. */
    static final int FIRM_DONE_KIND = 81;

    /** The public id of the next resting order, if its pair sequence number does not give it, or of the part that the next maker's fill shows. */
    static final int KEPT_PLACE_KIND = 82;

    /** As {@link #FIRM_DONE_KIND}, for a level. */
    static final int FIRM_LADDER_KIND = 83;

    /** The {@link kestrel.protocol.Conditions} of the next state. */
    static final int CONDITIONS_KIND = 84;

    /** What the request that this frame goes on with locked. Its earlier pieces may have had no event to report that with. */
    static final int CONTINUED_LOCK_KIND = 85;

    /** The first byte of the entry's stamp, which comes before the records. */
    static final int STAMP = 6 << 2;

    /** On a maker's fill: the order's whole quantity follows. */
    static final int WITH_TOTAL = 1 << 6;

    /** On a maker's fill: it is of an uncross, where it stands for either side. Whether it made the trade follows, and the time. */
    static final int IN_UNCROSS = 1 << 7;

    static final int SELL = 1 << 5;
    static final int SUBJECT_SHIFT = 6;

    private static final ReportRecord[] VALUES = values();

    int firstByte(Side side) {
        return ordinal() << 2 | (side == Side.SELL ? SELL : 0);
    }

    static ReportRecord of(int firstByte) {
        if (RequestCodec.startsRequest(firstByte)) {
            return ACCEPTED;
        }
        if (firstByte == 0) {
            return LATER;
        }
        int code = (firstByte >> 2) & 7;
        if (code == 0 || code >= CONTINUED.ordinal()) {
            throw new MalformedException("unknown report record " + firstByte);
        }
        return VALUES[code];
    }
}
