package kestrel.funds;

/**
 * The bounds that a leader enforces. They steer decisions only, so members of one group need not agree on them.
 *
 * @param balances (account, asset) rows, beyond which a deposit cannot open another
 * @param sessions beyond this the longest idle is evicted
 * @param rememberedAnswers over all sessions, beyond which the longest idle is evicted
 * @param transferRecords batches, and groups of 64 rows that hold a failure; both are kept for good
 * @param shardBacklog requests that a shard has not answered, beyond which its orders are refused. At twice this it
 *     gets only one cancel for each open order
 * @param waitingRequests at the barrier or behind one that is. One account or session may have half of them
 * @param waitNanos the longest wait at the barrier
 */
public record Limits(
        int openOrders,
        int balances,
        int sessions,
        long rememberedAnswers,
        int transferRecords,
        int shardBacklog,
        int waitingRequests,
        long waitNanos) {
    public static final Limits DEFAULT =
            new Limits(50_000_000, 150_000_000, 1 << 16, 1L << 24, 1 << 22, 1 << 20, 1 << 19, 2_000_000_000L);

    public Limits {
        if (sessions < 1 || sessions > Sessions.MAX_SLOT) {
            throw new IllegalArgumentException("sessions must be from 1 to " + Sessions.MAX_SLOT);
        }
    }
}
