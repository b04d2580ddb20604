package kestrel.platform;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory that clients can make one process hold, on all its ports together. It has four parts, each sized from the heap: for
 * connections that have shown no key, for what a connection costs however quiet it is, for what waits in connections, and for
 * answers that are being worked out. Safe from any thread.
 */
public final class MemoryBudget {
    /** The most connections that have shown no key. A small heap holds fewer. */
    public static final int MAX_STRANGERS = 16_384;

    /** So many strangers may stay however short the process is of files, or none would last until it had shown its key. */
    public static final int FEW_STRANGERS = 64;

    /** What no key's id is. */
    public static final String NO_KEY = "";

    /** A gateway's young generation, in which nothing stays. */
    private static final long YOUNG_BYTES = 192 << 20;

    private static final long LEAST_HEAP_BYTES = 384 << 20;
    private static final long PLAIN_CONNECTION_BYTES = 16 << 10;
    private static final long TLS_CONNECTION_BYTES = 32 << 10;
    private static final long HANDSHAKE_BYTES = 64 << 10;

    /** Part of a connection's own cost, so that ordinary traffic never takes the lock. */
    public static final long UNMETERED_BYTES = 6 << 10;

    /** A meter may go on counting so much more than is held. Each HTTP request would otherwise take the lock twice. */
    private static final long KEPT_BYTES = 4 << 10;

    /** A connection or a session. It starts as a stranger. */
    public final class Holder {
        private final Runnable onEvicted;
        private MemoryPool.@Nullable Entry entry;
        private String keyId = NO_KEY;
        private long fixedBytes;
        private long meteredBytes;
        private volatile boolean evicted;

        private Holder(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        /**
         * Adds to what it costs however quiet it is. The first key that is admitted pays for it from then on.
         *
         * @return false, having changed nothing, if the key has its share
         */
        public boolean tryAdmit(String shownKeyId, long bytes) {
            synchronized (MemoryBudget.this) {
                boolean stranger = keyId.equals(NO_KEY);
                if (entry == null || evicted || !fixed.tryTake(stranger ? shownKeyId : keyId, bytes)) {
                    return false;
                }
                fixedBytes += bytes;
                if (stranger) {
                    keyId = shownKeyId;
                    entry.remove();
                    entry = waiting.enter(keyId, this::evict);
                    entry.add(meteredBytes);
                }
                return true;
            }
        }

        public Meter newMeter() {
            return new Meter(this);
        }

        /** Whether it must end, and should take on nothing more. */
        public boolean isEvicted() {
            return evicted;
        }

        /** Gives everything back. Its meters count nothing afterwards. */
        public void close() {
            synchronized (MemoryBudget.this) {
                if (entry != null) {
                    entry.remove();
                    entry = null;
                    fixed.release(keyId, fixedBytes);
                }
            }
        }

        private void add(long bytes) {
            synchronized (MemoryBudget.this) {
                meteredBytes += bytes;
                if (entry != null) {
                    entry.resize(bytes);
                }
            }
        }

        private void evict() {
            evicted = true;
            onEvicted.run();
        }
    }

    /** Counts something of a holder's that grows and shrinks. It belongs to one thread. */
    public static final class Meter {
        private final Holder holder;
        private long countedBytes;

        private Meter(Holder holder) {
            this.holder = holder;
        }

        /** Says how much is held now. Returns false if the holder has been evicted, by this or earlier. */
        public boolean set(long bytes) {
            long metered = Math.max(0, bytes - UNMETERED_BYTES);
            // Counting ahead, and giving back late, keep small changes away from the lock.
            if (metered > countedBytes || metered < countedBytes - Math.max(countedBytes / 4, KEPT_BYTES)) {
                long counted = metered + metered / 8;
                holder.add(counted - countedBytes);
                countedBytes = counted;
            }
            return !holder.evicted;
        }
    }

    private final MemoryPool strangers;
    private final ByteShares fixed;
    private final MemoryPool waiting;
    private final ByteShares answers;
    private final AtomicBoolean longListTaken = new AtomicBoolean();
    private final long connectionBytes;
    private final long heapBytes;
    private final LongSupplier freeFiles;

    /** {@code encrypted} is whether clients' connections use TLS. */
    public MemoryBudget(long heapBytes, boolean encrypted) {
        this(heapBytes, encrypted, () -> Integer.MAX_VALUE);
    }

    /** See {@link Platform#freeFiles}. */
    public MemoryBudget(long heapBytes, boolean encrypted, LongSupplier freeFiles) {
        this.heapBytes = heapBytes;
        this.freeFiles = freeFiles;
        strangers = new MemoryPool(heapBytes / 16);
        fixed = new ByteShares(Math.max(heapBytes - YOUNG_BYTES, heapBytes / 4) / 3);
        waiting = new MemoryPool(heapBytes / 6);
        answers = new ByteShares(heapBytes / 16);
        connectionBytes = encrypted ? TLS_CONNECTION_BYTES : PLAIN_CONNECTION_BYTES;
    }

    /** The part of its heap that a gateway counts on, if it may count on only so much, or on all with zero. */
    public static long usableBytes(long heapBytes, long allowedBytes) {
        return allowedBytes == 0 ? heapBytes : Math.min(heapBytes, Math.max(LEAST_HEAP_BYTES, allowedBytes));
    }

    /** FIX sessions' copies of their stored messages are bounded apart. */
    public long fixSessionsBytes() {
        return heapBytes / 4;
    }

    /** The queues of market data are bounded apart: subscribers share what is in them, and a slow one need not be closed. */
    public static long marketDataBytes(long heapBytes) {
        return heapBytes / 16;
    }

    /** For the copies of the shards' books from which market data is made. */
    public static long booksBytes(long heapBytes) {
        return Math.max(0, heapBytes - YOUNG_BYTES) / 4;
    }

    /** For requests that funds has yet to take, in all the links to it. */
    public long linksBytes() {
        return heapBytes / 8;
    }

    /** For the shards' logs as they are read for clients that catch up. */
    public long catchUpBytes() {
        return heapBytes / 8;
    }

    /** The most TLS handshakes that a process has under way for the binary protocol and its links, which no listener sees yet. */
    public static int handshakes(long heapBytes) {
        return (int) (heapBytes / 16 / HANDSHAKE_BYTES);
    }

    /** What a quiet socket costs. */
    public long connectionBytes() {
        return connectionBytes;
    }

    /** How many more sockets keys may have. Those of strangers count as free, since they make room. */
    public synchronized long filesForKeys() {
        return freeFiles.getAsLong() + strangers.count(NO_KEY);
    }

    /**
     * The largest strangers make room for it, in memory and in files, and then the oldest, so a client that shows its key at once always gets in.
     *
     * @param onEvicted runs at most once, on any thread and with the budget locked, so it must only pass the word on. Whoever
     *     gets it frees the memory without waiting for the peer, and closes the holder
     */
    public synchronized Holder open(Runnable onEvicted) {
        Holder holder = new Holder(onEvicted);
        holder.entry = strangers.enter(NO_KEY, holder::evict);
        holder.entry.add(Math.max(connectionBytes, Math.ceilDiv(strangers.limitBytes, MAX_STRANGERS)));
        if (strangers.count(NO_KEY) > FEW_STRANGERS && freeFiles.getAsLong() < 0) {
            strangers.evictOne();
        }
        return holder;
    }

    /** For what belongs to a key from the start. Null if the key has its share. */
    public synchronized @Nullable Holder tryOpen(String keyId, long bytes, Runnable onEvicted) {
        Holder holder = new Holder(onEvicted);
        holder.entry = strangers.enter(NO_KEY, holder::evict);
        if (holder.tryAdmit(keyId, bytes)) {
            return holder;
        }
        holder.close();
        return null;
    }

    /** One list of orders at a time may outgrow its key's share, so that the smallest heap can give the longest. */
    public boolean tryTakeLongList() {
        return heapBytes > YOUNG_BYTES && longListTaken.compareAndSet(false, true);
    }

    public void releaseLongList() {
        longListTaken.set(false);
    }

    /** For work that goes on, and keeps its memory, even if whoever asked for it has gone. */
    public ByteShares answers() {
        return answers;
    }
}
