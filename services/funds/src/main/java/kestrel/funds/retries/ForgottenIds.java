package kestrel.funds.retries;

import static kestrel.state.RecordTable.NONE;

import java.util.function.Consumer;
import kestrel.funds.balances.Balances;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;

/**
 * For each account, the highest client order id whose receipt has been dropped. A higher id without a receipt has surely
 * never come, so a client whose ids rise can resend without saying when it first sent.
 */
public final class ForgottenIds implements Consumer<Receipt> {
    public static final int BYTES_PER_ACCOUNT = Long.BYTES;

    /** So many accounts that do not exist yet have a row of their own. */
    private static final int MAX_MISSING = 1 << 16;

    /** Further ones share so many words. */
    private static final int GROUP_BITS = 16;

    /** Beyond so many, a stray id raises the highest like any other. */
    private static final int MAX_STRAYS = 1 << 16;

    private final Rules rules;
    private final Balances balances;
    private final RecordTable highestOfMissing;
    private final LongArray highestOfGroups;
    /** One more than the date of the latest page that was dropped. */
    private final LongArray endDate;

    /** By account and id: targets that a cancel missed, and that lay above its own id. A wrong one says nothing of those below. */
    private final RecordTable strays;

    private final Lookahead lookahead;

    /** By the account's slot. */
    private final LongArray highest;

    private final long[] accounts = new long[Lookahead.GROUP];
    private final long[] ids = new long[Lookahead.GROUP];
    private int count;

    ForgottenIds(Memory memory, Balances balances, Rules rules) {
        this.rules = rules;
        highestOfGroups = memory.addedIn(Rulebook.V0_5).newArray();
        endDate = memory.addedIn(Rulebook.V0_5).newArray();
        strays = memory.addedIn(Rulebook.V0_5).newTable(1);
        highestOfMissing = memory.addedIn(Rulebook.V0_5).newTable(1);
        this.balances = balances;
        balances.onNewAccount(this::adopt);
        lookahead = balances.accountLookahead();
        highest = memory.newArray();
    }

    public boolean mayHold(long account, long clientOrderId) {
        int slot = balances.findAccount(account);
        return strays.find(account, clientOrderId) != NONE
                || clientOrderId <= (slot == NONE ? highestWhileMissing(account) : highest.get(slot));
    }

    /** No receipt with a later date has been dropped. Negative if none has. */
    public long lastDate() {
        return endDate.get(0) - 1;
    }

    public void onPageDropped(long date) {
        if (rules.traceEveryReceipt()) {
            endDate.set(0, Math.max(endDate.get(0), date + 1));
        }
    }

    public void raise(long account, long id) {
        raise(balances.findAccount(account), account, id);
    }

    /** It counts after {@link #flush}. A single cancel is never judged, since a second one does no harm. Release 0.5.0 judged the target that one missed. */
    @Override
    public void accept(Receipt dropped) {
        if (dropped.account < 0 && dropped.isOfQuote()) {
            return; // Its id is a hash. The last number on its pair is its trace.
        }
        if (dropped.isOfStray() && strays.size() < MAX_STRAYS) {
            if (!mayHold(-dropped.account, dropped.clientOrderId)) {
                strays.insert(-dropped.account, dropped.clientOrderId);
            }
        } else if (!dropped.isOfCancel() || (dropped.account < 0 && !dropped.isOfMiss() && rules.traceEveryReceipt())) {
            accounts[count] = Math.abs(dropped.account);
            lookahead.addKey(accounts[count], 0);
            ids[count++] = Math.abs(dropped.clientOrderId);
            if (count == accounts.length) {
                flush();
            }
        }
    }

    public void flush() {
        lookahead.fetchBuckets();
        lookahead.fetchRecords();
        lookahead.fetchRowsOfKeys(highest);
        lookahead.clear();
        for (int i = 0; i < count; i++) {
            raise(accounts[i], ids[i]);
        }
        count = 0;
    }

    private void raise(int slot, long account, long id) {
        if (slot != NONE && id > highest.get(slot)) {
            highest.set(slot, id);
        } else if (slot == NONE && rules.traceEveryReceipt()) {
            long raised = Math.max(highestWhileMissing(account), id);
            if (highestOfMissing.size() < MAX_MISSING || highestOfMissing.find(account, 0) != NONE) {
                highestOfMissing.set(highestOfMissing.findOrInsert(account, 0), 0, raised);
            } else {
                highestOfGroups.set(groupOf(account), raised);
            }
        }
    }

    /** From now on no other account's ids count against it. */
    private void adopt(int slot) {
        long account = balances.accountAt(slot);
        raise(slot, account, highestWhileMissing(account));
        int row = highestOfMissing.find(account, 0);
        if (row != NONE) {
            highestOfMissing.remove(row);
        }
    }

    private long highestWhileMissing(long account) {
        return Math.max(
                highestOfMissing.get(highestOfMissing.find(account, 0), 0), highestOfGroups.get(groupOf(account)));
    }

    private static int groupOf(long account) {
        return (int) ((account * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - GROUP_BITS));
    }
}
