package kestrel.history;

import java.math.BigInteger;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** The trades of one listing in some period, in ticks and lots. Its sums have 126 bits, since the same money can trade again and again. */
public final class Candle {
    public final long startMicros;
    public long open;
    public long high;
    public long low = Long.MAX_VALUE;
    public long close;
    public long trades;

    private final Sum lots = new Sum();
    private final Sum value = new Sum();

    private static final class Sum {
        long low;
        long high;

        void add(long addedLow, long addedHigh) {
            low += addedLow;
            high += addedHigh + (low >>> (Long.SIZE - 1));
            low &= Long.MAX_VALUE;
        }

        BigInteger exact() {
            return BigInteger.valueOf(high).shiftLeft(Long.SIZE - 1).add(BigInteger.valueOf(low));
        }
    }

    Candle(long startMicros) {
        this.startMicros = startMicros;
    }

    public BigInteger lots() {
        return lots.exact();
    }

    /** The sum of ticks times lots. */
    public BigInteger value() {
        return value.exact();
    }

    /** A trade that is later than all that it has. */
    void add(long price, long quantity) {
        open = trades++ == 0 ? price : open;
        high = Math.max(high, price);
        low = Math.min(low, price);
        close = price;
        lots.add(quantity, 0);
        value.add(price * quantity, 0);
    }

    /** @param isLater whether the other's trades all follow this one's, or else all precede them */
    void merge(Candle other, boolean isLater) {
        open = trades == 0 || !isLater ? other.open : open;
        close = trades == 0 || isLater ? other.close : close;
        high = Math.max(high, other.high);
        low = Math.min(low, other.low);
        trades += other.trades;
        lots.add(other.lots.low, other.lots.high);
        value.add(other.value.low, other.value.high);
    }

    void write(Encoder out) {
        out.varint(startMicros)
                .varint(low)
                .varint(open - low)
                .varint(high - low)
                .varint(close - low)
                .varint(trades);
        out.varint(lots.low).varint(lots.high).varint(value.low).varint(value.high);
    }

    static Candle read(Decoder in) {
        Candle candle = new Candle(in.varint());
        candle.low = in.varint();
        candle.open = candle.low + in.varint();
        candle.high = candle.low + in.varint();
        candle.close = candle.low + in.varint();
        candle.trades = in.varint();
        candle.lots.add(in.varint(), in.varint());
        candle.value.add(in.varint(), in.varint());
        return candle;
    }
}
