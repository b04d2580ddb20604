package kestrel.funds.operations;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The replicated set of frozen accounts whose resting orders have yet to be cancelled, so that a new leader finishes
 * the job. An account stays here even if its freeze has been lifted since.
 */
public final class Clearings {
    private final RecordTable accounts;

    public Clearings(Memory memory) {
        accounts = memory.addedIn(Rulebook.V0_5).newTable(0);
    }

    public boolean isOwed(long account) {
        return isAnyOwed() && accounts.find(account, 0) != RecordTable.NONE;
    }

    public boolean isAnyOwed() {
        return accounts.size() > 0;
    }

    public List<Long> owed() {
        return IntStream.range(1, accounts.slotLimit())
                .filter(accounts::inUse)
                .mapToObj(accounts::keyA)
                .toList();
    }

    /** Takes the frozen accounts of two versions of the venue, sorted. */
    public void follow(List<Long> before, List<Long> next) {
        next.stream()
                .filter(account -> Collections.binarySearch(before, account) < 0)
                .forEach(account -> accounts.findOrInsert(account, 0));
    }

    public void end(long account) {
        accounts.remove(accounts.find(account, 0));
    }
}
