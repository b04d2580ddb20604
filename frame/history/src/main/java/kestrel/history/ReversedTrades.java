package kestrel.history;

import java.util.HashSet;
import java.util.Set;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/**
 * The set of trades that operators have reversed, read from the ledger and kept up to date. Searches use it to mark
 * such trades: a reversal lies after its trade, perhaps long after, so a page of results cannot tell by itself. One worker uses it.
 */
final class ReversedTrades {
    private static final long NO_GAP = Long.MAX_VALUE;

    private final Set<TradeId> trades = new HashSet<>();
    private long position;
    /** Where to read from again for trades that come before the last gap that was passed over. */
    private long unreadFrom = NO_GAP;
    /** Of the first entry after that gap. */
    private long resumedStamp;

    /** The same search, which then marks its page. */
    PageSearch marking(PageSearch search, LogFiles ledger, LedgerIndex index) {
        return new PageSearch() {
            private @Nullable Update update;

            @Override
            public boolean advance(boolean isDue) {
                if (update != null) {
                    return update.advance(isDue);
                }
                if (search.advance(isDue)) {
                    return true;
                }
                search.page().oldestTrade().ifPresent(stamp -> update = new Update(stamp, ledger, index));
                return update != null;
            }

            @Override
            public Page page() {
                return search.page().marking(trades);
            }
        };
    }

    /** Has at least those of the trades from a stamp on. */
    Set<TradeId> since(long stamp, LogFiles ledger, LedgerIndex index) {
        for (Update update = new Update(stamp, ledger, index); update.advance(false); ) {
            // Nothing else waits for the thread.
        }
        return trades;
    }

    /** Reads what the set lacks for the trades from a stamp on. Several may take turns, and each keeps what it has read if it is given up. */
    private final class Update {
        private final long stamp;
        private final LogFiles ledger;
        private final LedgerIndex index;
        private @Nullable LedgerSearch reading;
        private long readingFrom;

        Update(long stamp, LogFiles ledger, LedgerIndex index) {
            this.stamp = stamp;
            this.ledger = ledger;
            this.index = index;
        }

        boolean advance(boolean isDue) {
            if (reading == null) {
                if (unreadFrom != NO_GAP && stamp <= resumedStamp) {
                    position = unreadFrom;
                    unreadFrom = NO_GAP;
                }
                if (position >= ledger.end()) {
                    return false;
                }
                readingFrom = position;
                reading = new LedgerSearch(Search.reversals().from(position), ledger, index);
            }
            try {
                if (!reading.advance(isDue)) {
                    Page page = reading.page();
                    reading = null;
                    trades.addAll(page.reversals());
                    position = position == readingFrom ? page.reached() : position;
                }
            } catch (LogFiles.Unreadable gap) {
                reading = null;
                passOver(gap);
            }
            return true;
        }

        private void passOver(LogFiles.Unreadable gap) {
            long next = ledger.after(gap);
            long nextStamp = ledger.at(next, LedgerSearch.PROBE_BYTES).stamp();
            if (stamp <= nextStamp) {
                throw gap;
            }
            if (position == readingFrom) {
                unreadFrom = Math.min(unreadFrom, position);
                resumedStamp = nextStamp;
                position = next;
            }
        }
    }
}
