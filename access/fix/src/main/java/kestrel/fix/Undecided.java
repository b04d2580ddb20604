package kestrel.fix;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A session's undecided requests, by MsgSeqNum and in the order of their coming. The tickets themselves are the list. */
final class Undecided {
    private final Long2ObjectHashMap<Ticket> bySeq = new Long2ObjectHashMap<>();
    private @Nullable Ticket first;
    private @Nullable Ticket last;

    int size() {
        return bySeq.size();
    }

    @Nullable
    Ticket first() {
        return first;
    }

    @Nullable
    Ticket find(long seq) {
        return first != null && first.seq == seq ? first : bySeq.get(seq);
    }

    /** Does nothing if it is there already. */
    void add(Ticket ticket) {
        if (bySeq.put(ticket.seq, ticket) != null) {
            return;
        }
        ticket.earlier = last;
        if (last == null) {
            first = ticket;
        } else {
            last.later = ticket;
        }
        last = ticket;
    }

    /** Does nothing if it is not there. */
    void remove(Ticket ticket) {
        if (bySeq.remove(ticket.seq) == null) {
            return;
        }
        if (ticket.earlier == null) {
            first = ticket.later;
        } else {
            ticket.earlier.later = ticket.later;
        }
        if (ticket.later == null) {
            last = ticket.earlier;
        } else {
            ticket.later.earlier = ticket.earlier;
        }
        ticket.earlier = null;
        ticket.later = null;
    }
}
