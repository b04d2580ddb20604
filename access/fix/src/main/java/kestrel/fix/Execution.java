package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecRestatementReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.Step;
import kestrel.client.TextBuffer;
import kestrel.fix.StoreReader.Baseline;
import kestrel.fix.wire.Wire;
import kestrel.protocol.Conditions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Detail;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.OrderState;
import kestrel.protocol.OrderType;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * One FIX ExecutionReport about an order that the venue has accepted, with the compact binary form in which the session
 * store keeps it for resends. The object is reused.
 */
final class Execution {
    /** The last byte of a report after which its order rests. */
    static final int WORKING = 1;

    /** In the same byte, for a report that may have been sent under another number. */
    private static final int POSS_RESEND = 2;

    /** In the same byte, for a fill that an uncross made. */
    private static final int IN_UNCROSS = 4;

    /** The bits of that byte from here up are one more than the ordinal of an ending's {@link Detail}, or zero. */
    private static final int DETAIL_SHIFT = 3;
    /** Its top bit is for {@link #level}. */
    private static final int LEVEL = 0x80;

    /** The Text of a fill that comes from the ledger. */
    static final String MISSED = "missed";

    /** Added to the stored type when the event's time follows. Releases before 0.3.0 kept none. */
    private static final int TIMED = 0x80;

    /** Added to the stored status when {@link #firstTrade} follows. Releases before 0.6.0 kept none. */
    private static final int TRADED = 0x80;

    /** Stored in place of the flag for {@link #maker} when a rebate follows. */
    private static final int REBATED = 2;

    /** Added to the stored side when {@link #keptPublicId} follows. */
    private static final int KEPT_PLACE = 2;

    /** Added to the stored side for {@link #hasPublicId}. A gateway of 0.6.0 cannot load it. */
    private static final int HAS_PUBLIC_ID = 4;

    /** Added to the stored side when the order's {@link Conditions} follow its numbers. */
    private static final int HAS_CONDITIONS = 8;

    /** Added to the side of a short report in place of the order's id, which {@link #firstName} gives. */
    private static final int ID_OF_NAME = 16;

    /** Likewise, in place of two zeros: the filled lots, and their value or a stop price. */
    private static final int UNFILLED = 32;

    /** Likewise, in place of the {@link #usualReason}. */
    private static final int FOR_USUAL_REASON = 64;

    /** Added to the stored side for {@link #namesAccount}. */
    private static final int NAMES_ACCOUNT = 0x80;

    /** Short reports store their reasons as differences from this. */
    private static final String USUAL_REASON = "cancelled";

    /** Never changed. */
    private static final ClOrdId USUAL_REASON_TEXT = new ClOrdId().set(USUAL_REASON);

    private static final Pattern LEVEL_NAME = Pattern.compile("[0-9]+\\.[BS]\\.[0-9]+");
    private static final Side[] SIDES = Side.values();
    private static final int AVERAGE_EXTRA_DIGITS = 8;

    char type;
    char status;
    long account;
    long orderId;
    /** Whether it is about a level of the quote that has this id. */
    boolean level;

    int pair;
    /** For the rejection of an order that has this one's ClOrdID, the report's first MsgSeqNum. */
    long pairSeq;
    /** The venue's time of the event, or zero where there is none, as for a status. */
    long timeMicros;

    Side side = Side.BUY;
    /** Its label is the ClOrdID. */
    final OrderImage order = new OrderImage();

    /** For an event: see {@link OrderTable#firstTradeAfter}. It is not sent. */
    long firstTrade;

    final ClOrdId origClOrdId = new ClOrdId();
    /** Why the order ended. */
    String reason = "";

    /** For a new order or a replace. */
    long locked;
    /** For an order that comes to rest, or shows its next part, under another id than its {@link #pairSeq} gives. */
    long keptPublicId;

    /** Whether the venue gave public ids when the report was made. If not, it had no SecondaryOrderID, and so a resend has none. */
    boolean hasPublicId;

    /**
     * For an order that another account of its firm has ended. Accounts count their ids apart, so its ExecID needs the account too.
     * Reports from before the rules of 0.8.0 had none, and so a resend has none.
     */
    boolean namesAccount;

    // For a trade.
    long tradeSeq;
    long lastPrice;
    long lastQuantity;
    long fee;
    long rebate;
    boolean maker;

    /** For a trade cancel. */
    long tradeTimeMicros;

    // For a status: the request's id, and for a mass status this report's number from 1, and how many there are.
    String statusRequestId = "";
    int index;
    int count;

    private int flags;

    /** A reason is stored as a ClOrdID is. */
    private final ClOrdId reasonText = new ClOrdId();

    /** The OrderID of the report that is being rendered, which an ending's ExecID repeats. */
    private final TextBuffer ownName = new TextBuffer(0);

    Execution start(char execType, long newAccount, long id, int newPair, Side newSide, OrderState state) {
        order.set(state);
        return start(execType, newAccount, id, newPair, newSide);
    }

    /** For a report whose {@link #order} has been set. */
    Execution start(char execType, long newAccount, long id, int newPair, Side newSide) {
        type = execType;
        account = newAccount;
        orderId = id;
        level = false;
        pair = newPair;
        side = newSide;
        status = openStatus(order.filled, order.total);
        pairSeq = 0;
        firstTrade = 0;
        keptPublicId = 0;
        namesAccount = false;
        flags = 0;
        timeMicros = 0;
        origClOrdId.clear();
        reason = "";
        return this;
    }

    void setCause(Report event) {
        pairSeq = event.pairSeq;
        timeMicros = event.timeMicros;
        namesAccount = event.outcome == Outcome.SELF_TRADE && event.request == null;
        Detail detail = type == ExecTypeValues.Expired || type == ExecTypeValues.Canceled ? event.detail : null;
        boolean showsNextPart = type == ExecTypeValues.Trade && keptPublicId != 0;
        flags = (showsNextPart ? WORKING : 0)
                | (event.inUncross ? IN_UNCROSS : 0)
                | (detail == null ? 0 : (detail.ordinal() + 1) << DETAIL_SHIFT);
    }

    void setTrade(Report fill) {
        tradeSeq = fill.tradeSeq;
        lastPrice = fill.price;
        lastQuantity = fill.quantity;
        fee = fill.fee;
        rebate = fill.rebate;
        maker = fill.maker;
        keptPublicId = fill.publicId;
    }

    /** Whether it tells of a change to its order. */
    boolean isOfEvent() {
        return type != ExecTypeValues.OrderStatus
                && type != ExecTypeValues.TradeCancel
                && type != ExecTypeValues.Rejected;
    }

    /** For a report that has been read. */
    boolean isPossResend() {
        return (flags & POSS_RESEND) != 0;
    }

    static char openStatus(OrderState state) {
        return openStatus(state.filled(), state.total());
    }

    private static char openStatus(long filled, long total) {
        return filled == 0
                ? OrdStatusValues.New
                : filled < total || total == 0 ? OrdStatusValues.PartiallyFilled : OrdStatusValues.Filled;
    }

    static boolean isFinal(char status) {
        return status == OrdStatusValues.Filled
                || status == OrdStatusValues.Canceled
                || status == OrdStatusValues.Expired;
    }

    static char finalStatus(Outcome outcome) {
        return switch (outcome) {
            case FILLED -> OrdStatusValues.Filled;
            case EXPIRED -> OrdStatusValues.Expired;
            default -> OrdStatusValues.Canceled;
        };
    }

    static char code(Side side) {
        return side == Side.BUY ? '1' : '2';
    }

    static Encoder markPossResend(Encoder record) {
        record.array()[record.size() - 1] |= POSS_RESEND;
        return record;
    }

    /** With a baseline, in the form of a {@link SessionStoreRecord#SHORT_EXECUTION}. */
    void write(Encoder out, long madeMillis, @Nullable Baseline baseline) {
        int leftOut = baseline == null ? 0 : derivable();
        out.u8(timeMicros == 0 ? type : type | TIMED)
                .u8(firstTrade == 0 ? status : status | TRADED)
                .varint(account);
        if (baseline == null) {
            out.varint(orderId);
        }
        out.varint(pair)
                .varint(pairSeq)
                .u8(side.ordinal()
                        | leftOut
                        | (hasPublicId ? HAS_PUBLIC_ID : 0)
                        | (namesAccount ? NAMES_ACCOUNT : 0)
                        | (keptPublicId == 0 ? 0 : KEPT_PLACE)
                        | (order.conditions.needOwnRecord() ? HAS_CONDITIONS : 0));
        if (keptPublicId != 0) {
            out.signed(keptPublicId);
        }
        if (timeMicros != 0) {
            out.signed(TimeUnit.MILLISECONDS.toMicros(madeMillis) - timeMicros);
        }
        if (type == ExecTypeValues.TradeCancel) {
            out.varint(tradeTimeMicros);
        }
        if (firstTrade != 0) {
            out.varint(firstTrade);
        }
        writeText(order.label, baseline == null ? null : baseline.label(), out);
        out.varint(order.price).varint(order.total);
        if ((leftOut & UNFILLED) == 0) {
            out.varint(order.filled).varint(order.valueOrStopPrice());
        }
        if (order.conditions.needOwnRecord()) {
            order.conditions.write(out);
        }
        writeText(origClOrdId, baseline == null ? null : order.label, out);
        if (baseline != null && (leftOut & ID_OF_NAME) == 0) {
            out.varint(orderId);
        }
        if ((leftOut & FOR_USUAL_REASON) == 0) {
            writeText(reasonText.set(reason), baseline == null ? null : USUAL_REASON_TEXT, out);
        }
        switch (type) {
            case ExecTypeValues.New, ExecTypeValues.Replaced, ExecTypeValues.Canceled -> out.varint(locked);
            case ExecTypeValues.Trade, ExecTypeValues.TradeCancel -> writeTrade(out);
            case ExecTypeValues.OrderStatus ->
                out.text(statusRequestId).varint(index).varint(count);
            default -> {}
        }
        out.u8(flags | (level ? LEVEL : 0));
    }

    /** The flags of what a short report can leave out. */
    private int derivable() {
        return (firstName().id() == orderId ? ID_OF_NAME : 0)
                | ((order.filled | order.valueOrStopPrice()) == 0 ? UNFILLED : 0)
                | (reason.equals(usualReason()) ? FOR_USUAL_REASON : 0);
    }

    /** The earliest ClOrdID that the report has. Unless the order was replaced before, its id is this one's. */
    private ClOrdId firstName() {
        return origClOrdId.isEmpty() ? order.label : origClOrdId;
    }

    private String usualReason() {
        return type == ExecTypeValues.Canceled ? USUAL_REASON : "";
    }

    private static void writeText(ClOrdId text, @Nullable ClOrdId like, Encoder out) {
        if (like == null) {
            text.write(out);
        } else {
            text.writeLike(like, out);
        }
    }

    private static ClOrdId readText(ClOrdId text, @Nullable ClOrdId like, Decoder in) {
        if (like == null) {
            text.read(in);
        } else {
            text.readLike(like, in);
        }
        return text;
    }

    private void writeTrade(Encoder out) {
        out.varint(tradeSeq).varint(lastPrice).varint(lastQuantity).varint(fee);
        var _ = rebate == 0 ? out.flag(maker) : out.u8(REBATED).varint(rebate);
    }

    /** {@code knownId} is the OrderID if the caller has it, or zero. */
    void read(Decoder in, long madeMillis, @Nullable Baseline baseline, long knownId) {
        int stored = in.u8();
        type = (char) (stored & ~TIMED);
        int storedStatus = in.u8();
        status = (char) (storedStatus & ~TRADED);
        account = in.varint();
        orderId = baseline == null ? in.varint() : 0;
        pair = in.count();
        pairSeq = in.varint();
        int storedSide = in.u8();
        side = SIDES[storedSide & 1];
        hasPublicId = (storedSide & HAS_PUBLIC_ID) != 0;
        namesAccount = (storedSide & NAMES_ACCOUNT) != 0;
        keptPublicId = (storedSide & KEPT_PLACE) == 0 ? 0 : in.signed();
        timeMicros = (stored & TIMED) == 0 ? 0 : TimeUnit.MILLISECONDS.toMicros(madeMillis) - in.signed();
        tradeTimeMicros = type == ExecTypeValues.TradeCancel ? in.varint() : timeMicros;
        firstTrade = (storedStatus & TRADED) == 0 ? 0 : in.varint();
        readText(order.label, baseline == null ? null : baseline.label(), in);
        boolean isUnfilled = (storedSide & UNFILLED) != 0;
        order.setStored(in.varint(), in.varint(), isUnfilled ? 0 : in.varint(), isUnfilled ? 0 : in.varint());
        if ((storedSide & HAS_CONDITIONS) != 0) {
            order.conditions = Conditions.read(in);
        }
        readText(origClOrdId, baseline == null ? null : order.label, in);
        if (baseline != null) {
            orderId = (storedSide & ID_OF_NAME) == 0
                    ? in.varint()
                    : knownId != 0 ? knownId : firstName().id();
        }
        reason = (storedSide & FOR_USUAL_REASON) != 0
                ? usualReason()
                : readText(reasonText, baseline == null ? null : USUAL_REASON_TEXT, in)
                        .toString();
        switch (type) {
            case ExecTypeValues.New, ExecTypeValues.Replaced, ExecTypeValues.Canceled -> locked = in.varint();
            case ExecTypeValues.Trade, ExecTypeValues.TradeCancel -> {
                tradeSeq = in.varint();
                lastPrice = in.varint();
                lastQuantity = in.varint();
                fee = in.varint();
                int liquidity = in.u8();
                maker = liquidity != 0;
                rebate = liquidity == REBATED ? in.varint() : 0;
            }
            case ExecTypeValues.OrderStatus -> {
                statusRequestId = in.text();
                index = in.count();
                count = in.count();
            }
            default -> {}
        }
        flags = in.u8();
        level = (flags & LEVEL) != 0;
        flags &= ~LEVEL;
    }

    void render(Wire wire, Markets markets, long madeMillis) {
        long timeMillis = timeMicros == 0 ? madeMillis : TimeUnit.MICROSECONDS.toMillis(timeMicros);
        long history = markets.listing().historyAt(tradeTimeMicros);
        boolean reversal = type == ExecTypeValues.TradeCancel;
        Pair market = markets.pair(pair);
        Step tick = markets.tickSize(pair);
        Step lot = markets.lotSize(pair);
        if (isPossResend()) {
            wire.put(FIX44Tags.PossResend, 'Y');
        }
        TextBuffer name = name(ownName.clear());
        wire.put(FIX44Tags.OrderID, name);
        if (!order.label.isEmpty()) {
            wire.put(FIX44Tags.ClOrdID, order.label.bytes(), order.label.length());
        } else if (!reason.equals(MISSED) && !reversal) {
            wire.put(FIX44Tags.ClOrdID, orderId);
        }
        if (!origClOrdId.isEmpty()) {
            wire.put(FIX44Tags.OrigClOrdID, origClOrdId.bytes(), origClOrdId.length());
        }
        if (reversal) {
            wire.put(FIX44Tags.ExecRefID, execId(wire.text(), history));
        }
        TextBuffer execId = type == ExecTypeValues.Rejected
                ? wire.text().put('R').number(madeMillis).put('.').number(pairSeq)
                : execId(wire.text(), history).ascii(reversal ? ".X" : "");
        wire.put(FIX44Tags.ExecID, execId).put(FIX44Tags.ExecType, type).put(FIX44Tags.OrdStatus, status);
        wire.put(FIX44Tags.Account, account)
                .put(FIX44Tags.Symbol, market.name())
                .put(FIX44Tags.Side, code(side));
        // An order that was placed in a gap may end before its terms are known.
        if (order.total != 0) {
            wire.put(FIX44Tags.OrderQty, order.total, lot).put(FIX44Tags.OrdType, Terms.codeOf(order.type()));
        } else if (type == ExecTypeValues.New) {
            // A buy by amount locks exactly that amount.
            wire.put(FIX44Tags.CashOrderQty, locked, markets.unitSize(market.quote()))
                    .put(FIX44Tags.OrdType, Terms.codeOf(OrderType.MARKET));
        }
        if (order.price != 0) {
            wire.put(FIX44Tags.Price, order.price, tick);
        }
        if (order.conditions.stopPrice() != 0) {
            wire.put(FIX44Tags.StopPx, order.conditions.stopPrice(), tick);
        } else if (order.conditions.trail() != 0) {
            wire.put(FIX44Tags.PegOffsetValue, order.conditions.trail(), tick).put(FIX44Tags.PegOffsetType, '0');
        } else if (order.conditions.trailBps() != 0) {
            wire.put(FIX44Tags.PegOffsetValue, order.conditions.trailBps()).put(FIX44Tags.PegOffsetType, '1');
        }
        if (order.conditions.displayLots() != 0) {
            wire.put(FIX44Tags.MaxFloor, order.conditions.displayLots(), lot);
        }
        boolean ended = status == OrdStatusValues.Canceled
                || status == OrdStatusValues.Expired
                || status == OrdStatusValues.Calculated;
        wire.put(FIX44Tags.LeavesQty, ended ? 0 : Math.max(0, order.total - order.filled), lot)
                .put(FIX44Tags.CumQty, order.filled, lot);
        wire.put(FIX44Tags.AvgPx, averagePrice(wire.text(), tick)).putTime(FIX44Tags.TransactTime, timeMillis);
        if ((flags & WORKING) != 0) {
            wire.put(FIX44Tags.WorkingIndicator, 'Y');
            if (hasPublicId) {
                wire.put(FIX44Tags.SecondaryOrderID, keptPublicId != 0 ? keptPublicId : PublicIds.ofOrder(pairSeq));
            }
        } else if (order.conditions.waits() && !ended) {
            wire.put(FIX44Tags.WorkingIndicator, 'N');
        }
        TextBuffer text = wire.text().ascii(reason);
        if (type == ExecTypeValues.New
                || type == ExecTypeValues.Replaced
                || (type == ExecTypeValues.Canceled && locked != 0)) {
            text.ascii(reason.isEmpty() ? "locked=" : " locked=")
                    .multiple(locked, markets.unitSize(market.paidAsset(side)));
        }
        if (text.size() > 0) {
            wire.put(FIX44Tags.Text, text);
        }
        if (flags >> DETAIL_SHIFT != 0 || order.conditions.stopLimitPrice() != 0) {
            renderDetails(wire, tick);
        }
        if ((flags & IN_UNCROSS) != 0) {
            wire.put(FIX44Tags.TradingSessionSubID, "auction");
        }
        switch (type) {
            case ExecTypeValues.Trade, ExecTypeValues.TradeCancel -> {
                int received = market.receivedAsset(side);
                wire.put(FIX44Tags.SecondaryExecID, tradeSeq).put(FIX44Tags.LastLiquidityInd, maker ? '1' : '2');
                wire.put(FIX44Tags.LastPx, lastPrice, tick).put(FIX44Tags.LastQty, lastQuantity, lot);
                wire.put(FIX44Tags.Commission, fee, markets.unitSize(received)).put(FIX44Tags.CommType, '3');
                wire.put(FIX44Tags.CommCurrency, markets.asset(received).name());
                if (rebate != 0) {
                    renderRebate(wire, markets, market.paidAsset(side));
                }
            }
            case ExecTypeValues.OrderStatus -> renderStatusRequest(wire);
            case ExecTypeValues.Restated ->
                wire.put(FIX44Tags.ExecRestatementReason, (long) ExecRestatementReasonValues.Market);
            case ExecTypeValues.Rejected -> wire.put(FIX44Tags.OrdRejReason, (long) OrdRejReasonValues.DuplicateOrder);
            default -> {}
        }
    }

    /** They go in EncodedText, since firms compare Text with the outcome, and a stock engine rejects a tag of our own. */
    private void renderDetails(Wire wire, Step tick) {
        TextBuffer details = new TextBuffer(64);
        if (flags >> DETAIL_SHIFT != 0) {
            details.ascii("detail=").ascii(Words.of(Detail.values()[(flags >> DETAIL_SHIFT) - 1]));
        }
        if (order.conditions.stopLimitPrice() != 0) {
            details.ascii(details.size() == 0 ? "stop_limit_price=" : " stop_limit_price=")
                    .multiple(order.conditions.stopLimitPrice(), tick);
        }
        wire.put(FIX44Tags.EncodedTextLen, (long) details.size()).put(FIX44Tags.EncodedText, details);
    }

    /** As a negative exchange fee, since it is in another currency than the commission. */
    private void renderRebate(Wire wire, Markets markets, int asset) {
        wire.put(FIX44Tags.NoMiscFees, 1L)
                .put(FIX44Tags.MiscFeeAmt, wire.text().put('-').multiple(rebate, markets.unitSize(asset)));
        wire.put(FIX44Tags.MiscFeeCurr, markets.asset(asset).name()).put(FIX44Tags.MiscFeeType, '4');
    }

    private void renderStatusRequest(Wire wire) {
        if (count > 0) {
            wire.put(FIX44Tags.MassStatusReqID, statusRequestId).put(FIX44Tags.TotNumReports, (long) count);
            wire.put(FIX44Tags.LastRptRequested, index == count ? 'Y' : 'N');
        } else if (!statusRequestId.isEmpty()) {
            wire.put(FIX44Tags.OrdStatusReqID, statusRequestId);
        }
    }

    /** The same for an event on every session and gateway. The standard gives a status the id 0. */
    private TextBuffer execId(TextBuffer text, long history) {
        if (type == ExecTypeValues.OrderStatus) {
            return text.put('0');
        }
        if (history != History.FIRST) {
            text.number(history).put('.');
        }
        text.number(pair).put('.').number(pairSeq).put('.');
        return switch (type) {
            case ExecTypeValues.New, ExecTypeValues.Replaced -> text.put('A');
            case ExecTypeValues.Restated ->
                level || isFinal(status) || keptPublicId != 0 ? name(text.put('R')) : text.put('A');
            case ExecTypeValues.Trade, ExecTypeValues.TradeCancel ->
                text.put(maker ? 'M' : 'T').number(tradeSeq);
            default -> {
                text.put('D').bytes(ownName.array(), ownName.size());
                yield namesAccount ? text.put('.').number(account) : text;
            }
        };
    }

    static boolean namesLevel(CharSequence orderId) {
        return LEVEL_NAME.matcher(orderId).matches();
    }

    boolean isNamed(String wanted) {
        return wanted.equals(name(new TextBuffer(64)).toString());
    }

    /** A level's is like 41.B.9950, with its price in ticks. */
    private TextBuffer name(TextBuffer text) {
        text.number(orderId);
        return level ? text.ascii(side == Side.BUY ? ".B." : ".S.").number(order.price) : text;
    }

    /** The field is required, and zero is FIX's custom for an average that is not known, as after a fill under an earlier release. */
    private TextBuffer averagePrice(TextBuffer text, Step tick) {
        long filled = order.filled;
        if (filled == 0 || order.filledValue == 0 || order.filledValue == Long.MAX_VALUE) {
            return text.put('0');
        }
        if (order.filledValue % filled == 0) {
            return text.multiple(order.filledValue / filled, tick);
        }
        return text.decimal(tick.size()
                .multiply(BigDecimal.valueOf(order.filledValue))
                .divide(BigDecimal.valueOf(filled), tick.scale() + AVERAGE_EXTRA_DIGITS, RoundingMode.HALF_EVEN));
    }
}
