package kestrel.fix;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.client.ClientException;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.TermsReader;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.Support;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TextIds;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a session's requests to funds, and answers those that it turns down.
 *
 * <p>After a failover the client resends all that the store does not show as decided. Every request is marked
 * {@code once}, so funds takes no second copy, and one that is resent is valid only while funds is sure to remember the
 * first. Funds keeps each request's origin, and so can tell a message's own first copy from another use of its ClOrdID.
 */
final class OrderEntry {
    /**
     * Beyond this the connection is not read. It is enough for a million requests a second, and a longer backlog is better
     * kept in the socket: here it would be copied by each collection, and the session store's appends would queue behind it in funds.
     */
    static final int MAX_UNDECIDED = 1 << 13;

    /** The same for those that wait for a shard, or were answered ahead of an undecided one. */
    private static final int MAX_UNFINISHED = 1 << 16;

    /** A stall cannot hold back funds' denials, so fewer requests may wait if the session store has little room. In bytes. */
    private static final int ROOM_PER_UNDECIDED = 1024;

    private static final int LEAST_UNDECIDED = 64;

    /** How long an order waits for the answer to a mass cancel before it. */
    private static final Duration MASS_CANCEL_WAIT = Duration.ofSeconds(2);

    /** Leaves a margin for the drift and the grain of the client's clock. */
    private static final long RESEND_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(Fate.MIN_WINDOW.toSeconds() - 10);

    final CancelOnDisconnect cancelOnDisconnect;
    final WriteAhead writeAhead;
    final Undecided undecided = new Undecided();
    final UsualRequests usual;
    private final VenueSession venue;
    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final Rejects rejects;
    private final StatusRequests statusRequests;
    private final Request request = new Request();
    private final MassCancels massCancels;
    private final RetryClock clock;
    /** An order that waits in {@link #request}. No other message is read meanwhile, so nothing overtakes it. */
    private @Nullable Ticket parked;

    private boolean arming;

    OrderEntry(
            VenueSession venue,
            SessionContext context,
            Logon logon,
            MessageStore store,
            Rejects rejects,
            StatusRequests statusRequests,
            RetryClock clock) {
        this.clock = clock;
        massCancels = new MassCancels(this, venue, logon, store);
        this.venue = venue;
        this.context = context;
        this.logon = logon;
        this.store = store;
        this.rejects = rejects;
        this.statusRequests = statusRequests;
        writeAhead = new WriteAhead(
                context,
                store.sessionStore,
                venue::noteSenders,
                this::send,
                (seq, ticket, held) -> onUnsent(seq, ticket, held, Reason.SHARD_RECOVERING));
        cancelOnDisconnect = new CancelOnDisconnect(venue, logon, store);
        usual = new UsualRequests(this, context, logon, store);
    }

    boolean hasRoom() {
        return parked == null
                // If the store's partition is away, cancels for the others must still be read.
                && (store.sessionStore.keepsUp() || venue.client().lacksPartition())
                && undecided.size()
                        < Math.clamp(
                                store.sessionStore.roomBytes() / ROOM_PER_UNDECIDED, LEAST_UNDECIDED, MAX_UNDECIDED)
                && undecided.size() + store.incoming.answeredAhead() < MAX_UNFINISHED
                && venue.client().outstanding() + undecided.size() < MAX_UNFINISHED
                && statusRequests.hasRoom();
    }

    boolean isIdle() {
        return undecided.size() == 0;
    }

    long decidedSeq(long expected) {
        return undecided.firstSeq(expected) - 1;
    }

    void onRequest(Fields message, long seq) {
        Ticket ticket = new Ticket(seq, message.typeText(), message.flag(FIX44Tags.PossDupFlag));
        try {
            if (ticket.is(FIX44MsgTypes.OrderStatusRequest)
                    || ticket.type.equals(FIX44MsgTypes.OrderMassStatusRequest)) {
                statusRequests.ask(message, ticket, () -> finish(ticket, true));
                undecided.add(ticket);
            } else if (SecurityRequests.answers(ticket)) {
                venue.securities.ask(message, ticket, () -> finish(ticket, true));
                undecided.add(ticket);
            } else if (ticket.type.length() == 1 && "DFGq".contains(ticket.type)) {
                onOrder(message, ticket);
            } else if (ticket.isOfQuotes()) {
                onQuotes(message, ticket);
            } else {
                rejects.business(ticket, BusinessRejectReasonValues.UnsupportedMessageType, "unsupported");
                finish(ticket, true);
            }
        } catch (ClientException e) {
            deny(ticket, requireNonNull(e.reason()));
        } catch (Denied e) {
            deny(ticket, e.reason);
        } catch (InvalidField e) {
            release(ticket, false);
            throw e;
        }
    }

    /** Takes funds' answer to a request. */
    void onAnswer(Report answer) {
        if (!answer.own || !undecided.contains(answer.tag)) {
            return;
        }
        context.wake();
        Ticket kept = undecided.ticketOf(answer.tag);
        if (kept == null && answer.event == Event.ACCEPTED) {
            undecided.remove(answer.tag);
            if (requireNonNull(answer.request).action == Action.NEW) {
                onSentDecided(answer.account, answer.clientOrderId, answer.tag, true);
            }
            return;
        }
        Ticket ticket = kept == null ? restore(answer.tag, requireNonNull(answer.request)) : kept;
        if (ticket.quotes != null && answer.event != Event.UNKNOWN) {
            onPartAnswered(ticket, ticket.quotes, requireNonNull(answer.request), answer.reason, answer.fate);
            return;
        }
        switch (answer.event) {
            case ACCEPTED -> {
                ticket.accepted = true;
                onDecided(ticket, answer.account, null);
            }
            case REFUSED, REJECTED -> {
                if (ticket.badTerms != null && TermsReader.upholdsFault(answer)) {
                    deny(ticket, ticket.badTerms);
                } else if (answer.fate != null && ticket.possDup) {
                    onResentDenied(ticket, answer.account, Reason.REPEATED, answer.fate);
                } else {
                    onDenied(ticket, answer.account, requireNonNull(answer.reason));
                }
            }
            // The client has failed, or soon will. The request stays undecided, for the next connection.
            default -> {}
        }
    }

    /** For a request that was left without its ticket, and needs one now. */
    private Ticket restore(long seq, Request sent) {
        Ticket ticket = Ticket.of(seq, sent, context.markets());
        undecided.add(ticket);
        return ticket;
    }

    private void onOrder(Fields message, Ticket ticket) {
        boolean mass = ticket.is(FIX44MsgTypes.OrderMassCancelRequest);
        ticket.clOrdId = message.text(FIX44Tags.ClOrdID);
        // Only a mass cancel that is wrongly taken for a copy does harm, so only it is held to an origin that it may
        // lack.
        ticket.origin = mass || !store.incoming.predatesOrigins(ticket.seq) ? store.incoming.originOf(ticket.seq) : 0;
        ticket.possResend = message.flag(FIX44Tags.PossResend);
        if (mass) {
            ticket.massType = message.choice(FIX44Tags.MassCancelRequestType, "17");
        }
        ticket.symbol = mass && ticket.massType == '7' ? "" : message.text(FIX44Tags.Symbol);
        if (ticket.is(FIX44MsgTypes.NewOrderSingle)
                || (ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest) && message.has(FIX44Tags.Side))) {
            ticket.side = message.choice(FIX44Tags.Side, "12");
        }
        ticket.account =
                mass && !message.has(FIX44Tags.Account) ? logon.onlyAccount() : statusRequests.account(message);
        // Funds knows a copy for one only under the id that the first was given.
        ticket.id = store.incoming.predatesUpgrade(ticket.seq)
                ? TextIds.wideOf(ticket.clOrdId)
                : store.orders.idOf(ticket.account, ticket.clOrdId);
        if (!mass && !ticket.is(FIX44MsgTypes.NewOrderSingle)) {
            readTarget(message, ticket);
        }
        Support.check(message);
        if (logon.isDropCopy() || (ticket.account != 0 && !logon.accounts().contains(ticket.account))) {
            throw new Denied(Reason.FORBIDDEN);
        }
        if (!RequestOptions.isLabel(ticket.clOrdId) || !RequestOptions.isLabel(ticket.origClOrdId)) {
            throw new Denied(Reason.BAD_ID);
        }
        readDeadline(message, ticket);
        if (reusesName(ticket)) {
            turnDown(ticket, Reason.DUPLICATE_ID);
            return;
        }
        Markets markets = context.markets();
        switch (ticket.type.charAt(0)) {
            case FIX44MsgTypes.NewOrderSingle -> {
                Terms.readOrder(message, ticket, markets, request);
                if (ticket.badTerms == null) {
                    place(ticket);
                } else {
                    offer(ticket, request);
                }
            }
            case FIX44MsgTypes.OrderCancelRequest -> {
                request.cancel(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), ticket.target);
                offer(ticket, ticket.mark(request));
            }
            case FIX44MsgTypes.OrderCancelReplaceRequest -> replace(message, ticket);
            default ->
                massCancels.start(
                        ticket, ticket.symbol.isEmpty() ? Request.ALL_PAIRS : markets.pairOrCode(ticket.symbol));
        }
    }

    private void onQuotes(Fields message, Ticket ticket) {
        ticket.clOrdId = message.text(FIX44Tags.QuoteID);
        ticket.id = TextIds.numberOf(ticket.clOrdId);
        ticket.origin = store.incoming.originOf(ticket.seq);
        ticket.account = statusRequests.account(message);
        if (logon.isDropCopy() || !logon.accounts().contains(ticket.account)) {
            throw new Denied(Reason.FORBIDDEN);
        } else if (ticket.id <= 0) {
            throw new Denied(Reason.BAD_ID);
        }
        readDeadline(message, ticket);
        ticket.quotes = QuoteEntry.read(message, ticket, context.markets(), store, ticket.deadline());
        if (ticket.quotes.placesLevels()) {
            offerOnceSafe(ticket);
        } else {
            offerParts(ticket, ticket.quotes);
        }
    }

    private void offerParts(Ticket ticket, QuoteEntry quotes) {
        undecided.add(ticket);
        quotes.noteIn(store.quoted);
        context.wake();
        finishIfAnswered(ticket, quotes);
        quotes.requests().forEach(part -> writeAhead.send(ticket.seq, ticket, part));
    }

    /** What is said of a part must also be true of its first copy, whose fate is read unless it is given. */
    private void onPartAnswered(
            Ticket ticket, QuoteEntry quotes, Request part, @Nullable Reason denial, @Nullable Fate first) {
        if (first == null && denial != null && denial != Reason.DUPLICATE_ID && ticket.possDup) {
            Request copy = new Request().copyFrom(part);
            askFate(() -> venue.client().fateOfFirst(copy), fate -> onPartAnswered(ticket, quotes, copy, denial, fate));
        } else if (denial == Reason.REPEATED && (first == null || first.state() == Fate.State.UNKNOWN)) {
            // Another message had the same id and terms, and its rejection stands.
            Request copy = new Request().copyFrom(part).withOrigin(0);
            askFate(
                    () -> venue.client().fateOfFirst(copy),
                    fate -> onPartDecided(ticket, quotes, copy, Reason.DUPLICATE_ID, fate));
        } else {
            onPartDecided(ticket, quotes, part, denial, requireNonNullElse(first, Fate.UNKNOWN));
        }
    }

    private void onPartDecided(Ticket ticket, QuoteEntry quotes, Request part, @Nullable Reason denial, Fate first) {
        quotes.onAnswer(part, denial, first, store.quoted, context.markets());
        finishIfAnswered(ticket, quotes);
    }

    private void finishIfAnswered(Ticket ticket, QuoteEntry quotes) {
        if (quotes.isAnswered()) {
            quotes.tell(store);
            finish(ticket, true);
        }
    }

    private void readTarget(Fields message, Ticket ticket) {
        if (!message.has(FIX44Tags.OrigClOrdID) && message.has(FIX44Tags.OrderID)) {
            ticket.target = message.number(FIX44Tags.OrderID, 1, Long.MAX_VALUE);
        } else {
            ticket.origClOrdId = message.text(FIX44Tags.OrigClOrdID);
            ticket.target = store.orders.named(ticket.account, ticket.origClOrdId);
            boolean isFirstName = ticket.target == store.orders.idOf(ticket.account, ticket.origClOrdId);
            ticket.targetCheck = isFirstName ? checkOf(ticket.origClOrdId) : 0;
            requireOneTarget(message, ticket);
        }
        if (ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest) && !logon.isDropCopy()) {
            proposeName(ticket);
        }
    }

    /** Tells apart two texts that share their hash. Zero for one that stands for itself. */
    private static int checkOf(String clOrdId) {
        return TextIds.numberOf(clOrdId) > 0 ? 0 : TextIds.checkOf(clOrdId);
    }

    /** An engine that has had no report yet puts anything in OrderID, so only a level or another of the session's open orders is a conflict. */
    private void requireOneTarget(Fields message, Ticket ticket) {
        long orderId = Fields.parse(message.asSent(FIX44Tags.OrderID));
        boolean conflicts = orderId > 0
                ? orderId != ticket.target && store.orders.find(ticket.account, orderId) != NONE
                : message.has(FIX44Tags.OrderID) && Execution.namesLevel(message.asSent(FIX44Tags.OrderID));
        if (conflicts) {
            throw new InvalidField(FIX44Tags.OrderID, InvalidField.Fault.VALUE);
        }
    }

    /** The next message may name the order by this replace, whatever becomes of it. */
    private void proposeName(Ticket ticket) {
        long earlier = store.names.transientOf(ticket.account, ticket.id);
        boolean hasOutcome =
                ticket.possDup && earlier == ticket.target && !store.names.isPending(ticket.account, ticket.id);
        if (!hasOutcome && ticket.id != ticket.target && !store.orders.isInUse(ticket.account, ticket.id)) {
            ticket.earlierOrder = earlier;
            store.names.propose(ticket.account, ticket.id, ticket.target);
        }
    }

    /** Funds forgets a replace's ClOrdID in time, although its order still goes by it. */
    private boolean reusesName(Ticket ticket) {
        return store.names.aliasOf(ticket.account, ticket.id) != 0
                && !((ticket.possDup || ticket.possResend)
                        && ticket.is(FIX44MsgTypes.OrderCancelReplaceRequest)
                        && store.orders.resolve(ticket.account, ticket.id) == ticket.target);
    }

    private void readDeadline(Fields message, Ticket ticket) {
        ticket.validUntil =
                message.has(FIX44Tags.ValidUntilTime) ? Math.max(1, message.micros(FIX44Tags.ValidUntilTime)) : 0;
        if (!ticket.possDup) {
            return;
        }
        long firstMicros = clock.firstSentMicros(
                ticket.seq, message.micros(FIX44Tags.SendingTime), message.micros(FIX44Tags.OrigSendingTime));
        // Only the session store remembers a refusal, so one from another session, as under an earlier key, is
        // forgotten
        // already.
        ticket.rememberedUntil =
                store.incoming.predatesSession(ticket.seq) ? 1 : Math.max(1, firstMicros + RESEND_WINDOW_MICROS);
    }

    /** Whether a new order would be neither refused for want of room, nor held for a mass cancel or a timer. */
    boolean mayPlaceAtOnce(long account) {
        return hasRoomForOrder() && !massCancels.threaten(account) && !cancelOnDisconnect.isMissing(account);
    }

    private boolean hasRoomForOrder() {
        return store.orders.orders() < OrderTable.MAX_ORDERS - MAX_UNFINISHED * 2 && store.orders.hasRoom();
    }

    private void place(Ticket ticket) {
        if (!ticket.possDup && !hasRoomForOrder()) {
            throw new Denied(Reason.TOO_MANY_ORDERS);
        }
        if (!ticket.possDup
                && !store.names.isUnknown(ticket.account, ticket.id)
                && !store.orders.isInUse(ticket.account, ticket.id)) {
            store.names.removeAllOf(ticket.account, ticket.id);
        }
        offerOnceSafe(ticket);
    }

    /** What can rest waits for the mass cancels that could take it, and for its timer. */
    private void offerOnceSafe(Ticket ticket) {
        if (!massCancels.threaten(ticket.account)) {
            armAndOffer(ticket);
        } else if (massCancels.isOverdueFor(ticket.account)) {
            turnDown(ticket, Reason.OVERLOADED);
        } else {
            park(ticket);
            venue.then(venue.pause(MASS_CANCEL_WAIT), _ -> {
                if (ticket.equals(parked) && !arming) {
                    parked = null;
                    massCancels.onWaitedInVain(ticket.account);
                    turnDown(ticket, Reason.OVERLOADED);
                }
            });
        }
    }

    private void park(Ticket ticket) {
        parked = ticket;
        undecided.add(ticket);
    }

    private void armAndOffer(Ticket ticket) {
        if (!cancelOnDisconnect.isMissing(ticket.account)) {
            parked = null;
            offerParked(ticket);
            return;
        }
        park(ticket);
        arming = true;
        cancelOnDisconnect.arm(ticket.account, denial -> {
            parked = null;
            arming = false;
            if (denial == null) {
                offerParked(ticket);
            } else {
                turnDown(ticket, denial);
            }
        });
    }

    private void offerParked(Ticket ticket) {
        if (ticket.quotes != null) {
            offerParts(ticket, ticket.quotes);
        } else {
            offer(ticket, request);
        }
    }

    private void replace(Fields message, Ticket ticket) {
        int row = store.orders.findOpenOrOnItsWay(ticket.account, ticket.target);
        if (row != NONE && Terms.asksForPostOnly(message) && store.orders.mayTake(row)) {
            throw new InvalidField(FIX44Tags.ExecInst, InvalidField.Fault.VALUE);
        }
        if (row != NONE && message.has(FIX44Tags.Side) && store.orders.side(row) != Terms.side(ticket)) {
            throw new InvalidField(FIX44Tags.Side, InvalidField.Fault.VALUE);
        }
        Terms.readReplace(message, ticket, context.markets(), request);
        offer(ticket, request);
    }

    /** For what the API turns down by what it knows now, which a first copy may not have met. */
    private void turnDown(Ticket ticket, Reason reason) {
        undecided.add(ticket);
        onDenied(ticket, ticket.account, reason);
    }

    void offer(Ticket ticket, Request next) {
        next.firstSentMicros = ticket.possDup ? Math.max(1, ticket.rememberedUntil - RESEND_WINDOW_MICROS) : 0;
        offerAsItIs(ticket, next);
    }

    void offerAsItIs(Ticket ticket, Request next) {
        // A ticket that waited for funds would be copied by each young collection, and a backlog would so lengthen
        // itself.
        boolean isImplied = ticket.badTerms == null && ticket.isImpliedBy(next) && !undecided.contains(ticket.seq);
        if (isImplied) {
            undecided.add(ticket.seq);
        } else {
            undecided.add(ticket);
        }
        // Only copies are compared, and only with what can supersede them.
        boolean compared = next.action == Action.NEW ? ticket.possDup : next.action != Action.CANCEL;
        next.withSequence(compared ? store.incoming.sequenceOf(ticket.seq) : 0);
        next.withOrigin(ticket.origin);
        int nameCheck = next.action == Action.NEW ? checkOf(ticket.clOrdId) : ticket.targetCheck;
        next.withNameCheck(nameCheck);
        if (ticket.target != TextIds.numberOf(ticket.origClOrdId) && !ticket.origClOrdId.isEmpty()) {
            next.withTargetName(ticket.origClOrdId);
        }
        if (next.action == Action.NEW && ticket.badTerms == null) {
            store.names.remove(next.account, next.clientOrderId);
            store.orders.putSent(next, ticket.clOrdId, ticket.seq);
            ticket.isSent = true;
        }
        context.wake();
        writeAhead.send(ticket.seq, isImplied ? null : ticket, next);
    }

    private void send(long seq, @Nullable Ticket ticket, Request next) {
        boolean possDup = ticket != null && ticket.possDup;
        Reason refusal;
        if (next.action != Action.MASS_CANCEL
                && !UnlistedPair.isCode(next.pair)
                && !store.cursor.isStarted(context.markets().pair(next.pair).shard())) {
            refusal = Reason.SHARD_RECOVERING;
        } else if (next.action == Action.NEW && !possDup && !store.orders.hasRoomForSent()) {
            // Funds has granted less than it had offered.
            refusal = Reason.TOO_MANY_ORDERS;
        } else if (next.action == Action.REPLACE
                && !possDup
                && !store.orders.hasRoomToRename(next.account, next.target)) {
            refusal = Reason.TOO_MANY_ORDERS;
        } else if (!venue.proxy().offer(next, seq, possDup || (ticket != null && ticket.possResend))) {
            refusal = venue.client().whyNotTaken(next);
        } else {
            return;
        }
        onUnsent(seq, ticket, next, refusal);
    }

    private void onUnsent(long seq, @Nullable Ticket kept, Request unsent, Reason reason) {
        Ticket ticket = kept == null ? restore(seq, unsent) : kept;
        if (ticket.quotes != null) {
            onPartAnswered(ticket, ticket.quotes, unsent, reason, null);
        } else {
            onDenied(ticket, unsent.account, reason);
        }
    }

    /** What is said of a resent request must also be true of its first copy. */
    private void onDenied(Ticket ticket, long account, Reason reason) {
        if (ticket.possDup && ticket.quotes == null) {
            askFate(ticket, account, ticket.origin, first -> onResentDenied(ticket, account, reason, first));
        } else {
            onFirstDenied(ticket, account, reason);
        }
    }

    private void askFate(Ticket ticket, long account, int origin, Consumer<Fate> sequel) {
        askFate(() -> venue.client().fateOfRepeat(account, ticket.id, origin), sequel);
    }

    private void askFate(Supplier<CompletableFuture<Fate>> read, Consumer<Fate> sequel) {
        venue.persist(
                () -> Answer.of(read.get()),
                answer -> sequel.accept(answer.value() == null ? Fate.UNKNOWN : answer.value()));
    }

    /** {@code first} is the fate of this very message's first copy. */
    private void onResentDenied(Ticket ticket, long account, Reason reason, Fate first) {
        Action action = switch (ticket.type.charAt(0)) {
            case FIX44MsgTypes.NewOrderSingle -> Action.NEW;
            case FIX44MsgTypes.OrderCancelRequest -> Action.CANCEL;
            case FIX44MsgTypes.OrderCancelReplaceRequest -> Action.REPLACE;
            default -> Action.MASS_CANCEL;
        };
        boolean unknown = first.state() == Fate.State.UNKNOWN;
        boolean outlived = first.reason() == Reason.STALE
                ? ticket.validUntil == 0
                        || ticket.validUntil > ticket.rememberedUntil
                        || clock.venueMicros() > ticket.rememberedUntil
                : unknown && (reason == Reason.STALE || clock.venueMicros() > ticket.rememberedUntil);
        boolean inDoubt = unknown && reason == Reason.REPEATED && store.incoming.predatesOrigins(ticket.seq);
        if (outlived || inDoubt) {
            onStale(ticket, account);
        } else if (unknown || first.action() != action || reason == Reason.DUPLICATE_ID) {
            onFirstDenied(ticket, account, reason);
        } else if (ticket.origin == 0 && first.reason() == null) {
            // The first may have been another message with this id and these terms, or have had its reports in another
            // session.
            statusRequests.tellStatus(ticket, () -> finish(ticket, true));
        } else {
            onDecided(ticket, account, first.reason());
        }
    }

    /**
     * For a message of which no copy has had effect. With PossResend it may repeat an earlier one, and gets that one's order's status. A
     * mass cancel has no such answer, and to call it accepted would say that the account's present orders are gone.
     */
    private void onFirstDenied(Ticket ticket, long account, Reason reason) {
        if (reason != Reason.REPEATED || !ticket.possResend || ticket.mass != null) {
            onDecided(ticket, account, reason == Reason.REPEATED ? Reason.DUPLICATE_ID : reason);
            return;
        }
        askFate(ticket, account, 0, earlier -> {
            if (earlier.state() == Fate.State.UNKNOWN || earlier.reason() != null) {
                deny(ticket, requireNonNullElse(earlier.reason(), Reason.DUPLICATE_ID));
            } else {
                release(ticket, true);
                statusRequests.tellStatus(ticket, () -> finish(ticket, true));
            }
        });
    }

    private void onStale(Ticket ticket, long account) {
        if (ticket.mass == null) {
            rejectStale(ticket);
        } else {
            ticket.mass.stale = true;
            onDecided(ticket, account, Reason.STALE);
        }
    }

    private void onDecided(Ticket ticket, long account, @Nullable Reason denial) {
        if (ticket.mass != null) {
            massCancels.onAnswer(ticket, ticket.mass, account, denial);
            if (parked != null && !arming && !massCancels.threaten(parked.account)) {
                armAndOffer(parked);
            }
        } else if (denial != null) {
            deny(ticket, denial);
        } else {
            finish(ticket, false);
        }
    }

    void rejectStale(Ticket ticket) {
        rejects.business(
                ticket,
                BusinessRejectReasonValues.Other,
                "stale: this copy was not acted on; if an earlier one was, its reports stand");
        release(ticket, false);
        finish(ticket, true);
    }

    void deny(Ticket ticket, Reason reason) {
        undecided.add(ticket);
        rejects.deny(ticket, reason, () -> {
            release(ticket, reason == Reason.DUPLICATE_ID);
            finish(ticket, true);
        });
    }

    /** A ClOrdID that another request had first goes back to what it meant. */
    private void release(Ticket ticket, boolean duplicate) {
        if (ticket.earlierOrder != Ticket.NO_PROPOSAL && store.names.isPending(ticket.account, ticket.id)) {
            long order = duplicate ? ticket.earlierOrder : ticket.target;
            if (order == 0) {
                store.names.remove(ticket.account, ticket.id);
            } else {
                store.names.retire(ticket.account, ticket.id, order);
            }
        }
    }

    void finish(Ticket ticket, boolean answered) {
        undecided.remove(ticket.seq);
        if (ticket.isSent) {
            onSentDecided(ticket.account, ticket.id, ticket.seq, ticket.accepted);
        }
        if (answered) {
            store.incoming.noteAnswered(ticket.seq);
        }
    }

    private void onSentDecided(long account, long id, long seq, boolean accepted) {
        store.orders.onSentDecided(account, id, seq, accepted);
        statusRequests.onOrderDecided(account, id);
    }
}
