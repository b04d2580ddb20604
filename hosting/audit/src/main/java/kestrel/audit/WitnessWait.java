package kestrel.audit;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.cluster.CommandException;
import kestrel.history.Page;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;
import kestrel.protocol.TransferId;
import kestrel.protocol.Venue;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.runtime.LoopThread;

/**
 * Makes a reader of the ledger wait at a withdrawal until the payout log in the witness has it, just as the answer to
 * its call waits. Somebody might otherwise pay out on a withdrawal that a restored venue knows nothing of. Safe from
 * any thread.
 */
final class WitnessWait {
    /** Short, since a gateway runs only a few searches at a time. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final LoopThread loop;
    private final Inspector inspector;
    /** By partition. */
    private final Map<Integer, Long> recordedCounts = new ConcurrentHashMap<>();

    WitnessWait(LoopThread loop, Inspector inspector) {
        this.loop = loop;
        this.inspector = inspector;
    }

    Page forAllOf(Page page) {
        page.forEachRecord(this::before);
        return page;
    }

    void before(long stamp, LedgerRecord kind, LedgerReader record) {
        TransferId id = kind == LedgerRecord.TRANSFER && record.transfer.awaitsWitness ? record.transfer.id : null;
        if (id == null) {
            return;
        }
        ProgressTimeout patience = new ProgressTimeout(PATIENCE);
        while (id.count() > recorded(id) && loop.call(() -> ask(id.partition()))) {
            if (!patience.waitMore(recorded(id))) {
                throw new CommandException("the ledger goes on with a withdrawal that the witness does not have;"
                        + " kestrel venue show names the witness");
            }
        }
    }

    private long recorded(TransferId id) {
        return recordedCounts.getOrDefault(id.partition(), 0L);
    }

    /** Returns false at a standby, which serves no client and has no leader to ask. */
    private boolean ask(int partition) {
        Venue venue = inspector.venue();
        if (venue != null && venue.sites().stage() == Sites.Stage.FOLLOWING) {
            return false;
        }
        for (String member : inspector.spec().members(partition)) {
            inspector.call(member, MessageType.ASK_RECORDED_COUNT, new Encoder(0), said -> {
                if (said != null) {
                    recordedCounts.merge(partition, said.varint(), Math::max);
                }
            });
        }
        return true;
    }
}
