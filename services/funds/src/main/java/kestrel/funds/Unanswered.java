package kestrel.funds;

import java.util.NavigableSet;
import java.util.TreeSet;
import kestrel.funds.tables.Lanes;

/** Whose requests one shard has yet to answer. It knows only of those that were sent in this term. */
final class Unanswered {
    private final Lanes lanes;
    private final int shard;
    private final long lastUnknownTicket;
    /** A ring, by ticket. */
    private long[] accounts = new long[16];

    // Made only when asked for, which is while the shard stands still.
    private final NavigableSet<Long> index = new TreeSet<>();
    private long indexedFrom;
    private long indexedTo;

    /** Before the term's first request for the shard is counted. */
    Unanswered(Lanes lanes, int shard) {
        this.lanes = lanes;
        this.shard = shard;
        lastUnknownTicket = lanes.sent(shard);
    }

    /** For the request that is about to be counted. */
    void add(long account) {
        long ticket = lanes.sent(shard) + 1;
        if (ticket - Math.max(lanes.answered(shard), lastUnknownTicket) > accounts.length) {
            long[] larger = new long[2 * accounts.length];
            for (long each = ticket - accounts.length; each < ticket; each++) {
                larger[place(each, larger)] = accounts[place(each, accounts)];
            }
            accounts = larger;
        }
        accounts[place(ticket, accounts)] = account;
    }

    /** Whether one may be of an account from the first to the last. */
    boolean mayHave(long first, long last) {
        long answered = lanes.answered(shard);
        if (answered < lastUnknownTicket) {
            return true;
        }
        if (indexedFrom != answered) {
            index.clear();
            indexedFrom = answered;
            indexedTo = answered;
        }
        while (indexedTo < lanes.sent(shard)) {
            index.add(accounts[place(++indexedTo, accounts)]);
        }
        return !index.subSet(first, true, last, true).isEmpty();
    }

    private static int place(long ticket, long[] ring) {
        return (int) ticket & (ring.length - 1);
    }
}
