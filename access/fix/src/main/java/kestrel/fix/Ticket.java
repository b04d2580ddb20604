package kestrel.fix;

import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** An incoming request, until it is decided, with what its answer must echo. */
final class Ticket {
    final long seq;
    final String type;
    /** Whether an earlier copy may have reached the venue. */
    final boolean possDup;

    boolean possResend;
    /** After this time the venue may have forgotten an earlier copy. */
    long rememberedUntil;

    String clOrdId = "";
    String origClOrdId = "";
    String statusRequestId = "";
    String symbol = "";
    char side = '1';
    char massType;
    long account;
    long id;
    long target;
    boolean madeAlias;
    /** A mass cancel has a part for each account. */
    int partsLeft = 1;

    /** For a new order that is on its way. */
    SentOrders.@Nullable Sent sent;

    boolean accepted;

    // Its neighbours among the undecided.
    @Nullable
    Ticket earlier;

    @Nullable
    Ticket later;

    @Nullable
    Reason denial;

    Ticket(long seq, String type, boolean possDup) {
        this.seq = seq;
        this.type = type;
        this.possDup = possDup;
    }

    boolean is(char messageType) {
        return type.length() == 1 && type.charAt(0) == messageType;
    }
}
