package kestrel.funds.balances;

import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The overflow words of balances: the multiples of 2^64 that a balance's 64-bit figures lack. It is nearly always
 * empty. All accounts together hold less than 2^63 units, but funds hears of trades shard by shard, so for a while it
 * can count one holding many times as locked or unsettled.
 */
final class Carries {
    private final RecordTable carries;

    Carries(Memory memory) {
        carries = memory.addedIn(Rulebook.V0_5).newTable(1);
    }

    long of(int balance, int field) {
        return carries.size() == 0 ? 0 : carries.get(carries.find(balance, field), 0);
    }

    /** Returns the low word of the sum. */
    long add(int balance, int field, long value, long delta) {
        long sum = value + delta;
        if (((value ^ sum) & (delta ^ sum)) < 0) {
            carry(balance, field, Long.signum(delta));
        }
        return sum;
    }

    private void carry(int balance, int field, int sign) {
        int slot = carries.findOrInsert(balance, field);
        if (carries.add(slot, 0, sign) == 0) {
            carries.remove(slot);
        }
    }
}
