package kestrel.fix;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The state of one FIX OrderMassCancelRequest in flight, which funds takes as one request for each account. It is
 * turned down only if every part is. Once one part is accepted, the others are retried until they are too.
 */
final class MassCancel {
    final int pair;
    /** Whether a part was a copy that is too old to be acted on. */
    boolean stale;

    private final Set<Long> waiting = new HashSet<>();
    private final Map<Long, Reason> denied = new LinkedHashMap<>();
    /** Funds remembers a rejection, so these are tried again under an id of the venue's. */
    private final Set<Long> renamed = new HashSet<>();

    private final Set<Long> givenUp = new TreeSet<>();
    /** Whether it is a copy, whose first may have had effect on accounts that it no longer names. */
    private final boolean mayHaveBegun;

    private boolean begun;

    MassCancel(int pair, Set<Long> accounts, boolean mayHaveBegun) {
        this.pair = pair;
        this.mayHaveBegun = mayHaveBegun;
        waiting.addAll(accounts);
    }

    /** Whether an order of the account could still be taken by this, or by a copy of it. */
    boolean threatens(long account) {
        return waiting.contains(account) || denied.containsKey(account);
    }

    boolean isWaiting() {
        return !waiting.isEmpty();
    }

    void onAnswer(long account, @Nullable Reason denial) {
        waiting.remove(account);
        if (denial == null) {
            begun = true;
        } else {
            denied.put(account, denial);
        }
    }

    /** An earlier sending may have covered the account, so another try could take later orders. */
    void spare(long account) {
        renamed.add(account);
    }

    /** Why it has had no effect, or null if it must be completed. */
    @Nullable
    Reason denial() {
        boolean goesOn = begun || (mayHaveBegun && denied.values().stream().anyMatch(Reason::retryable));
        return goesOn ? null : denied.values().stream().findFirst().orElse(null);
    }

    /** The accounts to try again, which then wait for their answers. */
    Set<Long> nextTry() {
        denied.forEach((account, reason) -> {
            // An account that does not exist has no orders.
            if (reason != Reason.UNKNOWN_ACCOUNT) {
                (reason.retryable() || renamed.add(account) ? waiting : givenUp).add(account);
            }
        });
        denied.clear();
        return new TreeSet<>(waiting);
    }

    boolean isRenamed(long account) {
        return renamed.contains(account);
    }

    /** For its report: the accounts that were spared, or that funds would not take under any id, if there are any. */
    String shortfall() {
        return givenUp.isEmpty() ? "" : "not_cancelled accounts=" + givenUp;
    }
}
