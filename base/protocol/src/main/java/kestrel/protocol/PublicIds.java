package kestrel.protocol;

/**
 * The names of resting orders in market data. One says when its order took its place, so within a pair no two are alike, the lower
 * trades first at a price, and the log need state only those that an order keeps through a replace or a quote.
 *
 * <p>The parts that icebergs show in the course of a request take the ids after its own. If they take more than it has, the next orders
 * get the ids that follow those, which the log then states too.
 */
public final class PublicIds {
    /** More than a quote has levels. */
    private static final int PER_REQUEST = 100;

    private PublicIds() {}

    public static long ofOrder(long pairSeq) {
        return pairSeq * PER_REQUEST;
    }

    /** The index counts all the levels that stand after the quote. */
    public static long ofLevel(long pairSeq, int index) {
        return ofOrder(pairSeq) + index;
    }
}
