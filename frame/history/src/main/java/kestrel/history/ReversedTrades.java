package kestrel.history;

import java.util.HashSet;
import java.util.Set;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.ReverseTrade;

/**
 * The set of trades that operators have reversed, read from the ledger and kept up to date. Searches use it to mark
 * such trades: a reversal lies after its trade, perhaps long after, so a page of results cannot tell by itself.
 */
final class ReversedTrades {
    private static final long NO_GAP = Long.MAX_VALUE;

    private final Set<TradeId> trades = new HashSet<>();
    private long position;
    /** Where to read from again for trades that come before the last gap that was passed over. */
    private long unreadFrom = NO_GAP;
    /** Of the first entry after that gap. */
    private long resumedStamp;

    /** Has at least those of the trades from a stamp on. Reads only what has been added since the last call. */
    Set<TradeId> since(long stamp, LogFiles ledger, LedgerIndex index, StretchReader lookUp) {
        if (unreadFrom != NO_GAP && stamp <= resumedStamp) {
            position = unreadFrom;
            unreadFrom = NO_GAP;
        }
        while (position < ledger.end()) {
            try {
                take(new LedgerSearch(Search.of(Search.Topic.OPERATIONS, 0, 0).from(position), ledger, index, lookUp)
                        .run());
            } catch (LogFiles.Unreadable gap) {
                passOver(gap, stamp, ledger);
            }
        }
        return trades;
    }

    private void take(Page page) {
        page.forEachRecord((_, _, record) -> {
            ReverseTrade reversal = record.reversal();
            if (reversal != null) {
                trades.add(reversal.trade());
            }
        });
        position = page.reached();
    }

    private void passOver(LogFiles.Unreadable gap, long stamp, LogFiles ledger) {
        long next = ledger.after(gap);
        long nextStamp = ledger.at(next, LedgerSearch.PROBE_BYTES).stamp();
        if (stamp <= nextStamp) {
            throw gap;
        }
        unreadFrom = Math.min(unreadFrom, position);
        resumedStamp = nextStamp;
        position = next;
    }
}
