package kestrel.protocol.ledger;

import kestrel.protocol.Listing;
import kestrel.protocol.operate.ReverseTrade;

/** The ids of the ledger's trades and reversals. None is used again, since each names the history that made it. */
public final class RecordIds {
    private RecordIds() {}

    public static String ofTrade(Listing listing, long timeMicros, int pair, long tradeSeq) {
        return "trade-" + listing.historyAt(timeMicros) + "-" + pair + "-" + tradeSeq;
    }

    /** A trade that is kept through a restore can be reversed in several histories, so a reversal names its own too. */
    public static String ofReversal(Listing listing, long timeMicros, ReverseTrade reversal) {
        ReverseTrade.Match match = reversal.match();
        long history = listing.historyAt(timeMicros);
        long tradeHistory = match == null ? history : listing.historyAt(match.timeMicros());
        return "reversal-" + history + "-" + reversal.pair() + "-" + reversal.tradeSeq()
                + (tradeHistory == history ? "" : "-of-" + tradeHistory);
    }
}
