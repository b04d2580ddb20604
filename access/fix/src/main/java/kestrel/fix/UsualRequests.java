package kestrel.fix;

import static kestrel.fix.wire.UsualMessage.ABSENT;
import static kestrel.state.RecordTable.NONE;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import kestrel.client.Amount;
import kestrel.fix.wire.Symbols;
import kestrel.fix.wire.UsualMessage;
import kestrel.fix.wire.UsualRun;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.TimeInForce;

/**
 * The short way to funds for the first copy of a sound limit order, cancel or replace: from the message's bytes to the order's row and
 * the request, with no ticket and no string. It does just what {@link OrderEntry} would, which is its model, and which gets every message
 * that this declines. So it never words an answer, and changes nothing until it is sure to take the message.
 */
final class UsualRequests {
    private final OrderEntry entry;
    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final OrderTable orders;
    private final ClOrdId name = new ClOrdId();
    private final ClOrdId targetName = new ClOrdId();
    private final Amount amount = new Amount();

    UsualRequests(OrderEntry entry, SessionContext context, Logon logon, MessageStore store) {
        this.entry = entry;
        this.context = context;
        this.logon = logon;
        this.store = store;
        orders = store.orders;
    }

    /** Finds the run's pairs, and loads what its requests will look up, so that their cache misses overlap. */
    void fetchFor(UsualRun run) {
        run.findMarkets(context.markets());
        RowFetcher fetcher = orders.fetcher(run.size());
        if (fetcher == null) {
            return;
        }
        for (int index = 0; index < run.size(); index++) {
            UsualMessage message = run.get(index);
            fetcher.add(accountOf(message), message.id, message.origId);
        }
        fetcher.fetch();
    }

    /** For the message whose turn it is. Returns false if it has done nothing. */
    boolean take(UsualMessage message) {
        long seq = message.seq;
        long account = accountOf(message);
        Symbols.Market market = message.market;
        if (market == null
                || account == 0
                || logon.isDropCopy()
                || !logon.accounts().contains(account)
                || store.incoming.predatesOrigins(seq)
                || store.incoming.predatesUpgrade(seq)
                || !read(name, message, UsualMessage.CL_ORD_ID, message.id)) {
            return false;
        }
        long id = orders.idOf(account, name);
        Request request = entry.writeAhead.draft();
        boolean isTaken = store.names.isUnknown(account, id)
                && (message.type == FIX44MsgTypes.NewOrderSingle
                        ? place(message, market, account, id, request)
                        : amend(message, market, account, id, request));
        if (isTaken) {
            request.withOnce().withLabel(name.bytes(), 0, name.length()).withOrigin(store.incoming.originOf(seq));
            orders.noteRowOf(seq);
            entry.undecided.add(seq);
            context.wake();
            entry.writeAhead.send(seq, null, request);
        }
        return isTaken;
    }

    private long accountOf(UsualMessage message) {
        return message.account == 0 ? logon.onlyAccount() : message.account;
    }

    /** Returns whether it can be a label. */
    private static boolean read(ClOrdId text, UsualMessage message, int part, long id) {
        return text.set(message.array(), message.offset(part), message.length(part))
                .wasGiven(id)
                .isLabel();
    }

    private boolean place(UsualMessage message, Symbols.Market market, long account, long id, Request order) {
        char side = message.code(UsualMessage.SIDE);
        char time = message.code(UsualMessage.TIME_IN_FORCE);
        char instruction = message.code(UsualMessage.EXEC_INST);
        boolean rests = time == ABSENT || time == '1';
        if ((side != '1' && side != '2')
                || !(rests || time == '3' || time == '4')
                || (instruction != ABSENT && !(rests && instruction == '6'))
                || !entry.mayPlaceAtOnce(account)) {
            return false;
        }
        order.limit(account, id, market.pair().id(), sideOf(side), Terms.timeInForce(time, instruction == '6'), 0, 0);
        if (!readTerms(message, market, order)) {
            return false;
        }
        orders.putSent(order.withNameCheck(name.nameCheck()), name, message.seq);
        return true;
    }

    private boolean amend(UsualMessage message, Symbols.Market market, long account, long id, Request request) {
        boolean isNamed = message.has(UsualMessage.ORIG_CL_ORD_ID);
        if (isNamed && !read(targetName, message, UsualMessage.ORIG_CL_ORD_ID, message.origId)) {
            return false;
        }
        long orderId = message.number(UsualMessage.ORDER_ID);
        long target = isNamed ? orders.named(account, targetName) : orderId;
        if (target <= 0 || (orderId != target && !lacksOrderId(message))) {
            return false;
        } else if (message.type == FIX44MsgTypes.OrderCancelRequest) {
            request.cancel(account, id, market.pair().id(), target);
        } else if (!replace(
                message, market, request.replace(account, id, market.pair().id(), target, 0, 0))) {
            return false;
        }
        if (isNamed && target == orders.idOf(account, targetName)) {
            request.withNameCheck(targetName.nameCheck());
        }
        if (isNamed && target != targetName.number()) {
            request.withTargetName(targetName.bytes(), 0, targetName.length());
        }
        return true;
    }

    /** An engine that has had no report yet leaves it out, or puts a word there. Ids of orders and of levels start with a digit. */
    private static boolean lacksOrderId(UsualMessage message) {
        return !message.has(UsualMessage.ORDER_ID) || message.array()[message.offset(UsualMessage.ORDER_ID)] > '9';
    }

    private boolean replace(UsualMessage message, Symbols.Market market, Request replace) {
        long account = replace.account;
        char side = message.code(UsualMessage.SIDE);
        char time = message.code(UsualMessage.TIME_IN_FORCE);
        char instruction = message.code(UsualMessage.EXEC_INST);
        replace.side = sideOf(side);
        replace.tif = instruction == '6' ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        if ((side != ABSENT && side != '1' && side != '2')
                || (time != ABSENT && time != '1')
                || (instruction != ABSENT && instruction != '6')
                || replace.clientOrderId == replace.target
                || orders.isInUse(account, replace.clientOrderId)
                || !readTerms(message, market, replace)) {
            return false;
        }
        int row = side == ABSENT && instruction == ABSENT ? NONE : orders.findOpenOrOnItsWay(account, replace.target);
        if (row != NONE
                && ((instruction == '6' && orders.mayTake(row))
                        || (side != ABSENT && orders.side(row) != replace.side))) {
            return false;
        }
        store.names.propose(account, replace.clientOrderId, replace.target);
        replace.withStatesSide(side != ABSENT)
                .withStatesNoExpiry(time == '1')
                .withSequence(store.incoming.sequenceOf(message.seq));
        return true;
    }

    /** Reads what an order and a replace have in common. Returns whether those are a limit order's terms, and the venue has nothing against them. */
    private boolean readTerms(UsualMessage message, Symbols.Market market, Request request) {
        char selfTrade = message.code(UsualMessage.SELF_TRADE);
        if (selfTrade >= '1' && selfTrade <= '3') {
            request.withSelfTrade(Terms.selfTradeOf(selfTrade));
        } else if (selfTrade != ABSENT) {
            return false;
        }
        request.price = message.count(UsualMessage.PRICE, market.tick(), amount);
        request.quantity = message.count(UsualMessage.QUANTITY, market.lot(), amount);
        return message.code(UsualMessage.ORD_TYPE) == '2'
                && (!message.has(UsualMessage.CURRENCY) || message.is(UsualMessage.CURRENCY, market.base()))
                && TermsCheck.faultInTerms(request, market.pair()) == null;
    }

    private static Side sideOf(char code) {
        return code == '2' ? Side.SELL : Side.BUY;
    }
}
