package kestrel.protocol;

/**
 * All that settlement needs of one entry of a shard's log: its trades, each run of them after the request that caused it.
 * That is itself a well-formed entry, and usually empty. A shard adds to it as it matches, and a replay finds the same
 * bytes in the stored entry.
 */
public final class TradeExtract {
    private final Encoder bytes = new Encoder(0);
    private final ResultWriter writer = new ResultWriter();
    private final ResultReader stored = new ResultReader();
    private int lastPair;
    private long lastPairSeq;
    private boolean late;

    /** Starts on another entry. See {@link ResultWriter#late}. */
    public void clear(boolean isLate) {
        bytes.clear();
        late = isLate;
    }

    public void add(Request taker, long pairSeq, Trade trade) {
        if (trade.inUncross) {
            start();
            writer.cross(taker, pairSeq, trade);
            // Whatever request trades next has yet to be named.
            lastPairSeq = 0;
        } else {
            name(taker, pairSeq);
            writer.trade(trade);
        }
    }

    /** The same for the trade that has just been written, which is not of an uncross. */
    public void addLastOf(ResultWriter results, Request taker, long pairSeq) {
        name(taker, pairSeq);
        results.copyLastTrade(bytes);
    }

    /** The same for one that is. */
    public void addLastCrossOf(ResultWriter results) {
        start();
        results.copyLastTrade(bytes);
        lastPairSeq = 0;
    }

    private void name(Request taker, long pairSeq) {
        if (start() || taker.pair != lastPair || pairSeq != lastPairSeq) {
            writer.request(taker, pairSeq);
            lastPair = taker.pair;
            lastPairSeq = pairSeq;
        }
    }

    /** Returns whether this is the entry's first trade. */
    private boolean start() {
        boolean first = bytes.isEmpty();
        if (first) {
            writer.wrap(bytes);
            if (late) {
                writer.late();
            }
        }
        return first;
    }

    /** Starts afresh with the trades of a stored entry. */
    public TradeExtract of(Decoder entry) {
        clear(stored.wrap(entry).isLate());
        while (stored.hasNext()) {
            if (!stored.nextPlain() && stored.next() == LaneRecord.TRADE) {
                add(stored.request, stored.pairSeq, stored.trade);
            }
        }
        return this;
    }

    /** Valid until the next change. */
    public Encoder bytes() {
        return bytes;
    }
}
