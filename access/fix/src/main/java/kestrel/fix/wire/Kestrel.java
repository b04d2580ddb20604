package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;

/** The names and tags that are this venue's own. Only clients send the tags, so a stock dictionary fits every reply. */
public final class Kestrel {
    public static final String TRADING_COMP_ID = "KESTREL";
    public static final String DROP_COPY_COMP_ID = "KESTREL-COPY";

    /** The sender of a Logout that an engine must not count among its session's messages. */
    public static final String REFUSING_COMP_ID = "KESTREL-REFUSED";

    /**
     * On a Logon: the milliseconds of absence after which the session's accounts lose their orders. Without the tag
     * that is off, since many orders are meant to outlast a connection. A firm sends it if its quotes must not stand
     * unwatched. Its gain was not measured; timers of 1.5 s fired after 2.05 and 2.9 s when a leader and a gateway died
     * meanwhile (journal/controls.md).
     */
    public static final int CANCEL_ON_DISCONNECT = 9001;

    /** On a Logon: the accounts that the session is for. */
    public static final int ACCOUNTS = 9002;

    /** On a new order: 1 cancels the taker, 2 the maker and 3 both. */
    public static final int SELF_TRADE = 9003;
    /** On a MassQuote, with the window in milliseconds: sets the maker's protection on each of its symbols, ahead of its quotes. */
    public static final int PROTECTION_QUANTITY = 9004;

    public static final int PROTECTION_WINDOW = 9005;
    /** In place of the quantity: a limit across all the pairs with a symbol's quote asset. */
    public static final int PROTECTION_VALUE = 9006;

    /** On a limit order or its replace, with StopPx: Y makes it an {@code oco}. */
    public static final int OCO = 9007;

    /** With that: the price at which it enters again. */
    public static final int STOP_LIMIT_PRICE = 9008;

    /** A TestRequest whose id starts with this is answered after the reports of all that the venue has accepted. */
    public static final String SYNC_PREFIX = "sync";

    private Kestrel() {}

    /** Whether it is one of the venue's tags. None belongs in a Heartbeat. */
    static boolean isOwn(int tag) {
        return isMisplaced(tag, FIX44MsgTypes.Heartbeat);
    }

    /** Whether it is one of the venue's tags, in a type of message where it would have no effect. */
    public static boolean isMisplaced(int tag, int type) {
        return switch (tag) {
            case CANCEL_ON_DISCONNECT, ACCOUNTS -> type != FIX44MsgTypes.Logon;
            case SELF_TRADE -> type != FIX44MsgTypes.NewOrderSingle && type != FIX44MsgTypes.OrderCancelReplaceRequest;
            case PROTECTION_QUANTITY, PROTECTION_WINDOW, PROTECTION_VALUE -> type != FIX44MsgTypes.MassQuote;
            case OCO, STOP_LIMIT_PRICE ->
                type != FIX44MsgTypes.NewOrderSingle && type != FIX44MsgTypes.OrderCancelReplaceRequest;
            default -> false;
        };
    }
}
