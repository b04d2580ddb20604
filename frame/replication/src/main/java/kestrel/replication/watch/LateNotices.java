package kestrel.replication.watch;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import kestrel.log.Mark;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.protocol.Venue;
import kestrel.replication.watch.OldArchives.Debt;
import kestrel.replication.watch.OldArchives.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A venue that opened on the operator's word may be unknown to an old archive, from which another can be restored. So its members go on
 * trying to sign there, and until they have, a notice in that archive ends them as one in their own would.
 */
final class LateNotices {
    private static final long OPENED = 0;
    private static final long PAID = 1;

    private final Host host;
    private final List<Debt> debts;
    private final LongConsumer end;
    private final Mark stage;
    private final Map<Debt, Vigil<Outcome>> vigils = new HashMap<>();
    private boolean awaitsOpening;

    LateNotices(Host host, OldArchives archives, LongConsumer end) {
        this.host = host;
        this.end = end;
        debts = archives.debts();
        stage = new Mark(host.folder(Store.marksPath("old-archives")), ".stage");
        awaitsOpening = !debts.isEmpty() && stage.get().isEmpty();
        if (!debts.isEmpty() && stage.get().orElse(PAID) == OPENED) {
            begin(true);
        }
    }

    boolean admits(@Nullable Venue venue, long nowNanos) {
        if (awaitsOpening && venue != null && !venue.owesFence()) {
            awaitsOpening = false;
            stage.set(OPENED);
            begin(false);
        }
        if (vigils.isEmpty()) {
            return true;
        }
        boolean isUpToDate = true;
        for (Vigil<Outcome> vigil : vigils.values()) {
            isUpToDate &= vigil.isUpToDate(nowNanos);
        }
        return isUpToDate;
    }

    private void begin(boolean mayHaveMissed) {
        for (Debt debt : debts) {
            vigils.put(
                    debt,
                    new Vigil<>(
                            host.platform(), mayHaveMissed, () -> attempt(debt), outcome -> onOutcome(debt, outcome)));
        }
    }

    private static Vigil.Look<Outcome> attempt(Debt debt) {
        try {
            return new Vigil.Look<>(true, debt.pay());
        } catch (UncheckedIOException _) {
            return new Vigil.Look<>(false, Outcome.OWED);
        }
    }

    private void onOutcome(Debt debt, Outcome outcome) {
        outcome.successor().ifPresent(end);
        if (outcome.isPaid() && vigils.remove(debt) != null && vigils.isEmpty()) {
            stage.set(PAID);
        }
    }
}
