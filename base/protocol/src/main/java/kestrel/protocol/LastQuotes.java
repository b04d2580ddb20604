package kestrel.protocol;

/**
 * For each order of a trade that is a quote's level: the number of the last quote that asked for it. A level that a later quote has
 * kept still bears its first quote's id, so only this says whose it is. Zero if the number is that id, for any other order, and
 * before the rules of 0.7.0.
 *
 * <p>A trade has no flag to spare. So they come before its price, after a zero, which no price is.
 */
public final class LastQuotes {
    public long maker;
    public long taker;

    public void set(long ofMaker, long ofTaker) {
        maker = ofMaker;
        taker = ofTaker;
    }

    public Encoder writeWithPrice(long price, Encoder out) {
        if ((maker | taker) != 0 || price == 0) {
            out.varint(0).varint(maker).varint(taker);
        }
        return out.varint(price);
    }

    /** Returns the price. */
    public long readWithPrice(Decoder in) {
        long price = in.varint();
        if (price != 0) {
            set(0, 0);
            return price;
        }
        set(in.varint(), in.varint());
        return in.varint();
    }
}
