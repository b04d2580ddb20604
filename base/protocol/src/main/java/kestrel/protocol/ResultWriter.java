package kestrel.protocol;

/**
 * Writes one entry of a shard's log: the results of one slice. Each request is followed by its events, in this order:
 * each trade, with the maker's {@code done} if it filled; the order's {@code resting} or {@code done}; and last the
 * {@code done} of a cancel or replace.
 *
 * <p>A removal whose order had gone has a pair sequence number of zero, and no events.
 *
 * <p>Changes of phase and the trades of an uncross stand between requests. Each such trade is followed by its orders' {@code done}s.
 *
 * <p>A shard that has more to do than fits an entry ends it with one byte that says so. If that cuts a request short, the
 * next entry starts by naming it again. Since 0.5.0, one byte before all else marks an entry that goes on with work put off.
 *
 * <p>{@code released} is always in units of the asset that the side pays, going back from locked to available.
 */
public final class ResultWriter {
    static final int SELL = 1 << 5;
    static final int SUBJECT_SHIFT = 6;
    static final int KEPT_PLACE = 1 << 6;

    static final int CONTINUED = OrderState.OF_REQUESTER | 2 << 5;
    static final int CUT_SHORT = OrderState.OF_REQUESTER | 3 << 5;
    static final int MORE_TO_DO = OrderState.OF_REQUESTER | 4 << 5;
    static final int VISITED = OrderState.OF_REQUESTER | 5 << 5;

    static final int LATE = OrderState.OF_REQUESTER | 6 << 5;
    static final int DETAIL = OrderState.OF_REQUESTER | 7 << 5;
    /** In place of an order's id: its account and then its id follow. */
    static final long ACCOUNT_FOLLOWS = 0;

    private static final int NOWHERE = -1;

    private final RequestCodec codec = RequestCodec.forAccepted();
    private Encoder out = new Encoder();
    private byte[] slice = {};
    /** Where in the slice the request starts that was written as differences from this entry's last. */
    private int inStepAt = NOWHERE;

    private int nextStart = NOWHERE;
    private int nextEnd;

    // Where in the entry the last request lies.
    private int requestStart;
    private int requestEnd;

    private int tradeStart;

    /** Has the texts of the request that a reader of the entry is at, as long as {@link #isNamed}. */
    private final Request names = new Request();

    private final Label stateLabel = new Label();

    private boolean isNamed;
    private boolean refersToNames;

    public ResultWriter wrap(Encoder entry) {
        out = entry;
        codec.reset();
        inStepAt = NOWHERE;
        isNamed = false;
        return this;
    }

    /** Whether a state's label that its request already has is left out. Releases before 0.7.0 repeat it. */
    public void referToNames(boolean refers) {
        refersToNames = refers;
    }

    /** Lets an entry that is still empty copy its requests from a slice, for as long as it has just the slice's own. */
    public void follow(Decoder unread) {
        slice = unread.array();
        inStepAt = out.isEmpty() ? unread.offset() : NOWHERE;
    }

    /** Says which bytes of that slice the next {@link #request} was read from. */
    public void nextIsAt(int start, int end) {
        nextStart = start;
        nextEnd = end;
    }

    public void request(Request request, long pairSeq) {
        requestStart = out.size();
        boolean inStep = inStepAt != NOWHERE && nextStart == inStepAt;
        // The slice may have one that is marked once as ShortNames, which clients do not read.
        if (inStep && request.isOnlyNamed() && !request.once()) {
            out.raw(slice, nextStart, nextEnd - nextStart);
            codec.remember(request);
        } else {
            codec.write(request, out);
        }
        isNamed = refersToNames && request.has(OptionValues.LABEL | OptionValues.TARGET_NAME);
        if (isNamed) {
            names.copyFrom(request);
        }
        inStepAt = inStep ? nextEnd : NOWHERE;
        nextStart = NOWHERE;
        requestEnd = out.varint(pairSeq).size();
    }

    /** Takes the last request back if it has had no event, and returns whether it did. Only {@link #putOff} may follow. */
    public boolean withdrawRequest() {
        boolean isBare = out.size() == requestEnd;
        if (isBare) {
            out.rewind(requestStart);
        }
        return isBare;
    }

    /** Starts an entry that may hold the results of slices from before its stamp. */
    public void late() {
        out.u8(LATE);
    }

    /** Starts an entry whose first events are those of a request that the last one cut short. */
    public void continued(Request request, long pairSeq) {
        out.u8(CONTINUED);
        request(request, pairSeq);
    }

    /** Ends an entry that leaves work undone, which may include the rest of its last request. */
    public void putOff(boolean cutsShort) {
        out.u8(cutsShort ? CUT_SHORT : MORE_TO_DO);
    }

    /** Goes before the end of a {@code fok} that looked at many orders and traded with none. */
    public void visitedInVain(int orders) {
        out.u8(VISITED).varint(orders);
    }

    /** Goes before the order's state and its {@code done}. */
    public void detail(Detail detail) {
        out.u8(DETAIL).code(detail);
    }

    public void phase(PhaseChange change) {
        change.write(LaneRecord.PHASE.start(out));
    }

    /** Comes before the {@code done} of its request, if it has one. */
    public void ladder(LadderChange change) {
        change.write(LaneRecord.LADDER.start(out));
    }

    /** The number is that of a {@link LaneRecord#NUMBERED_LIMIT}. It is zero for a trip, and under the rules before 0.8. */
    public void answer(ValueLimit limit, long number) {
        limit.write(
                number == 0
                        ? LaneRecord.VALUE_LIMIT.start(out)
                        : LaneRecord.NUMBERED_LIMIT.start(out).varint(number));
    }

    public void cascade(CascadeMark mark) {
        mark.write(LaneRecord.CASCADE.start(out));
    }

    public void stopsRest(int pair, long untilMicros) {
        LaneRecord.STOPS_REST.start(out).varint(pair).varint(untilMicros);
    }

    public void answerPrompt() {
        LaneRecord.PROMPT.start(out);
    }

    /** A trade of an uncross. Its later order takes the place of a request, also in the events that follow. */
    public void cross(Request later, long pairSeq, Trade trade) {
        isNamed = false;
        tradeStart = out.size();
        LaneRecord.CROSS.start(out).varint(pairSeq).varint(later.account).varint(later.clientOrderId);
        out.varint(later.pair)
                .code(later.side)
                .code(later.tif)
                .varint(later.price)
                .varint(later.quantity);
        trade.write(out);
    }

    /** Goes before an event of the request's order, if that is tracked. */
    public void orderState(OrderState state) {
        stateLabel.set(state.label());
        orderState(stateLabel, state.price(), state.total(), state.filled(), state.filledValue(), state.conditions());
    }

    /** The same, from the parts of an {@link OrderState}. */
    public void orderState(Label label, long price, long total, long filled, long filledValue, Conditions conditions) {
        startState(OrderState.OF_REQUESTER, conditions);
        boolean mayRefer = isNamed && !label.isEmpty();
        if (mayRefer && names.label().isSameAs(label)) {
            out.u8(OrderStates.OWN_LABEL);
        } else if (mayRefer && names.targetName().isSameAs(label)) {
            out.u8(OrderStates.TARGETS_NAME);
        } else {
            label.write(out);
        }
        OrderState.writeNumbers(price, total, filled, OrderState.valueOrStopPrice(filledValue, conditions), out);
    }

    /** Goes before a trade with a tracked maker, and before that maker's {@code done}. */
    public void makerState(OrderState state) {
        startState(OrderState.OF_MAKER, state.conditions());
        state.write(out);
    }

    private void startState(int firstByte, Conditions conditions) {
        out.u8(firstByte);
        if (conditions.needOwnRecord()) {
            conditions.write(out.u8(OrderStates.WITH_CONDITIONS));
        }
    }

    public void trade(Trade trade) {
        tradeStart = out.size();
        trade.write(out.u8(LaneRecord.TRADE.firstByte()));
    }

    /** Follows {@link #trade} or {@link #cross} at once. */
    void copyLastTrade(Encoder to) {
        to.raw(out.array(), tradeStart, out.size() - tradeStart);
    }

    /** The request's order is on the book at the request's price, with {@code quantity} lots open. After a state with a stop price, it waits instead. */
    public void resting(long quantity, long released) {
        out.u8(LaneRecord.RESTING.firstByte()).varint(quantity).varint(released);
    }

    /** The same, for an order that has kept its place, or whose id is not the one that {@link PublicIds#ofOrder} gives. Zero is none. */
    public void restingAs(long quantity, long released, long publicId) {
        if (publicId == 0) {
            resting(quantity, released);
        } else {
            out.u8(LaneRecord.RESTING.firstByte() | KEPT_PLACE)
                    .varint(quantity)
                    .varint(released)
                    .signed(publicId);
        }
    }

    public void done(Subject subject, Side side, Outcome outcome, long released) {
        out.u8(LaneRecord.DONE.firstByte() | (side == Side.SELL ? SELL : 0) | subject.ordinal() << SUBJECT_SHIFT);
        out.code(outcome).varint(released);
    }

    public void ownMakerDone(long clientOrderId, Side side, long released) {
        done(Subject.OWN_MAKER, side, Outcome.SELF_TRADE, released);
        out.varint(clientOrderId);
    }

    /** The same, for an order of another account of the request's firm. */
    public void firmMakerDone(long account, long clientOrderId, Side side, long released) {
        ownMakerDone(ACCOUNT_FOLLOWS, side, released);
        out.varint(account).varint(clientOrderId);
    }
}
