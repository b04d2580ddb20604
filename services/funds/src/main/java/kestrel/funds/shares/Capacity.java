package kestrel.funds.shares;

import kestrel.funds.Limits;
import kestrel.funds.splits.StrayBalances;
import kestrel.state.Heaps;

/**
 * The limits on orders, accounts, sessions and backlogs that a leader now enforces. They are the configured
 * {@link Limits}, cut down to what the smallest heaps in the cluster can hold, and change as processes come and go.
 */
public final class Capacity {
    private final Limits most;
    private Heaps heaps = Heaps.UNKNOWN;
    private Limits limits;
    private int strayBalances;
    private long assuredBacklog;
    private BookRoom books = new BookRoom(heaps);

    public Capacity(Limits most) {
        this.most = most;
        limits = most;
        assuredBacklog = most.shardBacklog();
    }

    public Limits limits() {
        return limits;
    }

    public BookRoom books() {
        return books;
    }

    /** Below this no shard is overloaded. */
    public long assuredBacklog() {
        return assuredBacklog;
    }

    public void follow(Heaps now) {
        boolean changed = !now.equals(heaps);
        // Also an equal one, since the same object comes for many rounds and then compares at once.
        heaps = now;
        if (changed) {
            books = new BookRoom(now);
            discountBalances(strayBalances);
        }
    }

    /** See {@link StrayBalances}. They still take their room in funds. */
    public void discountBalances(int strays) {
        strayBalances = strays;
        Limits shared = most.fitting(heaps);
        long balances = Math.min(most.fitting(heaps.funds()).balances(), (long) shared.balances() + strays);
        limits = new Limits(
                shared.openOrders(),
                shared.accounts(),
                (int) balances,
                shared.sessions(),
                shared.rememberedAnswers(),
                shared.transferRecords(),
                shared.shardBacklog(),
                shared.waitingRequests(),
                shared.waitNanos());
        assuredBacklog = books.assuredBacklog(limits.shardBacklog());
    }
}
