package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;
import kestrel.protocol.ledger.LedgerTrade;

/**
 * One account's side of a trade.
 *
 * @param timeMicros when funds accepted the taker's request, since the Unix epoch
 * @param price in ticks
 * @param quantity in lots
 * @param fee in units of the asset received
 * @param rebate in units of the asset paid
 * @param reversed whether an operator has undone the trade since
 * @param inUncross whether an auction's uncross made the trade, so that both sides paid the maker's fee
 */
public record Fill(
        long timeMicros,
        long clientOrderId,
        int pair,
        long tradeSeq,
        Side side,
        boolean maker,
        long price,
        long quantity,
        long fee,
        long rebate,
        boolean reversed,
        boolean inUncross) {
    /** Leaves out {@link #rebate}, {@link #reversed} and {@link #inUncross}, which came later than this layout. */
    public void write(Encoder out) {
        out.varint(timeMicros).varint(clientOrderId).varint(pair).varint(tradeSeq);
        out.code(side).flag(maker).varint(price).varint(quantity).varint(fee);
    }

    public static Fill read(Decoder in) {
        return new Fill(
                in.varint(),
                in.varint(),
                in.count(),
                in.varint(),
                in.code(Side.values()),
                in.flag(),
                in.varint(),
                in.varint(),
                in.varint(),
                0,
                false,
                false);
    }

    public static Fill of(long stamp, LedgerTrade trade, Side side, boolean reversed) {
        return new Fill(
                trade.timeMicros(stamp),
                trade.order(side),
                trade.pair,
                trade.tradeSeq,
                side,
                side != trade.takerSide,
                trade.price,
                trade.quantity,
                trade.fee(side),
                trade.rebate(side),
                reversed,
                trade.inUncross);
    }

    public Fill withRebate(long units) {
        return new Fill(
                timeMicros,
                clientOrderId,
                pair,
                tradeSeq,
                side,
                maker,
                price,
                quantity,
                fee,
                units,
                reversed,
                inUncross);
    }

    public Fill asReversed() {
        return new Fill(
                timeMicros, clientOrderId, pair, tradeSeq, side, maker, price, quantity, fee, rebate, true, inUncross);
    }

    public Fill asOfUncross() {
        return new Fill(
                timeMicros, clientOrderId, pair, tradeSeq, side, maker, price, quantity, fee, rebate, reversed, true);
    }
}
