package kestrel.funds.operations;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** Which key has set each account's freeze, so that a firm lifts no other's. Only partition 0's table is kept up. */
public final class Freezes {
    private static final int KEY_TAG = 0;

    /** In place of a key's tag: several keys have set it, or an earlier release did not note which. */
    private static final long SHARED = 0;

    private final RecordTable byAccount;

    public Freezes(Memory memory) {
        byAccount = memory.addedIn(Rulebook.V0_6).newTable(KEY_TAG + 1);
    }

    /** Takes the accounts that an earlier release has frozen. */
    public void inherit(List<Long> accounts) {
        accounts.forEach(account -> freeze(account, SHARED));
    }

    public void freeze(long account, long keyTag) {
        int row = byAccount.find(account, 0);
        if (row == NONE) {
            byAccount.set(byAccount.insert(account, 0), KEY_TAG, keyTag);
        } else if (byAccount.get(row, KEY_TAG) != keyTag) {
            byAccount.set(row, KEY_TAG, SHARED);
        }
    }

    public void lift(long account) {
        int row = byAccount.find(account, 0);
        if (row != NONE) {
            byAccount.remove(row);
        }
    }

    public boolean isSetOnlyBy(long account, long keyTag) {
        return hasTag(byAccount.find(account, 0), keyTag);
    }

    /** Whether a freeze by this key would change nothing here. */
    public boolean covers(long account, long keyTag) {
        return isSetOnlyBy(account, keyTag) || isSetOnlyBy(account, SHARED);
    }

    public long countSetOnlyBy(long keyTag) {
        return IntStream.range(1, byAccount.slotLimit())
                .filter(row -> hasTag(row, keyTag))
                .count();
    }

    private boolean hasTag(int row, long keyTag) {
        return byAccount.inUse(row) && byAccount.get(row, KEY_TAG) == keyTag;
    }
}
