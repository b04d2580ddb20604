package kestrel.funds.shares;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.Limits;
import kestrel.funds.balances.Balances;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Keeps one key from taking all the room for accounts and balances, which are never closed. At most venues one custodian opens
 * nearly all of them, so only the last part of each table is charged for, and shared by the {@link ShareRule}.
 */
public final class BalanceShares {
    private static final int SHARED_PART = 32;

    private static final int ACCOUNTS = 0;
    private static final int BALANCES = 1;

    private final Balances balances;
    private final ShareRule rule;
    private final RecordTable byKey;
    private final LongArray totals;
    /** By account and asset, the balances that have been charged for. An order's may be opened much later, or never. */
    private final RecordTable charged;

    public BalanceShares(Memory memory, Balances balances, ShareRule rule) {
        this.balances = balances;
        this.rule = rule;
        byKey = memory.newTable(BALANCES + 1);
        totals = memory.newArray();
        charged = memory.newTable(0);
    }

    /** Whether any key may open a balance, at no charge. */
    public boolean isAmple(Limits limits) {
        return !isCounted(balances.size(), limits.balances());
    }

    public boolean allowsDeposit(long keyTag, long account, int asset, Limits limits) {
        return allowsBalance(keyTag, account, asset, limits)
                && (!chargesAccount(account, limits)
                        || (balances.accountCount() < limits.accounts()
                                && hasShare(keyTag, ACCOUNTS, limits.accounts())));
    }

    /**
     * Fills of orders from when there was ample room can take the table past its limit, by up to a row each. {@link Limits}
     * has room for those, so they take nobody's share.
     */
    public boolean allowsBalance(long keyTag, long account, int asset, Limits limits) {
        return isAmple(limits)
                || balances.find(account, asset) != NONE
                || (balances.size() < (long) limits.balances() + limits.openOrders()
                        && (charged.find(account, asset) != NONE || hasShare(keyTag, BALANCES, limits.balances())));
    }

    public boolean chargesAccount(long account, Limits limits) {
        return isCounted(balances.accountCount(), limits.accounts()) && balances.findAccount(account) == NONE;
    }

    public boolean chargesBalance(long account, int asset, Limits limits) {
        return !isAmple(limits) && balances.find(account, asset) == NONE && charged.find(account, asset) == NONE;
    }

    public void chargeAccount(long keyTag) {
        count(keyTag, ACCOUNTS);
    }

    public void chargeBalance(long keyTag, long account, int asset) {
        charged.insert(account, asset);
        count(keyTag, BALANCES);
    }

    private static boolean isCounted(int size, int limit) {
        return size >= limit - limit / SHARED_PART;
    }

    private boolean hasShare(long keyTag, int table, int limit) {
        return rule.allowsCharged(byKey.get(byKey.find(keyTag, 0), table), totals.get(table), limit / SHARED_PART);
    }

    private void count(long keyTag, int table) {
        byKey.add(byKey.findOrInsert(keyTag, 0), table, 1);
        totals.add(table, 1);
    }
}
