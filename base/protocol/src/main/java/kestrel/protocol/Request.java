package kestrel.protocol;

/** An order, cancel or replace. Mutable so that hot paths can reuse one; fields that don't apply are zero. */
public final class Request {
    /** As the pair of a mass cancel, or of a question about open orders. */
    public static final int ALL_PAIRS = -1;

    public Action action = Action.NEW;
    public long account;
    public long clientOrderId;
    public int pair;
    /** On an accepted replace, funds sets this to the target's side. */
    public Side side = Side.BUY;

    /** A FIX replace that is post only takes nothing, whatever its order is. Funds makes every other replace {@code GTC}. */
    public TimeInForce tif = TimeInForce.GTC;

    public boolean market;
    /** In ticks. */
    public long price;
    /** In lots. For a replace, the new total including what has filled. */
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

    public RequestOptions options = RequestOptions.NONE;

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

    /** Set by funds on a cancel beyond its key's rate, which gets in only as its order's last. It is neither sent nor logged. */
    public boolean pastRate;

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

    /** An order whose amounts have yet to be set. */
    public Request ofType(long account, long id, int pair, Side side, OrderType type, TimeInForce tif) {
        limit(account, id, pair, side, tif, 0, 0).market = type.isMarket();
        return type.isStop() ? withStop(0) : this;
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

    /** Makes a stop into the order that its shard enters. */
    public Request trigger() {
        number = 0;
        return with(OrderField.TRIGGERED, 1);
    }

    /** Call it after the method that sets the terms, which clears the options. The terms that are among the fields stay. */
    public Request with(RequestOptions wanted) {
        long stopPrice = stopPrice();
        setOptions(isOfLadder() && wanted.fields().isEmpty() ? wanted.withFields(options.fields()) : wanted);
        return stopPrice == 0 ? this : withStop(stopPrice);
    }

    /** Exactly these, fields included. */
    public Request setOptions(RequestOptions wanted) {
        // Storing a reference costs the collector's barrier, which plain requests are spared.
        if (!isSame(options, wanted)) {
            options = wanted;
        }
        return this;
    }

    /** As {@link #with(RequestOptions)}, for one field. Zero takes it away. */
    public Request with(OrderField field, long value) {
        return value == get(field)
                ? this
                : setOptions(options.withFields(options.fields().with(field, value)));
    }

    /** Zero if the request lacks the field. */
    public long get(OrderField field) {
        return options.fields().isEmpty() ? 0 : options.fields().number(field);
    }

    /** A quick test for the usual request. Options that are merely equal to none take the slower path to the same end. */
    public boolean isPlain() {
        return isSame(options, RequestOptions.NONE);
    }

    /** In ticks, or zero. */
    public long stopPrice() {
        return isPlain() ? 0 : get(OrderField.STOP_PRICE);
    }

    /** Whether it is a stop, or a replace that gives a stop price. */
    public boolean isStop() {
        return stopPrice() != 0;
    }

    /** Whether it is a stop that enters its book. It was accepted earlier. */
    public boolean isTriggered() {
        return !isPlain() && get(OrderField.TRIGGERED) != 0;
    }

    public OrderType type() {
        return OrderType.of(market, isStop());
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
        return resent && options.once() && action != Action.CANCEL;
    }

    /** Whether a FIX session has sent this order or replace again, to be decided in its turn if it has not been. */
    public boolean isResentInSession() {
        return firstSentMicros != 0 && !cancels() && get(OrderField.SEQUENCE) != 0;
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
        return setOptions(other.options);
    }

    @SuppressWarnings("ReferenceEquality") // Only ever a shortcut.
    private static boolean isSame(RequestOptions one, RequestOptions other) {
        return one == other;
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
        setOptions(RequestOptions.NONE);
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
                                + (isStop() ? " stop=" + stopPrice() : "")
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

    public boolean isPostOnlyReplace() {
        return action == Action.REPLACE && tif == TimeInForce.POST_ONLY;
    }
}
