package kestrel.funds.balances;

import static kestrel.state.RecordTable.NONE;
import static kestrel.state.RecordTable.field;
import static kestrel.state.RecordTable.setField;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import kestrel.funds.orders.Stakes;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Balance;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** What each account holds of each asset. A balance is never removed, so its slot is a short name for it. */
public final class Balances {
    private static final int AVAILABLE = 0;
    private static final int LOCKED = 1;
    private static final int UNSETTLED = 2;
    /** Its own {@link Stakes} (high half), and the account's balance in its next higher asset (low half). */
    private static final int NEXT = 3;

    /** Names {@link #credits} among the carries. */
    private static final int CREDITS = NEXT + 1;

    private static final int FIRST_BALANCE = 0;

    public static final int BALANCE_BYTES = RecordTable.bytesPerRecord(NEXT + 1) + Long.BYTES;
    public static final int ACCOUNT_BYTES = RecordTable.bytesPerRecord(FIRST_BALANCE + 1);

    private final RecordTable balances;
    private final RecordTable accounts;
    /** Wraps, since money can enter by one partition and leave by another for ever. Their sum fits. */
    private final LongArray netDeposits;
    /** The room for deposits that other partitions have handed over, less that handed to them. It wraps too. */
    private final LongArray addedRoom;

    /** By balance, all that it has received and the ledger lacks. Unlike in its unsettled amount, no payment hides any. */
    private final LongArray credits;

    /** By balance, the net amount that is unsettled from an earlier release, which counted no credits. It wraps. */
    private final LongArray earlierUnsettled;

    private final Carries carries;

    /** By asset, as far as they have been used. It is no part of the state. */
    private int[] feeSlots = {};

    private IntConsumer onNewAccount = _ -> {};

    public Balances(Memory memory) {
        balances = memory.newTable(NEXT + 1);
        accounts = memory.newTable(FIRST_BALANCE + 1);
        netDeposits = memory.newArray();
        carries = new Carries(memory);
        memory.afterUndo(() -> Arrays.fill(feeSlots, NONE));
        addedRoom = memory.addedIn(Rulebook.V0_5).newArray();
        credits = memory.addedIn(Rulebook.V0_5).newArray();
        earlierUnsettled = memory.addedIn(Rulebook.V0_5).newArray();
    }

    /** The listener gets the slot of each account that is opened. */
    public void onNewAccount(IntConsumer listener) {
        onNewAccount = listener;
    }

    public Lookahead lookahead() {
        return new Lookahead(balances);
    }

    public Lookahead accountLookahead() {
        return new Lookahead(accounts);
    }

    public int size() {
        return balances.size();
    }

    public int accountCount() {
        return accounts.size();
    }

    public int find(long account, int asset) {
        return balances.find(account, asset);
    }

    /** See {@link RecordTable#find(long, long, int)}. */
    public int find(long account, int asset, int likelySlot) {
        return balances.find(account, asset, likelySlot);
    }

    /** For balances that have been fetched by key, and are about to be paid or settled. */
    public void fetchCredits(Lookahead fetched) {
        fetched.fetchRowsOfKeys(credits);
    }

    /** Finds the balance, or adds it and if need be its account. */
    public int open(long account, int asset) {
        int slot = find(account, asset);
        return slot != NONE ? slot : insert(account, asset);
    }

    /** As {@link #open}, for the fee account. */
    public int openForFees(int asset) {
        if (asset >= feeSlots.length) {
            feeSlots = Arrays.copyOf(feeSlots, asset + 1);
        }
        if (feeSlots[asset] == NONE) {
            feeSlots[asset] = open(Listing.FEE_ACCOUNT, asset);
        }
        return feeSlots[asset];
    }

    public long account(int slot) {
        return balances.keyA(slot);
    }

    public long available(int slot) {
        return slot == NONE ? 0 : balances.get(slot, AVAILABLE);
    }

    public long withdrawable(int slot) {
        if (slot == NONE || carries.of(slot, UNSETTLED) > 0 || carries.of(slot, CREDITS) > 0) {
            return 0;
        }
        return Math.max(0, available(slot) - credits.get(slot)) - Math.max(0, earlierUnsettled.get(slot));
    }

    /** Notes what is unsettled as credits begin to be counted. */
    public void keepEarlierUnsettled() {
        for (int slot = 1; slot < balances.slotLimit(); slot++) {
            if (balances.get(slot, UNSETTLED) != 0) {
                earlierUnsettled.set(slot, balances.get(slot, UNSETTLED));
            }
        }
    }

    public void settleEarlier(int slot, long units) {
        earlierUnsettled.set(slot, earlierUnsettled.get(slot) - units);
    }

    public long netDeposits(int asset) {
        return netDeposits.get(asset);
    }

    /** One half of a partition that is split keeps the odd unit. */
    public void halveNetDeposits(int asset, boolean keepsOdd) {
        long used = usedRoom(asset);
        netDeposits.set(asset, half(netDeposits.get(asset), keepsOdd));
        if (addedRoom.get(asset) != 0) {
            addedRoom.set(asset, netDeposits.get(asset) - half(used, keepsOdd));
        }
    }

    /** How much of its own share of the asset this partition has used. */
    public long usedRoom(int asset) {
        return netDeposits.get(asset) - addedRoom.get(asset);
    }

    public void addRoom(int asset, long units) {
        addedRoom.set(asset, addedRoom.get(asset) + units);
    }

    /** Finds the balance's row once for several changes. See {@link RecordTable#edit}. */
    public long edit(int slot) {
        return balances.edit(slot);
    }

    public void lock(int slot, long units) {
        lock(slot, edit(slot), units);
    }

    /** The row is from {@link #edit}. */
    public void lock(int slot, long row, long units) {
        long available = field(row, AVAILABLE) - units;
        long locked = field(row, LOCKED) + units;
        if ((available | locked | field(row, LOCKED) | slot - 1) >= 0) {
            setField(row, AVAILABLE, available);
            setField(row, LOCKED, locked);
        } else if (units != 0) {
            // The lock has a carry, or something is wrong.
            change(slot, -units, units, 0);
        }
    }

    public void release(int slot, long units) {
        if (units != 0) {
            lock(slot, -units);
        }
    }

    /** Takes what a trade cost from the lock. */
    public void pay(int slot, long units) {
        change(slot, 0, -units, -units);
    }

    /** Changes what is available by an amount that the ledger has yet to post. */
    public void move(int slot, long units) {
        change(slot, units, 0, units);
    }

    public void addCredits(int slot, long units) {
        credits.set(slot, carries.add(slot, CREDITS, credits.get(slot), units));
    }

    public void receive(int slot, long units) {
        change(slot, units, 0, 0);
    }

    public void settle(int slot, long units) {
        long row = balances.edit(slot);
        setField(row, UNSETTLED, carries.add(slot, UNSETTLED, field(row, UNSETTLED), -units));
    }

    public void addNetDeposit(int asset, long units) {
        netDeposits.set(asset, netDeposits.get(asset) + units);
    }

    public int findAccount(long account) {
        return accounts.find(account, 0);
    }

    /** Accounts have the slots from 1 to just below this. */
    public int accountSlotLimit() {
        return accounts.slotLimit();
    }

    public long accountAt(int accountSlot) {
        return accounts.keyA(accountSlot);
    }

    /** Whether every figure of the account fits in 64 bits, as it does once results and settlement have caught up. */
    public boolean fits(int accountSlot) {
        for (int slot = (int) accounts.get(accountSlot, FIRST_BALANCE); slot != NONE; slot = next(slot)) {
            if ((carries.of(slot, LOCKED) | carries.of(slot, UNSETTLED)) != 0
                    || available(slot) + balances.get(slot, LOCKED) < 0) {
                return false;
            }
        }
        return true;
    }

    /** Gives the low 64 bits of figures that do not {@linkplain #fits fit}. */
    public void forEachOf(int accountSlot, Consumer<Balance> consumer) {
        for (int slot = (int) accounts.get(accountSlot, FIRST_BALANCE); slot != NONE; slot = next(slot)) {
            consumer.accept(new Balance(
                    account(slot),
                    (int) balances.keyB(slot),
                    available(slot),
                    balances.get(slot, LOCKED),
                    balances.get(slot, UNSETTLED)));
        }
    }

    /** The account's balance in its lowest asset, or NONE. */
    public int firstOf(long account) {
        return (int) accounts.get(findAccount(account), FIRST_BALANCE);
    }

    public int next(int slot) {
        return (int) balances.get(slot, NEXT);
    }

    public int stakes(int slot) {
        return (int) (balances.get(slot, NEXT) >>> Integer.SIZE);
    }

    // These two take a row from edit.

    public static int stakesIn(long row) {
        return (int) (field(row, NEXT) >>> Integer.SIZE);
    }

    public static void setStakesIn(long row, int stakes) {
        setField(row, NEXT, (long) stakes << Integer.SIZE | (int) field(row, NEXT));
    }

    private static long half(long units, boolean keepsOdd) {
        return keepsOdd ? units - units / 2 : units / 2;
    }

    private int insert(long account, int asset) {
        int owner = findAccount(account);
        if (owner == NONE) {
            owner = accounts.insert(account, 0);
            onNewAccount.accept(owner);
        }
        int before = NONE;
        int after = (int) accounts.get(owner, FIRST_BALANCE);
        while (after != NONE && balances.keyB(after) < asset) {
            before = after;
            after = next(after);
        }
        int slot = balances.insert(account, asset);
        balances.set(slot, NEXT, after);
        if (before == NONE) {
            accounts.set(owner, FIRST_BALANCE, slot);
        } else {
            balances.set(before, NEXT, (long) stakes(before) << Integer.SIZE | slot);
        }
        return slot;
    }

    private void change(int slot, long availableBy, long lockedBy, long unsettledBy) {
        long row = balances.edit(slot);
        long available = Math.addExact(field(row, AVAILABLE), availableBy);
        long locked = carries.add(slot, LOCKED, field(row, LOCKED), lockedBy);
        Invariant.check(
                slot != NONE && available >= 0 && (locked >= 0 || carries.of(slot, LOCKED) > 0),
                "no balance or lock is negative");
        setField(row, AVAILABLE, available);
        setField(row, LOCKED, locked);
        if (unsettledBy != 0) {
            setField(row, UNSETTLED, carries.add(slot, UNSETTLED, field(row, UNSETTLED), unsettledBy));
        }
    }
}
