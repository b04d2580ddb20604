package kestrel.funds;

import kestrel.funds.balances.Balances;
import kestrel.funds.orders.Orders;
import kestrel.funds.orders.Stakes;
import kestrel.funds.retries.ForgottenIds;
import kestrel.funds.sessions.Sessions;
import kestrel.funds.shares.BookRoom;
import kestrel.funds.transfers.TransferBatches;
import kestrel.state.Deadlines;
import kestrel.state.Heaps;
import kestrel.state.OrderNotes;

/**
 * The bounds that a leader enforces. They steer decisions only, so members of one group need not agree on them.
 *
 * @param accounts beyond which a deposit cannot open another
 * @param balances (account, asset) rows, beyond which a deposit, or an order that would need one, cannot open another
 * @param sessions beyond this one is evicted
 * @param rememberedAnswers over all sessions; see {@code AnswerRoom}
 * @param transferRecords batches, their blocks, and groups of 64 rows that hold a failure; beyond this the oldest go to the ledger
 * @param shardBacklog requests that a shard has not answered, beyond which its orders are refused. At twice this it
 *     gets only one cancel for each open order
 * @param waitingRequests at the barrier or behind one that is. One account or session may have half of them
 * @param waitNanos the longest wait at the barrier
 */
public record Limits(
        int openOrders,
        int accounts,
        int balances,
        int sessions,
        long rememberedAnswers,
        int transferRecords,
        int shardBacklog,
        int waitingRequests,
        long waitNanos) {
    public static final Limits DEFAULT = new Limits(
            32_000_000, 21_000_000, 105_000_000, 131_000, 1L << 24, 1 << 22, 1 << 20, 1 << 19, 2_000_000_000L);

    /** The tables leave one part in this many of the heap to waiting requests, buffers, the few words that orders may have by slot, and the rest of the process. */
    private static final int SPARE_PART = 8;

    /** A small heap leaves more than its part, up to half, since the log's cache does not shrink with it. */
    private static final long LEAST_SPARE_BYTES = 512 << 20;

    /**
     * The most in a shard. Beside the order's 80 and a price level's 80, that is what can come later and cannot be refused: 32 in an
     * auction's index and 56 for its account there, 64 for a part fill, and 16 if its slot goes to a quote's level. Its public id
     * takes 8, a fee class and a firm 16, and a firm's index 32. The last 28 are its part of a stop's 448: see {@link kestrel.state.BookPlaces#OF_STOP}.
     */
    public static final int RESTING_ORDER_BYTES = 412;

    /** What an order that is tracked or expires may take beyond a plain one, in funds and again in a shard. */
    public static final int NOTE_BYTES = OrderNotes.BYTES + Deadlines.BYTES;

    /** Of heap for each request of a shard's backlog. All may wait there behind a giant step, and a snapshot copies them several times. */
    private static final int BACKLOG_BYTES = 4096;

    /** With less, a shard that keeps up would be refused. */
    private static final int LEAST_BACKLOG = 1 << 16;

    /** A session takes under 1 KiB, which comes out of the heap's spare part. */
    private static final int HEAP_PER_SESSION = 16 << 10;

    private static final int LEAST_SESSIONS = 1 << 16;

    private static final int SETTLED_BALANCE_BYTES = 56;

    public Limits {
        if (sessions < 1 || sessions > Sessions.MAX_SLOT) {
            throw new IllegalArgumentException("sessions must be from 1 to " + Sessions.MAX_SLOT);
        }
    }

    public Limits withTransferRecords(int records) {
        return new Limits(
                openOrders,
                accounts,
                balances,
                sessions,
                rememberedAnswers,
                records,
                shardBacklog,
                waitingRequests,
                waitNanos);
    }

    /** These limits, with those of the large tables lowered in proportion if they would not fit the heap. */
    public Limits fitting(long heapBytes) {
        double scale = Math.min(1, room(heapBytes) / tableBytes());
        return new Limits(
                (int) (openOrders * scale),
                (int) (accounts * scale),
                (int) (balances * scale),
                (int) Math.min(sessions, Math.max(LEAST_SESSIONS, heapBytes / HEAP_PER_SESSION)),
                (long) (rememberedAnswers * scale),
                (int) (transferRecords * scale),
                shardBacklog,
                waitingRequests,
                waitNanos);
    }

    /** These limits, lowered until what they admit fits every process that must hold it. */
    public Limits fitting(Heaps heaps) {
        Limits own = fitting(heaps.funds());
        double settled = room(heaps.settlement()) / heaps.partitions() / SETTLED_BALANCE_BYTES;
        // Each order may yet open a balance by trading.
        double scale = Math.min(1, settled / ((double) own.balances + own.openOrders));
        long resting = (long) (room(heaps.matching()) / RESTING_ORDER_BYTES) / heaps.partitions();
        double waiting = (double) BookRoom.heapBesideBooks(heaps) / BACKLOG_BYTES / heaps.partitions();
        return new Limits(
                (int) Math.min(own.openOrders * scale, (double) resting),
                own.accounts,
                (int) (own.balances * scale),
                own.sessions,
                own.rememberedAnswers,
                own.transferRecords,
                (int) Math.min(shardBacklog, Math.max(LEAST_BACKLOG, waiting)),
                waitingRequests,
                waitNanos);
    }

    /** What a process's tables may take. */
    public static double room(long heapBytes) {
        return heapBytes - Math.clamp(LEAST_SPARE_BYTES, heapBytes / SPARE_PART, heapBytes / 2);
    }

    /** The room for the receipts of requests marked once. Each stays for a minute, so this bounds their lasting rate. */
    public long receiptBytes() {
        return rememberedAnswers * 192;
    }

    /** How many open orders may be tracked or have an expiry time. */
    public int notedOrders() {
        return (int) Math.min(Integer.MAX_VALUE, rememberedAnswers / 4);
    }

    /** The room for all session stores, which comes out of the heap's spare part. */
    public long sessionStoreBytes() {
        return rememberedAnswers * 64;
    }

    /** With every table full. Each order may have a stake of its own, and may yet open a balance by trading. */
    long tableBytes() {
        return (long) openOrders * (Orders.BYTES + Stakes.BYTES + Balances.BALANCE_BYTES)
                + (long) accounts * (Balances.ACCOUNT_BYTES + ForgottenIds.BYTES_PER_ACCOUNT)
                + (long) balances * Balances.BALANCE_BYTES
                + rememberedAnswers * Sessions.ANSWER_BYTES
                + receiptBytes()
                + (long) notedOrders() * NOTE_BYTES
                + (long) transferRecords * TransferBatches.BYTES;
    }
}
