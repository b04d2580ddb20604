package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import kestrel.client.Markets;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.TextIds;
import kestrel.protocol.UnlistedPair;
import org.jspecify.annotations.Nullable;

/**
 * A FIX client's request while it waits for the venue's decision: its MsgSeqNum, and the fields that its answer must
 * echo, such as the ClOrdID.
 */
final class Ticket {
    static final long NO_PROPOSAL = -1;

    final long seq;
    final String type;
    /** Whether an earlier copy may have reached the venue. */
    final boolean possDup;

    /** See {@link IncomingNumbers#originOf}. */
    int origin;

    boolean possResend;
    /** After this time of its own, the venue may have forgotten an earlier copy. */
    long rememberedUntil;
    /** Its ValidUntilTime, or zero. */
    long validUntil;

    String clOrdId = "";
    String origClOrdId = "";
    String statusRequestId = "";
    String symbol = "";
    char side = '1';
    /** For a mass status. */
    boolean listsOneSide;
    /** The OrderID of the level that a status request asks about, or empty. */
    String levelName = "";

    char massType;
    long account;
    long id;
    long target;
    /** See {@link TextIds#checkOf}. Zero unless the target is named by the text that placed it. */
    int targetCheck;
    /** For a replace whose ClOrdID has been proposed as its order's name: what that meant before, or zero. */
    long earlierOrder = NO_PROPOSAL;

    /** What is wrong with a resend's terms. It still goes to funds, since its first copy may have met another grid, or none. */
    @Nullable
    Reason badTerms;

    @Nullable
    MassCancel mass;

    @Nullable
    QuoteEntry quotes;

    /** Whether it is a new order that the table has as sent. */
    boolean isSent;

    boolean accepted;

    Ticket(long seq, String type, boolean possDup) {
        this.seq = seq;
        this.type = type;
        this.possDup = possDup;
    }

    /** The ticket of an order, cancel or replace on a listed pair, as far as the request tells it. */
    static Ticket of(long seq, Request request, Markets markets) {
        Action action = request.action;
        Ticket ticket = new Ticket(seq, action == Action.NEW ? "D" : action == Action.CANCEL ? "F" : "G", false);
        ticket.clOrdId = request.label().toString();
        ticket.origClOrdId = request.targetName().toString();
        ticket.symbol = markets.pair(request.pair).name();
        ticket.side = Execution.code(request.side);
        ticket.account = request.account;
        ticket.id = request.clientOrderId;
        ticket.target = request.target;
        ticket.earlierOrder = action == Action.REPLACE ? 0 : NO_PROPOSAL;
        ticket.isSent = action == Action.NEW;
        return ticket;
    }

    /** Whether {@link #of} would bring back all that an answer to the request needs. */
    boolean isImpliedBy(Request request) {
        return !possDup
                && !possResend
                && mass == null
                && !UnlistedPair.isCode(request.pair)
                && earlierOrder == (request.action == Action.REPLACE ? 0 : NO_PROPOSAL);
    }

    /** Gives a request the options that every one of this message's has. Call it after the method that sets the terms. */
    Request mark(Request request) {
        return request.withOnce().withLabel(clOrdId).withValidUntil(deadline());
    }

    /** A retry is valid only while funds is sure to remember its first sending. Zero for none. */
    long deadline() {
        return !possDup ? validUntil : validUntil == 0 ? rememberedUntil : Math.min(validUntil, rememberedUntil);
    }

    boolean is(char messageType) {
        return type.length() == 1 && type.charAt(0) == messageType;
    }

    boolean isOfQuotes() {
        return is(FIX44MsgTypes.MassQuote) || is(FIX44MsgTypes.QuoteCancel);
    }
}
