package kestrel.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.cluster.CommandException;
import kestrel.history.Page;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.replication.site.StandbyHas;
import kestrel.runtime.LoopThread;

/**
 * Makes a reader of the ledger wait at a transfer or a reversal until the standby site has it, just as the answer to
 * its call waits. Somebody might otherwise pay out on a withdrawal that a forced promotion then loses. Safe from any
 * thread.
 */
final class StandbyWait {
    /** Short, since a gateway runs only a few searches at a time. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final LoopThread loop;
    private final Inspector inspector;
    private final AtomicLong lastingStamp = new AtomicLong();

    StandbyWait(LoopThread loop, Inspector inspector) {
        this.loop = loop;
        this.inspector = inspector;
    }

    /** Whether a venue's ledger can hold anything to wait for. */
    static boolean appliesTo(Venue venue) {
        return venue.sites().hasStandby() && venue.sites().stage() != Sites.Stage.FOLLOWING;
    }

    Page forAllOf(Page page, Venue venue) {
        if (appliesTo(venue)) {
            page.forEachRecord(this::before);
        }
        return page;
    }

    void before(long stamp, LedgerRecord kind, LedgerReader record) {
        if (kind != LedgerRecord.TRADE) {
            record.postings((_, _, _) -> await(stamp));
        }
    }

    private void await(long stamp) {
        ProgressTimeout patience = new ProgressTimeout(PATIENCE);
        while (stamp > lastingStamp.get() && loop.call(() -> ask(stamp))) {
            if (!patience.waitMore(lastingStamp.get())) {
                throw new CommandException("the ledger goes on with a transfer that the standby has not confirmed;"
                        + " bring that back, or run kestrel standby detach");
            }
        }
    }

    /** Returns false if there is no standby to wait for. */
    private boolean ask(long stamp) {
        Venue venue = inspector.venue();
        if (venue != null && !appliesTo(venue)) {
            return false;
        }
        // The ledger has the order log's stamps, which an idle partition 0 may not have reached.
        List<String> members = new ArrayList<>(inspector.spec().members(0));
        if (venue != null && venue.listing().partitions() > 1) {
            members.addAll(inspector.spec().members(ClusterSpec.ORDER));
            inspector.demand(stamp);
        }
        for (String member : members) {
            inspector.call(member, MessageType.ASK_STANDBY_HAS, new Encoder(0), said -> {
                if (said != null) {
                    lastingStamp.accumulateAndGet(StandbyHas.read(said).stamp(), Math::max);
                }
            });
        }
        return true;
    }
}
