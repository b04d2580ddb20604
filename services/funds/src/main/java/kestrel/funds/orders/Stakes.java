package kestrel.funds.orders;

import static kestrel.state.RecordTable.NONE;

import java.util.BitSet;
import kestrel.funds.balances.Balances;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * Counts each account's <em>stakes</em> in each shard: its orders, and its replaces in flight that hold a lock. Only a
 * shard where an account has a stake can change its money.
 *
 * <p>Most balances back orders on one shard at a time. Those are counted in the balance's own record, which they change
 * anyway, and only the others in a table.
 */
public final class Stakes {
    /** In the table: replaces (high half) and orders (low half). */
    private static final int COUNT = 0;

    private static final long TABLE_REPLACE = 1L << Integer.SIZE;

    // In a balance, from the low bit: orders (14 bits), replaces (7) and their shard (11). All are zero if it has none.
    private static final int ORDERS = (1 << 14) - 1;
    private static final int REPLACE = ORDERS + 1;
    private static final int SHARD_SHIFT = 21;
    private static final int REPLACES = (1 << SHARD_SHIFT) - REPLACE;

    /** Few enough to stay in the processor's cache. */
    private static final int GROUP_BITS = 11;

    private static final int CACHED_ROWS = 4096;

    /** At most. */
    public static final int BYTES = RecordTable.bytesPerRecord(COUNT + 1);

    private final Balances balances;
    private final Rules rules;
    private final RecordTable table;

    /** The orders of each group of accounts, which bounds those of any one of them. */
    private final LongArray groupCounts;

    public Stakes(Memory memory, Balances balances, Rules rules) {
        this.balances = balances;
        this.rules = rules;
        table = memory.newTable(COUNT + 1);
        groupCounts = memory.newArray();
    }

    /** Its keys are an account and a shard. */
    public Lookahead lookahead() {
        return new Lookahead(table);
    }

    /** While only a few accounts trade on several shards, the table stays in the processor's cache. */
    public boolean isWorthFetching() {
        return table.size() > CACHED_ROWS;
    }

    /** Whether an order that this balance pays for would be counted in the table. Takes NONE too. */
    public boolean needsTable(int balance, int shard) {
        return !fits(balances.stakes(balance), shard, ORDERS);
    }

    /** Takes the balance's row from {@link Balances#edit}. Returns the order's slot in the table, or NONE if its balance counts it. */
    public int addOrder(long account, long balanceRow, int shard) {
        return addToBalance(balanceRow, shard, ORDERS, 1) ? NONE : addToTable(account, shard, 1);
    }

    public void dropOrder(long balanceRow, int slot) {
        if (slot == NONE) {
            dropFromBalance(balanceRow, ORDERS, 1);
        } else {
            dropFromTable(slot, 1);
        }
    }

    /** Goes with each order that is added or dropped, and with the undoing of either. */
    public void countInGroup(long account, int sign) {
        groupCounts.addUnrecorded(groupOf(account), sign);
    }

    public void addReplace(int balance, int shard) {
        if (!addToBalance(balances.edit(balance), shard, REPLACES, REPLACE)) {
            addToTable(balances.account(balance), shard, TABLE_REPLACE);
        }
    }

    /** One balance's replaces on one shard are all alike, so it does not matter where this one was counted. */
    public void dropReplace(int balance, int shard) {
        int own = balances.stakes(balance);
        if (own >>> SHARD_SHIFT == shard && (own & REPLACES) != 0) {
            dropFromBalance(balances.edit(balance), REPLACES, REPLACE);
        } else {
            dropFromTable(table.find(balances.account(balance), shard), TABLE_REPLACE);
        }
    }

    /** Sets the shards that the account's balances name. It has a stake in those, and where {@link #isInTable}. */
    public void findInBalances(long account, BitSet shards) {
        shards.clear();
        for (int balance = balances.firstOf(account); balance != NONE; balance = balances.next(balance)) {
            int own = balances.stakes(balance);
            if (own != 0) {
                shards.set(own >>> SHARD_SHIFT);
            }
        }
    }

    public boolean isInTable(long account, int shard) {
        return table.find(account, shard) != NONE;
    }

    /** Reads a record for each shard and each balance. */
    public int ordersOf(long account, int shards) {
        int count = 0;
        for (int shard = 0; shard < shards; shard++) {
            count += (int) table.get(table.find(account, shard), COUNT);
        }
        for (int balance = balances.firstOf(account); balance != NONE; balance = balances.next(balance)) {
            count += balances.stakes(balance) & ORDERS;
        }
        return count;
    }

    /** Usually reads only one word that is in the cache. */
    public boolean hasOrders(long account, int atLeast, int shards) {
        return groupCounts.get(groupOf(account)) >= atLeast && ordersOf(account, shards) >= atLeast;
    }

    private static boolean fits(int own, int shard, int field) {
        return (own == 0 || own >>> SHARD_SHIFT == shard) && (own & field) != field;
    }

    private boolean addToBalance(long row, int shard, int field, int one) {
        int own = Balances.stakesIn(row);
        boolean fits = fits(own, shard, field) && rules.countStakesInBalances();
        if (fits) {
            Balances.setStakesIn(row, (own | shard << SHARD_SHIFT) + one);
        }
        return fits;
    }

    private void dropFromBalance(long row, int field, int one) {
        int own = Balances.stakesIn(row);
        Invariant.check((own & field) != 0, "a result comes from a shard where its account has a stake");
        Balances.setStakesIn(row, (own & (ORDERS | REPLACES)) == one ? 0 : own - one);
    }

    private int addToTable(long account, int shard, long one) {
        int slot = table.findOrInsert(account, shard);
        table.add(slot, COUNT, one);
        return slot;
    }

    private void dropFromTable(int slot, long one) {
        Invariant.check(slot != NONE, "a result comes from a shard where its account has a stake");
        if (table.add(slot, COUNT, -one) == 0) {
            table.remove(slot);
        }
    }

    private static int groupOf(long account) {
        return (int) ((account * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - GROUP_BITS));
    }
}
