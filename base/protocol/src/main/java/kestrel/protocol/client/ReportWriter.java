package kestrel.protocol.client;

import java.util.Arrays;
import kestrel.protocol.Action;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.PlainResult;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Quotes;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import kestrel.protocol.Trade;
import kestrel.protocol.TradeTotals;
import org.jspecify.annotations.Nullable;

/**
 * Writes one client's part of one entry of a shard's log as a frame: the shard, the cursor after the entry, and
 * records. Nothing in it names the other side of a trade.
 */
public final class ReportWriter {
    private static final int RESTING_BYTE = ReportRecord.RESTING.firstByte(Side.BUY);
    private static final int DONE_BYTE = ReportRecord.DONE.firstByte(Side.BUY);

    private static final int NO_LABEL = 0;

    private final RequestCodec codec = RequestCodec.forAccepted();
    private final Encoder scratch = new Encoder(0);
    private Encoder out = new Encoder(0);
    private int pair;
    private long pairSeq;
    private int highestPair;
    private int requestStart;
    /** Whether the frame has what {@link #stopClientsThatLackStops} writes. */
    private boolean isGuarded;

    public void start(int shard, long positionAfter, int chainAfter, long stamp, Encoder frame) {
        out = frame.clear()
                .u8(Frames.REPORTS)
                .varint(shard)
                .varint(positionAfter)
                .i32(chainAfter);
        out.u8(ReportRecord.STAMP).i64(stamp);
        codec.reset();
        pairSeq = 0;
        highestPair = 0;
        isGuarded = false;
    }

    /** Among the frame's records so far. */
    public int highestPair() {
        return highestPair;
    }

    /** The reader's current record, for the account that made the request. */
    public void forRequester(LaneRecord kind, ResultReader result) {
        if (kind == LaneRecord.REQUEST && !isGuarded && result.request.isTriggered() && !result.isContinued()) {
            stopClientsThatLackStops(result.request, result.pairSeq);
        }
        if (result.detail != null) {
            later(new Encoder(2).u8(ReportRecord.DETAIL_KIND).code(result.detail));
        }
        if (kind == LaneRecord.RESTING && result.publicId != PublicIds.ofOrder(result.pairSeq)) {
            publicId(result.publicId);
        }
        if (kind == LaneRecord.REQUEST && result.isContinued() && result.request.locked != 0) {
            later(scratch.clear().u8(ReportRecord.CONTINUED_LOCK_KIND).varint(result.request.locked));
        }
        // A state belongs to the very next record, so nothing may come between.
        OrderState state = result.states.requester;
        if (state != null && state.conditions().needOwnRecord() && result.request.action == Action.REMOVE) {
            endRemoval(state);
        } else {
            state(OrderState.OF_REQUESTER, state);
        }
        switch (kind) {
            case REQUEST -> {
                requestStart = out.size();
                codec.write(result.isContinued() ? continuation(result.request) : result.request, out);
                out.varint(result.pairSeq);
                pair = result.request.pair;
                highestPair = Math.max(highestPair, pair);
                pairSeq = result.pairSeq;
            }
            case TRADE -> takerFill(result);
            case RESTING -> out.u8(ReportRecord.RESTING.firstByte(result.side)).varint(result.quantity);
            default -> done(result);
        }
    }

    /** The same bytes as for the request and each of its events. */
    public void forRequester(PlainResult result) {
        highestPair = Math.max(highestPair, result.pair());
        result.copyTo(codec, RESTING_BYTE, DONE_BYTE, out);
    }

    /** The same bytes as for the reader's {@link ResultReader#plainTrade} by the general way. */
    public void plainTradeForTaker(ResultReader result) {
        Request taker = result.request;
        out.u8(OrderState.OF_REQUESTER).u8(NO_LABEL).varint(taker.price).varint(taker.quantity);
        result.plainTrade.copyForTaker(ReportRecord.TAKER_FILL.firstByte(taker.side), out);
    }

    /** The same for the maker, with its {@code done}. */
    public void plainTradeForMaker(ResultReader result) {
        Side side = result.request.side.opposite();
        nameCause(result);
        out.u8(OrderState.OF_MAKER).u8(NO_LABEL);
        result.plainTrade.copyForMaker(ReportRecord.MAKER_FILL.firstByte(side) | ReportRecord.WITH_TOTAL, out);
        done(side, Subject.MAKER, Outcome.FILLED);
    }

    /** The reader's current trade, or its maker's {@code done}, for the maker. */
    public void forMaker(LaneRecord kind, ResultReader result) {
        if (kind != LaneRecord.TRADE) {
            state(OrderState.OF_MAKER, result.states.maker);
            done(result);
            return;
        }
        nameCause(result);
        markLevel(result.trade.makerIsLevel, result.trade.lastQuotes.maker);
        publicId(result.trade.nextPartId);
        if (result.trade.rebate != 0) {
            later(scratch.clear().u8(ReportRecord.REBATE_KIND).varint(result.trade.rebate));
        }
        state(OrderState.OF_MAKER, result.states.maker);
        Trade trade = result.trade;
        TradeTotals totals = trade.totals;
        if (result.states.maker == null && totals.areKnown()) {
            out.u8(OrderState.OF_MAKER);
            OrderState.write("", trade.price, trade.makerTotal, totals.makerFilled, totals.makerValue, out);
        }
        int firstByte = ReportRecord.MAKER_FILL.firstByte(result.request.side.opposite());
        fill(firstByte | ReportRecord.WITH_TOTAL, trade, trade.makerFee);
        out.varint(trade.makerAccount).varint(trade.makerOrder).varint(trade.makerTotal);
    }

    /** One side of the reader's current trade, which is of an uncross, and that order's {@code done} if it has filled. */
    public void forUncross(ResultReader result, boolean maker) {
        Trade trade = result.trade;
        Request later = result.request;
        TradeTotals totals = trade.totals;
        OrderState tracked = maker ? result.states.maker : result.states.requester;
        OrderState after = tracked != null
                ? tracked
                : maker
                        ? new OrderState("", trade.makerLimit, trade.makerTotal, totals.makerFilled, totals.makerValue)
                        : new OrderState("", later.price, later.quantity, totals.takerFilled, totals.takerValue);
        Side side = maker ? later.side.opposite() : later.side;
        nameCause(result);
        markLevel(
                maker ? trade.makerIsLevel : trade.takerIsLevel,
                maker ? trade.lastQuotes.maker : trade.lastQuotes.taker);
        publicId(trade.nextPartIdOf(maker));
        state(OrderState.OF_MAKER, after);
        int firstByte = ReportRecord.MAKER_FILL.firstByte(side) | ReportRecord.WITH_TOTAL | ReportRecord.IN_UNCROSS;
        fill(firstByte, trade, maker ? trade.makerFee : trade.takerFee);
        out.varint(maker ? trade.makerAccount : later.account).varint(maker ? trade.makerOrder : later.clientOrderId);
        out.varint(after.total()).flag(maker).varint(trade.uncrossMicros);
        if (after.filled() == after.total()) {
            state(OrderState.OF_MAKER, tracked);
            done(side, Subject.MAKER, Outcome.FILLED);
        }
    }

    public void phase(Notice.PhaseChanged notice) {
        highestPair = Math.max(highestPair, notice.change().pair());
        Encoder blob = new Encoder();
        notice.write(blob);
        later(blob);
    }

    public void ladder(LadderChange change) {
        highestPair = Math.max(highestPair, change.pair);
        change.write(scratch.clear().u8(ReportRecord.LADDER_KIND));
        later(scratch);
    }

    /** It may not come amid a request's events. */
    public void firmEnd(FirmEnd end) {
        if (end.state() != null) {
            conditions(end.state());
        }
        removal(end.account(), end.pair(), end.order(), end.pairSeq());
        if (end.ladder() != null) {
            ladder(end.ladder());
            return;
        } else if (end.state() != null) {
            end.state().write(out.u8(OrderState.OF_REQUESTER));
        }
        done(end.side(), Subject.TARGET, Outcome.SELF_TRADE);
    }

    private void removal(long account, int onPair, long order, long ownPairSeq) {
        codec.write(new Request().remove(account, onPair, order, Removal.SELF_TRADE), out);
        out.varint(ownPairSeq);
        pair = onPair;
        pairSeq = ownPairSeq;
        highestPair = Math.max(highestPair, pair);
    }

    /**
     * A client of 0.6.0 would take a stop that enters its book for a new request, and its logon is that of a later client. So this writes
     * what only it cannot read, and stops at with an error: a removal of no levels, in a kind of record that 0.7.0 added.
     */
    private void stopClientsThatLackStops(Request stop, long stopsPairSeq) {
        isGuarded = true;
        removal(stop.account, stop.pair, Quotes.ladderId(stop.pair), stopsPairSeq);
        new LadderChange()
                .start(LadderChange.Cause.FIRM, stop.account, stop.pair, stopsPairSeq)
                .write(scratch.clear().u8(ReportRecord.FIRM_LADDER_KIND));
        later(scratch);
    }

    public void cascade(CascadeMark mark) {
        highestPair = Math.max(highestPair, mark.pair());
        later(mark.write(scratch.clear().u8(ReportRecord.CASCADE_KIND)));
    }

    private void publicId(long id) {
        if (id != 0) {
            later(scratch.clear().u8(ReportRecord.KEPT_PLACE_KIND).signed(id));
        }
    }

    private void markLevel(boolean isLevel, long lastQuote) {
        if (isLevel) {
            scratch.clear().u8(ReportRecord.LEVEL_KIND);
            later(lastQuote == 0 ? scratch : scratch.varint(lastQuote));
        }
    }

    private void later(Encoder blob) {
        out.u8(0).blob(blob);
    }

    private void nameCause(ResultReader result) {
        if (pairSeq != result.pairSeq || pair != result.request.pair) {
            pair = result.request.pair;
            highestPair = Math.max(highestPair, pair);
            pairSeq = result.pairSeq;
            out.u8(ReportRecord.CAUSE.firstByte(Side.BUY)).varint(pair).varint(pairSeq);
        }
    }

    private void takerFill(ResultReader result) {
        Request taker = result.request;
        TradeTotals totals = result.trade.totals;
        if (result.states.requester == null && totals.areKnown()) {
            out.u8(OrderState.OF_REQUESTER);
            OrderState.write("", taker.price, taker.quantity, totals.takerFilled, totals.takerValue, out);
        }
        fill(ReportRecord.TAKER_FILL.firstByte(taker.side), result.trade, result.trade.takerFee);
    }

    private static Request continuation(Request begun) {
        Request again = new Request().copyFrom(begun);
        again.number = -1;
        again.locked = 0;
        return again;
    }

    private void state(int firstByte, @Nullable OrderState state) {
        if (state != null) {
            conditions(state);
            state.write(out.u8(firstByte));
        }
    }

    private void conditions(OrderState next) {
        if (next.conditions().needOwnRecord()) {
            next.conditions().write(scratch.clear().u8(ReportRecord.CONDITIONS_KIND));
            later(scratch);
        }
    }

    /** Clients of 0.6.0 allow no record between a removal and its {@code done}, so the conditions go before both. */
    private void endRemoval(OrderState state) {
        byte[] removal = Arrays.copyOfRange(out.array(), requestStart, out.size());
        out.rewind(requestStart);
        conditions(state);
        state.write(out.raw(removal, 0, removal.length).u8(OrderState.OF_REQUESTER));
    }

    private void fill(int firstByte, Trade trade, long fee) {
        out.u8(firstByte).varint(trade.tradeSeq).varint(trade.price).varint(trade.quantity);
        out.varint(fee);
    }

    private void done(ResultReader result) {
        done(result.side, result.subject, result.outcome);
        if (result.subject == Subject.OWN_MAKER) {
            out.varint(result.clientOrderId);
        }
    }

    private void done(Side side, Subject subject, Outcome outcome) {
        out.u8(ReportRecord.DONE.firstByte(side) | subject.ordinal() << ReportRecord.SUBJECT_SHIFT)
                .code(outcome);
    }
}
