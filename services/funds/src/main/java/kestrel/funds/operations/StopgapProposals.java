package kestrel.funds.operations;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Stopgap;
import kestrel.state.LeaderContext;

/** The {@link Stopgap}s that a leader of another partition than the first has passed to the order log, and has yet to hear back of. */
final class StopgapProposals {
    /** They travel with the venue, and partition 0 makes a version for each. */
    private static final int MAX_PENDING = 4096;

    /** Firms may fill only half of that room, and one firm a quarter of their half. */
    private static final int MAX_PENDING_OF_A_FIRM = MAX_PENDING / 8;

    private final LeaderContext context;
    private final Set<Stopgap> proposed = new HashSet<>();

    StopgapProposals(LeaderContext context) {
        this.context = context;
    }

    /** Does nothing unless partition 0 is away, so that no key can get round its limits. Throws {@link Declined}. */
    void propose(Key key, Stopgap stopgap, Venue venue) {
        if (!context.isFirstPartitionAway()) {
            // The order log has dropped any that it had not numbered.
            proposed.clear();
            return;
        }
        proposed.remove(stopgap);
        var _ = stopgap.operation().applyTo(venue);
        List<Stopgap> waiting = Stream.concat(venue.stopgaps().pending().stream(), proposed.stream())
                .toList();
        long own =
                waiting.stream().filter(each -> each.keyId().equals(key.id())).count();
        Declined.unless(
                key.isVenues()
                        ? waiting.size() < MAX_PENDING
                        : waiting.size() < MAX_PENDING / 2 && own < MAX_PENDING_OF_A_FIRM,
                "funds partition 0 is away, and " + waiting.size() + " actions wait for it already");
        proposed.add(stopgap);
        context.propose(stopgap);
    }

    void onHeard(Stopgap stopgap) {
        proposed.remove(stopgap.numbered(Stopgap.UNNUMBERED));
    }
}
