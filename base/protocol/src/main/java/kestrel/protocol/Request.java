package kestrel.protocol;

/** An order, cancel or replace. Mutable so that hot paths can reuse one; fields that don't apply are zero. */
public final class Request {
    /** As the pair of a mass cancel, or of a question about open orders. */
    public static final int ALL_PAIRS = -1;

    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();

    /** Never written. */
    private static final OptionValues NO_VALUES = new OptionValues();

    public Action action = Action.NEW;
    public long account;
    public long clientOrderId;
    public int pair;
    /** On an accepted replace, funds sets this to the target's side. */
    public Side side = Side.BUY;

    /** A FIX replace that is post only takes nothing, whatever its order is. A replace may repeat a stop's {@code IOC} or {@code FOK}. */
    public TimeInForce tif = TimeInForce.GTC;

    public boolean market;
    /** In ticks. */
    public long price;
    /** In lots. For a replace, the new total including what has filled. Zero for a buy {@link #isByAmount by amount}. */
    public long quantity;
    /** The client order id that a cancel or replace acts on. */
    public long target;
    /** Quote units that a market buy may spend, or zero for all that is available. */
    public long maxSpend;

    /** Set by funds: the partition's short number for the session that sent this. */
    public int session;
    /** The request's number in its session and partition, from 1. */
    public long number;
    /** Set by funds: the units of the paid asset that this request added to the account's locks. A quote has its bids' here. */
    public long locked;

    /**
     * Only for {@link Action#REMOVE}. One that a mass cancel caused has that request's id, session and number, and as its
     * quantity the number of removals that the request caused.
     */
    public Removal removal = Removal.MASS_CANCEL;

    /**
     * Set by funds, on an order with an expiry time, if logical time is already past that and the clock is not. The shard
     * then leaves the expiry to funds' timer.
     */
    public boolean expiresByTimer;

    /**
     * For a request marked once: this is a retry, and never acts. Funds answers {@link Reason#REPEATED} with the first sending's fate,
     * or {@link Reason#NOT_RECEIVED}, which uses up the id. A single cancel ignores it.
     */
    public boolean resent;

    /**
     * For a resent request: when it was first sent, in microseconds since the Unix epoch, or zero. Without it, funds answers
     * {@link Reason#TOO_OLD} unless the id is higher than all of the account's that it has forgotten.
     */
    public long firstSentMicros;

    /** Set by funds on a cancel beyond its key's rate, which gets in only as its order's last, or such a mass cancel, which must take an order. It is neither sent nor logged. */
    public boolean pastRate;

    /** Which options it has: see {@link OptionValues}. */
    int flags;

    private OptionValues values = NO_VALUES;

    public Request limit(long account, long id, int pair, Side side, TimeInForce tif, long price, long quantity) {
        reset(Action.NEW, account, id, pair);
        this.side = side;
        this.tif = tif;
        this.price = price;
        this.quantity = quantity;
        return this;
    }

    public Request market(long account, long id, int pair, Side side, long quantity, long maxSpend) {
        limit(account, id, pair, side, TimeInForce.IOC, 0, quantity);
        this.market = true;
        this.maxSpend = maxSpend;
        return this;
    }

    /** Buys as many whole lots at the market as these units of the quote asset pay for. */
    public Request buyFor(long account, long id, int pair, long units) {
        return market(account, id, pair, Side.BUY, 0, units);
    }

    /** An order whose amounts have yet to be set. */
    public Request ofType(long account, long id, int pair, Side side, OrderType type, TimeInForce tif) {
        limit(account, id, pair, side, tif, 0, 0).market = type.isMarket();
        return type == OrderType.OCO ? orStopMarket(0, 0) : type.isStop() ? withStop(0) : this;
    }

    public Request cancel(long account, long id, int pair, long target) {
        reset(Action.CANCEL, account, id, pair);
        this.target = target;
        return this;
    }

    public Request replace(long account, long id, int pair, long target, long price, long quantity) {
        reset(Action.REPLACE, account, id, pair);
        this.target = target;
        this.price = price;
        this.quantity = quantity;
        return this;
    }

    /** The pair may be {@link #ALL_PAIRS}. */
    public Request massCancel(long account, long id, int pair) {
        reset(Action.MASS_CANCEL, account, id, pair);
        return this;
    }

    /** Replaces the account's ladder on the pair. An empty one pulls it. The id must be higher than its last quote's there. */
    public Request quote(long account, long id, int pair, Ladder ladder) {
        reset(Action.QUOTE, account, id, pair);
        return Quotes.withLadder(this, ladder);
    }

    /** Has the account's ladder on the pair pulled once so many lots of it fill within the window. Zero for both turns that off. */
    public Request protect(long account, long id, int pair, long lots, long windowMillis) {
        reset(Action.PROTECT, account, id, pair);
        quantity = lots;
        return with(OrderField.WINDOW_MILLIS, windowMillis);
    }

    /** As {@link #protect}, for the value that fills on all the pairs with this pair's quote asset, in units of that. */
    public Request protectByValue(long account, long id, int pair, long units, long windowMillis) {
        return protect(account, id, pair, units, windowMillis).with(OrderField.BY_VALUE, 1);
    }

    public Request remove(long account, int pair, long order, Removal why) {
        reset(Action.REMOVE, account, order, pair);
        target = order;
        removal = why;
        return this;
    }

    /**
     * Makes an order wait for a trade at this price, or has a replace give its target that. Call it after the method that sets the
     * terms. A price that is not positive gets the request rejected, and never leaves an order that trades at once.
     */
    public Request withStop(long ticks) {
        return with(OrderField.STOP_PRICE, ticks > 0 ? ticks : -1);
    }

    /** Makes a market order a stop that trails the best trade by so many ticks, or has a replace give its target that trail. */
    public Request withTrail(long ticks) {
        return with(OrderField.TRAIL, ticks > 0 ? ticks : -1);
    }

    /** As {@link #withTrail}, in basis points of that trade's price. */
    public Request withTrailBps(long bps) {
        return with(OrderField.TRAIL_BPS, bps > 0 ? bps : -1);
    }

    /**
     * Makes a {@code gtc} limit order an {@code oco}. Once a trade reaches the stop price, what is still open enters again as a market order.
     *
     * @param mostUnits for a buy, the most that all its fills together may cost. Zero for a sell
     */
    public Request orStopMarket(long stopTicks, long mostUnits) {
        return withStop(stopTicks).with(OrderField.OCO, 1).with(OrderField.OCO_MAX_SPEND, mostUnits);
    }

    /** As {@link #orStopMarket}, but it enters again with a limit. */
    public Request orStopLimit(long stopTicks, long limitTicks) {
        return orStopMarket(stopTicks, 0).withStopLimit(limitTicks);
    }

    /** For a replace of an {@code oco} that has such a price. One that is not positive gets the request rejected. */
    public Request withStopLimit(long ticks) {
        return with(OrderField.STOP_LIMIT_PRICE, ticks > 0 ? ticks : -1);
    }

    /** Makes a {@code gtc} or {@code post_only} order an iceberg, which shows so many lots at a time. */
    public Request withDisplay(long lots) {
        return with(OrderField.DISPLAY_LOTS, lots > 0 ? lots : -1);
    }

    /** Sets all of them as they are, valid or not. */
    public Request with(Conditions all) {
        return with(OrderField.STOP_PRICE, all.stopPrice())
                .with(OrderField.OCO, all.isOco() ? 1 : 0)
                .with(OrderField.STOP_LIMIT_PRICE, all.stopLimitPrice())
                .with(OrderField.OCO_MAX_SPEND, all.maxSpend())
                .with(OrderField.TRAIL, all.trail())
                .with(OrderField.TRAIL_BPS, all.trailBps())
                .with(OrderField.DISPLAY_LOTS, all.displayLots());
    }

    /** As they were sent. An order that {@link #isTriggered} still has them here. */
    public Conditions conditions() {
        if (!has(OptionValues.FIELDS)) {
            return Conditions.NONE;
        }
        return new Conditions(
                stopPrice(),
                isOco(),
                get(OrderField.STOP_LIMIT_PRICE),
                get(OrderField.OCO_MAX_SPEND),
                get(OrderField.TRAIL),
                get(OrderField.TRAIL_BPS),
                displayLots());
    }

    /** Makes a stop into the order that its shard enters. */
    public Request trigger() {
        number = 0;
        return with(OrderField.TRIGGERED, 1);
    }

    /** Call it after the method that sets the terms, which clears the options. The terms that are among the fields stay. */
    public Request with(RequestOptions wanted) {
        Conditions conditions = conditions();
        withFields(isOfLadder() && wanted.fields().isEmpty() ? fields() : wanted.fields());
        mark(OptionValues.ONCE, wanted.once()).withLabel(wanted.label()).withSelfTrade(wanted.selfTrade());
        withValidUntil(wanted.validUntil()).withExpiry(wanted.expiresAt());
        return conditions.isNone() ? this : with(conditions);
    }

    /** Makes an object of them. The methods below read and set each without allocating, and {@link RequestOptions} explains them. */
    public RequestOptions options() {
        return new RequestOptions(once(), label().toString(), validUntil(), expiresAt(), selfTrade(), fields());
    }

    /** Whether it has no option at all. */
    public boolean isPlain() {
        return flags == 0;
    }

    /** Whether its options, if it has any, only say which request it is, and which order it means. */
    public boolean isOnlyNamed() {
        return !has(~(OptionValues.ONCE | OptionValues.LABEL | OptionValues.OF_FIX | OptionValues.BY_NAME));
    }

    /** Whether such an order has an {@link OrderState} in its reports, and its fills kept by funds. */
    public boolean isTracked() {
        return has(OptionValues.ONCE | OptionValues.LABEL)
                || (has(OptionValues.FIELDS) && action == Action.NEW && (isOco() || displayLots() != 0));
    }

    public boolean once() {
        return has(OptionValues.ONCE);
    }

    public Request withOnce() {
        return mark(OptionValues.ONCE, true);
    }

    public Label label() {
        return has(OptionValues.LABEL) ? values.label : Label.EMPTY;
    }

    /** It throws unless {@link RequestOptions#isLabel}. */
    public Request withLabel(String text) {
        if (!text.isEmpty()) {
            ownValues().label.set(RequestOptions.checked(text));
        }
        return mark(OptionValues.LABEL, !text.isEmpty());
    }

    /** Likewise, from bytes. */
    public Request withLabel(byte[] text, int start, int length) {
        if (!Label.isValid(text, start, length)) {
            throw RequestOptions.badLabel();
        }
        values(OptionValues.LABEL, length != 0).label.set(text, start, length);
        return this;
    }

    public Request withLabel(Label other) {
        values(OptionValues.LABEL, !other.isEmpty()).label.set(other);
        return this;
    }

    public long validUntil() {
        return has(OptionValues.VALID_UNTIL) ? values.validUntil : 0;
    }

    public Request withValidUntil(long epochMicros) {
        if (epochMicros != 0) {
            ownValues().validUntil = epochMicros;
        }
        return mark(OptionValues.VALID_UNTIL, epochMicros != 0);
    }

    public long expiresAt() {
        return has(OptionValues.EXPIRES_AT) ? values.expiresAt : 0;
    }

    public Request withExpiry(long epochMicros) {
        if (epochMicros != 0) {
            ownValues().expiresAt = epochMicros;
        }
        return mark(OptionValues.EXPIRES_AT, epochMicros != 0);
    }

    public SelfTrade selfTrade() {
        return SELF_TRADES[flags & OptionValues.SELF_TRADE];
    }

    public Request withSelfTrade(SelfTrade choice) {
        flags = (flags & ~OptionValues.SELF_TRADE) | choice.ordinal();
        return this;
    }

    /** Every {@link OrderField}. */
    public Fields fields() {
        return has(OptionValues.FIELDS) ? values.fields : Fields.NONE;
    }

    public Request withFields(Fields all) {
        if (!all.isEmpty() || has(OptionValues.FIELDS)) {
            values(OptionValues.FIELDS, !all.isEmpty()).fields = all;
        }
        return this;
    }

    /** Zero if the request lacks the field. */
    public long get(OrderField field) {
        return has(OptionValues.FIELDS) ? values.fields.number(field) : 0;
    }

    /** Zero takes the field away. */
    public Request with(OrderField field, long value) {
        return value == get(field) ? this : withFields(fields().with(field, value));
    }

    // The next six are for FIX requests, which are marked once. Only the target's name goes beyond funds.

    /**
     * Its {@code MsgSeqNum}, plus a multiple of 2^32 that each reset draws anew. With it, {@link #firstSentMicros} is by the venue's
     * clock, and never too late.
     */
    public long sequence() {
        return has(OptionValues.SEQUENCE) ? values.sequence : 0;
    }

    public Request withSequence(long value) {
        if (value != 0) {
            ownValues().sequence = value;
        }
        return mark(OptionValues.SEQUENCE, value != 0);
    }

    /**
     * A negative number that only the retries of one message share. Funds keeps it in the receipt, which so tells a retry from
     * another message with the same id and terms.
     */
    public int origin() {
        return has(OptionValues.ORIGIN) ? values.origin : 0;
    }

    public Request withOrigin(int value) {
        if (value != 0) {
            ownValues().origin = value;
        }
        return mark(OptionValues.ORIGIN, value != 0);
    }

    /**
     * Whether one of the venue's APIs has found its pair by name, and read its decimals on that listing's grid. If the listing has
     * ended, the fault is the API's, so funds refuses the request where it would reject another.
     */
    public boolean isReadByName() {
        return has(OptionValues.BY_NAME | OptionValues.ORIGIN);
    }

    /** For a request marked once. A single or mass cancel has no decimals, and needs no such mark. */
    public Request withReadByName() {
        return mark(OptionValues.BY_NAME, once() && action != Action.CANCEL && action != Action.MASS_CANCEL);
    }

    /**
     * If its {@link #order} is the hash of a text, a second hash of that text. Funds keeps an order's, and rejects a cancel or replace
     * that has another.
     */
    public int nameCheck() {
        return has(OptionValues.NAME_CHECK) ? values.nameCheck : 0;
    }

    public Request withNameCheck(int value) {
        if (value != 0) {
            ownValues().nameCheck = value;
        }
        return mark(OptionValues.NAME_CHECK, value != 0);
    }

    /** The text by which a cancel or replace named its target, unless that is the target's id. Its reject repeats that. */
    public Label targetName() {
        return has(OptionValues.TARGET_NAME) ? values.targetName : Label.EMPTY;
    }

    public Request withTargetName(String text) {
        values(OptionValues.TARGET_NAME, !text.isEmpty()).targetName.set(RequestOptions.checked(text));
        return this;
    }

    public Request withTargetName(byte[] text, int start, int length) {
        if (length > RequestOptions.MAX_LABEL_CHARS) {
            throw RequestOptions.badLabel();
        }
        values(OptionValues.TARGET_NAME, length != 0).targetName.set(text, start, length);
        return this;
    }

    /** Whether funds rejects this replace unless {@link #side} is its target's. */
    public boolean statesSide() {
        return has(OptionValues.STATES_SIDE);
    }

    public Request withStatesSide(boolean states) {
        return mark(OptionValues.STATES_SIDE, states);
    }

    /** Whether funds rejects this replace if its target has an expiry time. */
    public boolean statesNoExpiry() {
        return has(OptionValues.STATES_NO_EXPIRY);
    }

    public Request withStatesNoExpiry(boolean states) {
        return mark(OptionValues.STATES_NO_EXPIRY, states);
    }

    /** In ticks, or zero. */
    public long stopPrice() {
        return get(OrderField.STOP_PRICE);
    }

    /** Whether it is a stop, or a replace that gives a stop price or a trail. An {@code oco} is neither. */
    public boolean isStop() {
        return has(OptionValues.FIELDS) && (stopPrice() != 0 || trails()) && !isOco();
    }

    /** Zero unless it is an iceberg. */
    public long displayLots() {
        return get(OrderField.DISPLAY_LOTS);
    }

    public boolean hasConditions() {
        return has(OptionValues.FIELDS) && (stopPrice() != 0 || trails() || displayLots() != 0);
    }

    public boolean trails() {
        return get(OrderField.TRAIL) != 0 || get(OrderField.TRAIL_BPS) != 0;
    }

    public boolean isOco() {
        return get(OrderField.OCO) != 0;
    }

    /** What an order must lock as it is placed, unless it is a market buy. */
    public long lockOn(Pair terms) {
        return isOco() ? conditions().lock(terms, side, price, quantity, 0) : terms.paid(side, price, quantity);
    }

    /** Whether it is a stop that enters its book, or an {@code oco} that enters again. It was accepted earlier. */
    public boolean isTriggered() {
        return get(OrderField.TRIGGERED) != 0;
    }

    /** Whether it is a market buy that has only {@link #maxSpend}. Its total stays zero in all its events, however much it buys. */
    public boolean isByAmount() {
        return quantity == 0 && maxSpend > 0 && market && side == Side.BUY && action == Action.NEW && !isStop();
    }

    public OrderType type() {
        return isOco() ? OrderType.OCO : OrderType.of(market, isStop());
    }

    /** For an order: whether it can outlast its own request, on the book or as a stop. */
    public boolean mayStayOpen() {
        return tif.canRest() || isStop();
    }

    /** Whether it can only take orders off the books. */
    public boolean cancels() {
        return !isPriced() && action != Action.PROTECT && !placesLevels();
    }

    /** Whether it has a price and a quantity of its own: an order or a replace. */
    public boolean isPriced() {
        return action == Action.NEW || action == Action.REPLACE;
    }

    /** Whether it is a quote or a protect. */
    public boolean isOfLadder() {
        return action == Action.QUOTE || action == Action.PROTECT;
    }

    /** Whether it is a quote that has no levels, or has failed. */
    public boolean isPull() {
        return action == Action.QUOTE && !Quotes.placesLevels(this);
    }

    /** Whether it is a quote that is neither a pull nor bound to fail. */
    public boolean placesLevels() {
        return action == Action.QUOTE && Quotes.placesLevels(this);
    }

    /** Whether it only asks for the answer to an earlier sending. See {@link #resent}. */
    public boolean isRetry() {
        return resent && once() && action != Action.CANCEL;
    }

    /** Whether a FIX session has sent this order or replace again, to be decided in its turn if it has not been. */
    public boolean isResentInSession() {
        return firstSentMicros != 0 && !cancels() && sequence() != 0;
    }

    /** Whether a shard made it up, so that it answers nothing that funds sent. */
    public boolean isMadeByShard() {
        return isTriggered() || isRemovalByShard();
    }

    private boolean isRemovalByShard() {
        return action == Action.REMOVE
                && (removal == Removal.EXPIRY
                        || removal == Removal.PAIR_DELISTED
                        || removal == Removal.PAIR_RELISTED
                        || removal == Removal.OVERFLOW
                        || (removal == Removal.DISCONNECT && quantity > 0));
    }

    /** What a shard makes in place of a timer that cannot fire. Only its quantity tells it from that timer's own removal. */
    public Request removeStranded(long account, int pair, long order) {
        remove(account, pair, order, Removal.DISCONNECT).quantity = 1;
        return this;
    }

    /** The id of the order that this request places or acts on. */
    public long order() {
        return action == Action.NEW || isOfLadder() ? clientOrderId : target;
    }

    public Request copyFrom(Request other) {
        action = other.action;
        account = other.account;
        clientOrderId = other.clientOrderId;
        pair = other.pair;
        side = other.side;
        tif = other.tif;
        market = other.market;
        price = other.price;
        quantity = other.quantity;
        target = other.target;
        maxSpend = other.maxSpend;
        session = other.session;
        number = other.number;
        locked = other.locked;
        if (action == Action.REMOVE) {
            removal = other.removal;
        }
        expiresByTimer = other.expiresByTimer;
        resent = other.resent;
        pastRate = other.pastRate;
        firstSentMicros = other.firstSentMicros;
        flags = other.flags;
        if (has(OptionValues.WITH_VALUES)) {
            ownValues().copyFrom(other.values, flags);
        }
        return this;
    }

    boolean has(int anyFlag) {
        return (flags & anyFlag) != 0;
    }

    /** Sets or clears the flag, and returns where its value goes. */
    OptionValues values(int flag, boolean isSet) {
        mark(flag, isSet);
        return ownValues();
    }

    private OptionValues ownValues() {
        if (values == NO_VALUES) {
            values = new OptionValues();
        }
        return values;
    }

    private Request mark(int flag, boolean isSet) {
        flags = isSet ? flags | flag : flags & ~flag;
        return this;
    }

    private void reset(Action newAction, long newAccount, long id, int newPair) {
        action = newAction;
        account = newAccount;
        clientOrderId = id;
        pair = newPair;
        side = Side.BUY;
        tif = TimeInForce.GTC;
        market = false;
        price = 0;
        quantity = 0;
        target = 0;
        maxSpend = 0;
        session = 0;
        number = 0;
        locked = 0;
        expiresByTimer = false;
        resent = false;
        firstSentMicros = 0;
        flags = 0;
    }

    @Override
    public String toString() {
        return "%s account=%s id=%s pair=%s %s %s%s price=%s quantity=%s target=%s number=%s locked=%s"
                .formatted(
                        action,
                        account,
                        clientOrderId,
                        pair,
                        side,
                        tif,
                        (market ? " market" : "")
                                + (conditions().isNone() ? "" : " " + conditions())
                                + (isTriggered() ? " triggered" : ""),
                        price,
                        quantity,
                        target,
                        number,
                        locked);
    }

    /** Whether its {@link #quantity} is a number of lots that its sender gave. */
    public boolean hasLots() {
        return action == Action.NEW
                || action == Action.REPLACE
                || (action == Action.PROTECT && get(OrderField.BY_VALUE) == 0);
    }

    /** For a replace: whether it states a term that no replace can change, and that is not its order's. */
    public boolean contradicts(TimeInForce ordersTif, SelfTrade ordersSelfTrade, long ordersMaxSpend) {
        long spend = get(OrderField.OCO_MAX_SPEND);
        return (!tif.canRest() && tif != ordersTif)
                || (selfTrade() != SelfTrade.CANCEL_TAKER && selfTrade() != ordersSelfTrade)
                || (spend != 0 && spend != ordersMaxSpend);
    }

    public boolean isPostOnlyReplace() {
        return action == Action.REPLACE && tif == TimeInForce.POST_ONLY;
    }
}
