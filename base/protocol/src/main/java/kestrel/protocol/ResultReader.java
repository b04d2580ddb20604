package kestrel.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ResultWriter} wrote. {@link #request} and {@link #pairSeq} hold through a request's events. */
public final class ResultReader {
    private static final Subject[] SUBJECTS = Subject.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private static final Detail[] DETAILS = Detail.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();

    public final Request request = new Request();
    public long pairSeq;
    public final Trade trade = new Trade();
    public final OrderStates states = new OrderStates();
    public final LadderChange ladder = new LadderChange();
    public final PlainResult plain = new PlainResult();
    public final PlainTrade plainTrade = new PlainTrade();

    /** Whose order or request a {@code resting} or {@code done} event is about. */
    public long account;

    public long clientOrderId;
    public Side side = Side.BUY;
    public long released;
    /** Lots open, for {@code resting}. */
    public long quantity;

    public long publicId;

    /** On the {@code done} of a {@code fok}: the resting orders that it looked at, if they were many. */
    public int visitedInVain;

    public Subject subject = Subject.REQUEST;
    public Outcome outcome = Outcome.FILLED;
    public @Nullable Detail detail;
    /** What a {@code PROMPT} answers, unless that is a {@link Prompt}. */
    public @Nullable ValueLimit valueLimit;

    /** Of that limit's setting, or zero. See {@link LaneRecord#NUMBERED_LIMIT}. */
    public long limitNumber;

    /** Zero unless a {@code PROMPT} stands for {@link LaneRecord#STOPS_REST}. */
    public long restUntilMicros;

    public int restingPair;

    /** Set if a {@code PROMPT} stands for this. */
    public @Nullable CascadeMark cascade;

    private final RequestCodec codec = RequestCodec.forAccepted();
    private Decoder in = new Decoder();
    private boolean continued;
    private boolean late;
    private boolean unrequested;
    private @Nullable PhaseChange phase;

    public ResultReader wrap(Decoder entry) {
        in = entry;
        codec.reset();
        unrequested = false;
        late = isAt(ResultWriter.LATE);
        if (late) {
            in.skip(1);
        }
        continued = isAt(ResultWriter.CONTINUED);
        if (continued) {
            in.skip(1);
            codec.read(in.u8(), in, request);
            pairSeq = in.varint();
        }
        return this;
    }

    public boolean hasNext() {
        return in.remaining() > 1 || (in.hasRemaining() && !leavesWork());
    }

    /** Whether {@link #request} began in an earlier entry, so that this one has no {@code REQUEST} record for it. */
    public boolean isContinued() {
        return continued;
    }

    /** Whether the entry is marked as going on with work that was put off. Earlier releases marked none. */
    public boolean isLate() {
        return late;
    }

    /** Whether the record just read belongs to no request: a change of phase, a prompt's answer, a protection's pull, or an event of an uncross. */
    public boolean isUnrequested() {
        return unrequested;
    }

    public PhaseChange phase() {
        return Objects.requireNonNull(phase);
    }

    /** After the last record: whether the shard has put work off, and needs a later stamp to go on. */
    public boolean leavesWork() {
        return isCutShort() || isAt(ResultWriter.MORE_TO_DO);
    }

    /** After the last record: whether the events of {@link #request} go on in the next entry. */
    public boolean isCutShort() {
        return isAt(ResultWriter.CUT_SHORT);
    }

    /** A shortcut past the next request and all its events, which fills only {@link #plain}. If false, use {@link #next}. */
    public boolean nextPlain() {
        boolean taken = plain.read(in, codec);
        continued &= !taken;
        return taken;
    }

    /** The same for a trade of {@link #request} and its maker's {@code done}, which fills only {@link #plainTrade}. */
    public boolean nextPlainTrade() {
        return plainTrade.read(in);
    }

    /**
     * Returns {@code REQUEST}, {@code TRADE}, {@code RESTING}, {@code DONE}, {@code LADDER}, {@code PHASE} or {@code PROMPT}. A trade of an uncross
     * sets {@link #request} to its later order, as if that had just been placed.
     */
    public LaneRecord next() {
        int firstByte = states.readUpToRecord(in, request);
        visitedInVain = 0;
        if (firstByte == ResultWriter.VISITED) {
            visitedInVain = in.count();
            firstByte = states.readUpToRecord(in, request);
        }
        if (detail != null) {
            detail = null;
        }
        if (firstByte == ResultWriter.DETAIL) {
            detail = in.code(DETAILS);
            firstByte = states.readUpToRecord(in, request);
        }
        LaneRecord kind = LaneRecord.read(firstByte, in);
        switch (kind) {
            case REQUEST -> {
                continued = false;
                unrequested = false;
                codec.read(firstByte, in, request);
                pairSeq = in.varint();
            }
            case TRADE -> trade.read(in);
            case RESTING -> readResting(firstByte);
            case DONE -> readDone(firstByte);
            case LADDER -> unrequested = ladder.read(in).trip() != null;
            default -> {
                return readUnrequested(kind);
            }
        }
        return kind;
    }

    /** Whether the order of the current {@code resting} or {@code done} is a stop that has not entered its book. */
    public boolean waits() {
        return states.requester != null && states.requester.waits();
    }

    /** Whether the current {@code done} ends an order, and not a cancel or replace. */
    public boolean endsOrder() {
        return subject != Subject.REQUEST || request.action == Action.NEW;
    }

    /** Whether the current {@code done} is for another account than the request's. */
    public boolean endsOthersOrder() {
        return subject == Subject.MAKER || account != request.account;
    }

    /** Whether the current {@code done} is that of a level which has filled. Levels end in every other way in a {@link #ladder}. */
    public boolean endsLevel() {
        return subject == Subject.MAKER ? trade.makerIsLevel : unrequested && trade.takerIsLevel;
    }

    /** Whether the record just read is part of an order's history: a request for it, or one of its events. */
    public boolean concerns(LaneRecord kind, long owner, long order) {
        boolean requested = request.account == owner && request.order() == order;
        return switch (kind) {
            case REQUEST -> requested;
            case TRADE -> requested || (trade.makerAccount == owner && trade.makerOrder == order);
            case PHASE, PROMPT -> false;
            case LADDER -> ladder.account == owner && ladder.concerns(order);
            default -> account == owner && (clientOrderId == order || (requested && !endsOrder()));
        };
    }

    private boolean isAt(int firstByte) {
        return in.hasRemaining() && (in.array()[in.offset()] & 0xFF) == firstByte;
    }

    private LaneRecord readUnrequested(LaneRecord kind) {
        continued = false;
        unrequested = true;
        switch (kind) {
            case PROMPT, VALUE_LIMIT, NUMBERED_LIMIT, CASCADE, STOPS_REST -> {
                restingPair = kind == LaneRecord.STOPS_REST ? in.count() : 0;
                restUntilMicros = kind == LaneRecord.STOPS_REST ? in.varint() : 0;
                limitNumber = kind == LaneRecord.NUMBERED_LIMIT ? in.varint() : 0;
                valueLimit = kind == LaneRecord.VALUE_LIMIT || limitNumber != 0 ? ValueLimit.read(in) : null;
                cascade = kind == LaneRecord.CASCADE ? CascadeMark.read(in) : null;
                return LaneRecord.PROMPT;
            }
            case PHASE -> phase = PhaseChange.read(in);
            case CROSS -> {
                pairSeq = in.varint();
                request.limit(
                        in.varint(), in.varint(), in.count(), in.code(SIDES), in.code(TIFS), in.varint(), in.varint());
                trade.read(in);
                return LaneRecord.TRADE;
            }
            default -> throw new MalformedException("a shard's log cannot hold " + kind);
        }
        return kind;
    }

    private void readResting(int firstByte) {
        account = request.account;
        clientOrderId = request.order();
        side = request.side;
        quantity = in.varint();
        released = in.varint();
        publicId = (firstByte & ResultWriter.KEPT_PLACE) != 0 ? in.signed() : PublicIds.ofOrder(pairSeq);
    }

    private void readDone(int firstByte) {
        subject = SUBJECTS[firstByte >> ResultWriter.SUBJECT_SHIFT];
        side = (firstByte & ResultWriter.SELL) != 0 ? Side.SELL : Side.BUY;
        outcome = in.openCode(OUTCOMES);
        released = in.varint();
        account = subject == Subject.MAKER ? trade.makerAccount : request.account;
        clientOrderId = switch (subject) {
            case REQUEST -> request.clientOrderId;
            case TARGET -> request.target;
            case MAKER -> trade.makerOrder;
            case OWN_MAKER -> readOwnMaker();
        };
    }

    private long readOwnMaker() {
        long id = in.varint();
        if (id != ResultWriter.ACCOUNT_FOLLOWS) {
            return id;
        }
        account = in.varint();
        return in.varint();
    }
}
