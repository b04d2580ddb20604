package kestrel.fix;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the sessions of one gateway may take of it. Safe from any thread. */
public final class SessionQuotas {
    /** Each takes two connections of the binary protocol. */
    static final int MAX_SESSIONS = 1024;

    private static final long UNCONFIRMED_BYTES = 32 << 20;

    /** A key may hold one seat for every so many that are still free, so those with few always find one. */
    private static final int FREE_PER_SEAT = 3;

    private final long budgetBytes;
    private final long unconfirmedBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Map<String, Share> shares = new HashMap<>();
    private long loadingBytes;
    private int free = MAX_SESSIONS;
    private volatile int keys;

    private static final class Share {
        final AtomicLong bytes = new AtomicLong();
        volatile int seats;
        long loadingBytes;
    }

    final class Seat {
        private final String keyId;
        private final Share share;
        private long bytes;
        private long loadingBytes;

        private Seat(String keyId, Share share) {
            this.keyId = keyId;
            this.share = share;
        }

        /** Returns false if the gateway is short of memory, and both the key and the session have more than their share. */
        boolean hold(long sessionStoreBytes) {
            if (sessionStoreBytes != bytes) {
                heldBytes.addAndGet(sessionStoreBytes - bytes);
                share.bytes.addAndGet(sessionStoreBytes - bytes);
                bytes = sessionStoreBytes;
            }
            if (heldBytes.get() <= budgetBytes) {
                return true;
            }
            long shareBytes = budgetBytes / keys;
            return share.bytes.get() <= shareBytes || bytes <= shareBytes / share.seats;
        }

        /**
         * Whether a Logon may copy a session store of this length now. The copies have room of their own, since one that is then refused
         * must cost no session its place, and the last of that room is for keys that are loading none.
         */
        boolean mayLoad(long sessionStoreBytes) {
            synchronized (SessionQuotas.this) {
                long all = SessionQuotas.this.loadingBytes;
                boolean fits = all + sessionStoreBytes <= budgetBytes / 8
                        || (share.loadingBytes == 0 && all <= budgetBytes / 4);
                if (fits) {
                    setLoading(sessionStoreBytes);
                }
                return fits;
            }
        }

        /** Or given up on. */
        void onLoaded() {
            synchronized (SessionQuotas.this) {
                setLoading(0);
            }
        }

        private void setLoading(long sessionStoreBytes) {
            SessionQuotas.this.loadingBytes += sessionStoreBytes - loadingBytes;
            share.loadingBytes += sessionStoreBytes - loadingBytes;
            loadingBytes = sessionStoreBytes;
        }

        /** How much of its session store the session's client may leave unconfirmed. */
        long unconfirmedBytes() {
            return unconfirmedBytes;
        }

        /** How much a stalled session may keep of what it reads. Dropping that is better than the end of a session. */
        long readAheadBytes() {
            return heldBytes.get() < budgetBytes / 2 ? 2 * unconfirmedBytes : unconfirmedBytes / 32;
        }

        void leave() {
            hold(0);
            onLoaded();
            release(this);
        }
    }

    /** The budget is for the sessions' copies of their session stores. */
    public SessionQuotas(long budgetBytes) {
        this(budgetBytes, UNCONFIRMED_BYTES);
    }

    public SessionQuotas(long budgetBytes, long unconfirmedBytes) {
        this.unconfirmedBytes = unconfirmedBytes;
        this.budgetBytes = budgetBytes;
    }

    synchronized @Nullable Seat tryTake(String keyId) {
        Share share = shares.getOrDefault(keyId, new Share());
        if (share.seats * FREE_PER_SEAT >= free) {
            return null;
        }
        shares.put(keyId, share);
        keys = shares.size();
        share.seats = share.seats + 1;
        free--;
        return new Seat(keyId, share);
    }

    private synchronized void release(Seat seat) {
        free++;
        seat.share.seats = seat.share.seats - 1;
        if (seat.share.seats == 0) {
            shares.remove(seat.keyId);
        }
        keys = shares.size();
    }
}
