package kestrel.fix;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;

/**
 * Lets a FIX session recognise its own requests in the shards' logs, also after a failover. A request there carries
 * only the short number that funds gave its sender, so this keeps, in the session store, the numbers that the session
 * has had in each partition.
 */
final class Senders {
    /** A session's short numbers change only when funds evicts it, so older ones are long finished with. */
    private static final int MAX_SENDERS = 4 * Stamp.MAX_PARTITIONS;

    private final SessionStore sessionStore;
    private final SequencedSet<Long> senders = new LinkedHashSet<>();

    /** The partitions that have had a sender. */
    private final BitSet attached = new BitSet();

    private long end;

    Senders(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    /** Where the last record of a sender ends. No request may reach funds before it. */
    long end() {
        return end;
    }

    /** Returns whether it is new, and so needs a block. */
    boolean add(int partition, int shortSession) {
        long sender = sender(partition, shortSession);
        boolean isNew = !senders.contains(sender);
        if (isNew) {
            sessionStore.writeNumber(SessionStoreRecord.SENDER, sender);
            end = sessionStore.end();
        }
        add(sender);
        return isNew;
    }

    /**
     * Whether the request has one of the numbers. A partition that is added inherits its parent's short numbers, but gives away those
     * that the parent hands out afterwards. So a parent's number counts only if the request is known to have been sent, or the session
     * has had no number of the later partition.
     */
    boolean mayHaveSent(Request accepted, boolean isKnownAsSent, Listing listing) {
        // The request may be from before its account moved to a new partition.
        for (int splits = listing.splits().size(); splits >= 0; splits--) {
            int partition = listing.partitionOf(accepted.account, splits);
            if (senders.contains(sender(partition, accepted.session))) {
                return true;
            }
            if (!isKnownAsSent && attached.get(partition)) {
                return false;
            }
        }
        return false;
    }

    /** For a new history. A restatement must follow. */
    void clear() {
        senders.clear();
        attached.clear();
    }

    void restate() {
        senders.forEach(sender -> sessionStore.writeNumber(SessionStoreRecord.SENDER, sender));
    }

    void onRestatementLoaded() {
        senders.clear();
    }

    void load(Decoder in) {
        // Earlier formats had a count of splits above the partition.
        add(in.varint() % sender(Stamp.MAX_PARTITIONS, 0));
    }

    private void add(long sender) {
        senders.addLast(sender);
        attached.set((int) (sender >> Integer.SIZE));
        if (senders.size() > MAX_SENDERS) {
            senders.removeFirst();
        }
    }

    private static long sender(int partition, int shortSession) {
        return (long) partition << Integer.SIZE | shortSession;
    }
}
