package kestrel.protocol;

/**
 * What a lane's slice of a funds batch, and a lane's own log, are made of. Ordinals are stored, so new ones go last. Each of the
 * first eight but a request starts with its ordinal shifted left by two, with flags in the top three bits. Any later one starts
 * with {@link #ESCAPE} and its ordinal.
 */
public enum LaneRecord {
    /** An accepted request. In a shard's log, its pair sequence number and then its events follow. */
    REQUEST,
    TRADE,
    RESTING,
    DONE,
    /** Lists a pair or changes its terms. Goes to the pair's shard and to the transfer lane. */
    PAIR,
    /** A deposit or a withdrawal, in the transfer lane. */
    TRANSFER,
    /** What an operator did, in the transfer lane. A shard gets only the one that brings it back. */
    OPERATION,
    /** Gives a shard that has put work off a stamp at which to go on. Only in slices: a log has other uses for the code. */
    RESUME,
    /** A {@link Prompt} in a slice. In a shard's log it has no fields, and says that one has been dealt with. */
    PROMPT,
    /** A {@link PhaseChange}, in a shard's log. */
    PHASE,
    /** A trade of an uncross, with the terms of its later order. {@link ResultReader} gives it as a {@link #TRADE}. */
    CROSS,
    /** A {@link LadderChange}, in a shard's log. */
    LADDER,
    /** A {@link ValueLimit} in a slice, and its answer in a shard's log, which {@link ResultReader} gives as a {@link #PROMPT}. */
    VALUE_LIMIT,
    /** A {@link CascadeMark}, in a shard's log. {@link ResultReader} gives it as a {@link #PROMPT}. */
    CASCADE,
    /** In a slice, from the order log: accounts whose orders must end, since their timers are due and their partition is away. */
    STRANDED,
    /** In a slice: a {@link Prompt} that gets no answer, from another partition than the one that should have ended a pause. */
    END_PAUSE,
    /** In a slice, while a partition is away: has the shard end orders whose expiry time has come. It gets no answer. */
    END_EXPIRED,
    /**
     * A {@link ValueLimit}, after the number of its setting among all that a shard has had, which is the same on every shard. In a
     * shard's log it is the answer to that setting, and is given as a {@link #PROMPT}. In a slice it is a trip from another partition
     * than the account's, and gets no answer.
     */
    NUMBERED_LIMIT,
    /** In a shard's log: a pair has triggered stops that rest, and the time at which it wants a {@link Prompt}. It is given as a {@link #PROMPT}. */
    STOPS_REST,
    /** In a slice, from the order log: a stopgap that halts one pair or all, which partition 0 has yet to tell the shards of. */
    STOPGAP;

    static final int ESCAPE = 7 << 5;

    private static final int SHORT_CODES = 8;
    private static final LaneRecord[] VALUES = values();

    /** For a record of a slice: whether its partition counts on a result. */
    public boolean isAwaited() {
        return switch (this) {
            case RESUME, STRANDED, END_PAUSE, END_EXPIRED, NUMBERED_LIMIT, STOPGAP -> false;
            default -> true;
        };
    }

    /** Starts a record that has no flags. */
    Encoder start(Encoder out) {
        return ordinal() < SHORT_CODES ? out.u8(firstByte()) : out.u8(ESCAPE).varint(ordinal());
    }

    /** Only of the first eight. */
    int firstByte() {
        return ordinal() << 2;
    }

    /** The kind of record that starts with a byte that the caller has taken. It takes the rest of an escaped code. */
    static LaneRecord read(int firstByte, Decoder in) {
        if (RequestCodec.startsRequest(firstByte)) {
            return REQUEST;
        }
        int code = (firstByte >> 2) & 7;
        return code != 0 ? VALUES[code] : readEscaped(firstByte, in);
    }

    private static LaneRecord readEscaped(int firstByte, Decoder in) {
        int code = firstByte == ESCAPE ? in.count() : 0;
        if (code < SHORT_CODES) {
            throw new MalformedException("unknown lane record " + firstByte);
        } else if (code >= VALUES.length) {
            throw UnknownFormatException.ofCode("record", code, "a lane");
        }
        return VALUES[code];
    }
}
