package kestrel.settlement;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The balances of record, locked money included. None is ever negative.
 *
 * <p>Changes are gathered, so that their cache misses overlap, and each balance's are made in order, by {@link #flush}
 * at the latest.
 */
final class Balances {
    private static final int TOTAL = 0;
    /** Snapshots from before release 0.4.0 hold the locked part here, and only the rest as the total. */
    private static final int ONCE_LOCKED = 1;

    private static final int FIELDS = 2;
    /** How many balances one thread adds up after a load. */
    private static final int SHARE_SLOTS = 1 << 19;
    /** A busy balance soon has its turn, and the quiet ones seldom push it out. */
    private static final int SEARCHES_PER_REMEMBERED = 17;

    private final RecordTable table;
    /** By asset: the sum of all balances. */
    private final LongArray held;
    /** By asset: deposits minus withdrawals. */
    private final LongArray netDeposits;

    private int assetLimit;

    private final Lookahead lookahead;
    private final long[] accounts = new long[Lookahead.GROUP];
    private final int[] assets = new int[Lookahead.GROUP];
    private final long[] changes = new long[Lookahead.GROUP];
    private int gathered;

    private final BusyBalances busy = new BusyBalances();
    private int searches;

    Balances(Memory memory) {
        table = memory.newTable(FIELDS);
        lookahead = new Lookahead(table);
        held = memory.newArray();
        netDeposits = memory.newArray();
    }

    /** One posting of a trade or an operation. */
    void post(long account, int asset, long units) {
        gather(account, asset, units);
        held.add(asset, units);
    }

    void transfer(long account, int asset, long units) {
        post(account, asset, units);
        netDeposits.add(asset, units);
        assetLimit = Math.max(assetLimit, asset + 1);
    }

    void flush() {
        int count = gathered;
        if (count == 0) {
            return;
        }
        gathered = 0;
        lookahead.fetchBuckets();
        lookahead.fetchRecords();
        lookahead.clear();
        for (int i = 0; i < count; i++) {
            int slot = table.findOrInsert(accounts[i], assets[i]);
            change(slot, changes[i]);
            if (++searches % SEARCHES_PER_REMEMBERED == 0) {
                busy.remember(accounts[i], assets[i], slot);
            }
        }
    }

    void checkConserved(int asset) {
        checkTotal(asset, held.get(asset));
    }

    /** After a load, adds every balance up again, since the running totals could not notice a wrong page. */
    void recount(int limit) {
        assetLimit = limit;
        List<long[]> shares = IntStream.range(0, Math.ceilDiv(table.slotLimit(), SHARE_SLOTS))
                .parallel()
                .mapToObj(share -> totalsFrom(share * SHARE_SLOTS))
                .toList();
        for (int asset = 0; asset < limit; asset++) {
            long total = 0;
            for (long[] share : shares) {
                total = Math.addExact(total, share[asset]);
            }
            checkTotal(asset, total);
        }
    }

    private long[] totalsFrom(int first) {
        long[] totals = new long[assetLimit];
        int limit = Math.min(first + SHARE_SLOTS, table.slotLimit());
        for (int slot = Math.max(first, 1); slot < limit; slot++) {
            long locked = table.get(slot, ONCE_LOCKED);
            if (locked != 0) {
                table.add(slot, TOTAL, locked);
                table.set(slot, ONCE_LOCKED, 0);
            }
            int asset = (int) table.keyB(slot);
            totals[asset] = Math.addExact(totals[asset], table.get(slot, TOTAL));
        }
        return totals;
    }

    /** Every asset that was ever deposited has an id below this. */
    int assetLimit() {
        return assetLimit;
    }

    long held(int asset) {
        return held.get(asset);
    }

    long netDeposits(int asset) {
        return netDeposits.get(asset);
    }

    long total(long account, int asset) {
        int slot = table.find(account, asset);
        return slot == NONE ? 0 : table.get(slot, TOTAL);
    }

    void forEach(BalanceVisitor visitor) {
        for (int slot = 1; slot < table.slotLimit(); slot++) {
            visitor.balance(table.keyA(slot), (int) table.keyB(slot), table.get(slot, TOTAL));
        }
    }

    private void gather(long account, int asset, long units) {
        // A balance is remembered only by a flush, so none of its earlier changes can still be waiting.
        int slot = busy.slot(account, asset);
        if (slot != NONE) {
            change(slot, units);
            return;
        }
        accounts[gathered] = account;
        assets[gathered] = asset;
        changes[gathered] = units;
        lookahead.addKey(account, asset);
        if (++gathered == Lookahead.GROUP) {
            flush();
        }
    }

    private void change(int slot, long units) {
        if (table.add(slot, TOTAL, units) < 0) {
            throw Invariant.broken("account %d would have a negative balance of asset %d"
                    .formatted(table.keyA(slot), table.keyB(slot)));
        }
    }

    private void checkTotal(int asset, long total) {
        if (total != netDeposits.get(asset)) {
            throw Invariant.broken("accounts hold %d units of asset %d, but deposits minus withdrawals are %d"
                    .formatted(total, asset, netDeposits.get(asset)));
        }
    }
}
