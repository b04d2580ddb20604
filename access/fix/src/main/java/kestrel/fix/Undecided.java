package kestrel.fix;

import java.util.Arrays;
import java.util.stream.LongStream;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The queue of a FIX session's requests that the venue has yet to accept or turn down, in order of MsgSeqNum. The
 * oldest marks where the client must resend from after a failover. A usual request has no {@link Ticket} here, since
 * its answer brings back all that a ticket would hold.
 */
final class Undecided {
    /** Set in the entry of a request that has been decided ahead of an earlier one. */
    private static final long DECIDED = 1;

    /** From {@link #first} up to {@link #end}, twice each MsgSeqNum. */
    private long[] entries = new long[4];

    private @Nullable Ticket[] tickets = new Ticket[entries.length];
    private int first;
    private int end;
    private int size;

    int size() {
        return size;
    }

    long firstSeq(long ifNone) {
        return size == 0 ? ifNone : entries[first] >> 1;
    }

    LongStream seqs() {
        return Arrays.stream(entries, first, end)
                .filter(entry -> (entry & DECIDED) == 0)
                .map(entry -> entry >> 1);
    }

    boolean contains(long seq) {
        return indexOf(seq) >= 0;
    }

    @Nullable
    Ticket ticketOf(long seq) {
        int index = indexOf(seq);
        return index < 0 ? null : tickets[index];
    }

    /** Keeps the ticket, also if its request is there already. */
    void add(Ticket ticket) {
        int index = indexOf(ticket.seq);
        if (index < 0) {
            add(ticket.seq);
            index = end - 1;
        }
        tickets[index] = ticket;
    }

    void add(long seq) {
        Invariant.check(size == 0 || entries[end - 1] >> 1 < seq, "requests come in the order of their numbers");
        if (end == entries.length) {
            makeRoom();
        }
        entries[end++] = seq << 1;
        size++;
    }

    /** Does nothing if it is not there. */
    void remove(long seq) {
        int index = indexOf(seq);
        if (index < 0) {
            return;
        }
        entries[index] |= DECIDED;
        tickets[index] = null;
        if (--size == 0) {
            first = 0;
            end = 0;
        }
        while (first < end && (entries[first] & DECIDED) != 0) {
            first++;
        }
    }

    /** Negative if it is not there. Answers mostly come in order. */
    private int indexOf(long seq) {
        if (size == 0 || seq << 1 > entries[end - 1]) {
            return -1;
        }
        return entries[first] == seq << 1 ? first : Arrays.binarySearch(entries, first, end, seq << 1);
    }

    private void makeRoom() {
        int kept = 0;
        for (int index = first; index < end; index++) {
            if ((entries[index] & DECIDED) == 0) {
                entries[kept] = entries[index];
                tickets[kept++] = tickets[index];
            }
        }
        Arrays.fill(tickets, kept, end, null);
        first = 0;
        end = kept;
        if (2 * kept > entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
            tickets = Arrays.copyOf(tickets, entries.length);
        }
    }
}
