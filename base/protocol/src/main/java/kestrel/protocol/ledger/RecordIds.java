package kestrel.protocol.ledger;

import kestrel.protocol.Listing;

/** The ids of the ledger's trades and reversals. None is used again, since each names the history that made it. */
public final class RecordIds {
    private RecordIds() {}

    /** A trade that is kept through a restore can be reversed in several histories, so a reversal names its own too. */
    public static String of(String type, Listing listing, long timeMicros, int pair, long tradeSeq, long tradeMicros) {
        long history = listing.historyAt(timeMicros);
        long tradeHistory = listing.historyAt(tradeMicros);
        return type + "-" + history + "-" + pair + "-" + tradeSeq
                + (tradeHistory == history ? "" : "-of-" + tradeHistory);
    }
}
