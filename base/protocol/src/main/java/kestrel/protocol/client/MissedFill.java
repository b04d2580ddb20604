package kestrel.protocol.client;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.ledger.LedgerTrade;
import org.jspecify.annotations.Nullable;

/**
 * One side of a trade, taken from the ledger because its shard's log no longer has it.
 *
 * @param rebate in units of the asset paid
 * @param limit the order's price in ticks when it traded, or zero for a market order
 * @param total the order's whole quantity in lots when it traded
 * @param filled how much of it had filled, this fill included, or zero for a trade of a release before 0.6.0
 * @param filledValue see {@link OrderState#filledValue}
 * @param uncrossMicros the time of a trade of an uncross, and zero for any other
 * @param level whether the order is a level of the quote that has the id
 * @param lastQuote see {@link kestrel.protocol.LastQuotes}
 */
public record MissedFill(
        long account,
        long clientOrderId,
        int pair,
        long pairSeq,
        long tradeSeq,
        Side side,
        boolean maker,
        long price,
        long quantity,
        long fee,
        long rebate,
        long limit,
        long total,
        long filled,
        long filledValue,
        long uncrossMicros,
        boolean level,
        long lastQuote) {
    private static final Side[] SIDES = Side.values();

    public static MissedFill of(LedgerTrade trade, Side side) {
        boolean maker = side != trade.takerSide;
        OrderState order = trade.stateAfter(side);
        return new MissedFill(
                trade.account(side),
                maker ? trade.makerOrder : trade.takerOrder,
                trade.pair,
                trade.pairSeq,
                trade.tradeSeq,
                side,
                maker,
                trade.price,
                trade.quantity,
                trade.fee(side),
                trade.rebate(side),
                order.price(),
                order.total(),
                order.filled(),
                order.filledValue(),
                trade.uncrossMicros,
                maker ? trade.makerIsLevel : trade.takerIsLevel,
                maker ? trade.lastQuotes.maker : trade.lastQuotes.taker);
    }

    /** As the fill left it, without its label. Null if the ledger does not have its totals. */
    public @Nullable OrderState order() {
        return filled == 0 ? null : new OrderState("", limit, total, filled, filledValue);
    }

    /** Leaves out {@link #lastQuote}. */
    void write(Encoder out) {
        out.varint(account).varint(clientOrderId).varint(pair).varint(pairSeq).varint(tradeSeq);
        out.code(side)
                .flag(maker)
                .varint(price)
                .varint(quantity)
                .varint(fee)
                .varint(limit)
                .varint(total)
                .varint(filled)
                .varint(filledValue)
                .varint(uncrossMicros)
                .flag(level);
    }

    static MissedFill read(Decoder in) {
        return new MissedFill(
                in.varint(),
                in.varint(),
                in.count(),
                in.varint(),
                in.varint(),
                in.code(SIDES),
                in.flag(),
                in.varint(),
                in.varint(),
                in.varint(),
                0,
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.flag(),
                0);
    }

    MissedFill withLastQuote(long number) {
        return new MissedFill(
                account,
                clientOrderId,
                pair,
                pairSeq,
                tradeSeq,
                side,
                maker,
                price,
                quantity,
                fee,
                rebate,
                limit,
                total,
                filled,
                filledValue,
                uncrossMicros,
                level,
                number);
    }

    MissedFill withRebate(long units) {
        return new MissedFill(
                account,
                clientOrderId,
                pair,
                pairSeq,
                tradeSeq,
                side,
                maker,
                price,
                quantity,
                fee,
                units,
                limit,
                total,
                filled,
                filledValue,
                uncrossMicros,
                level,
                lastQuote);
    }
}
