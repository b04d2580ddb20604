package kestrel.history;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Side;

/** Consecutive trades of one listing, each as the steps of its time and price, and its lots and side. An object writes them, or reads them. */
final class TradeRows {
    long timeMicros;
    long price;
    long lots;
    Side takerSide = Side.BUY;

    void write(long micros, long ticks, long quantity, Side side, Encoder out) {
        out.signed(micros - timeMicros).signed(ticks - price).signed(side == Side.BUY ? quantity : -quantity);
        timeMicros = micros;
        price = ticks;
    }

    /** Returns false after the last. */
    boolean next(Decoder in) {
        if (!in.hasRemaining()) {
            return false;
        }
        timeMicros += in.signed();
        price += in.signed();
        long signedLots = in.signed();
        lots = Math.abs(signedLots);
        takerSide = signedLots > 0 ? Side.BUY : Side.SELL;
        return true;
    }
}
