package kestrel.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.PinKeeper;
import kestrel.replication.watch.SupersededGuard;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** One member of the order log, which gives the lanes the batches of several partitions as one committed input. */
public final class OrderReplica extends Replica<Orderer> {
    private final Map<Integer, Orderer.Asker> askers = new TreeMap<>();
    private final PinKeeper pins;
    private final OrderFounding founding;

    private @Nullable Wiring wiring;
    private @Nullable List<String> consumers;
    private @Nullable ArchiveScope archiveScope;

    public OrderReplica(
            Host host, Leaders leaders, Condition condition, SupersededGuard guard, SiteSpec site, Archive archive) {
        super(host, leaders, condition, guard, site, ClusterSpec.ORDER, OrderMachine::new, archive);
        founding = new OrderFounding(group, leaders);
        pins = new PinKeeper(group, () -> archiveScope = null);
        host.mesh().on(MessageType.ORDER_SOURCE, (from, message) -> {
            int partition = message.count();
            Orderer.Asker asker = new Orderer.Asker(from, partition, message.varint(), Cursor.read(message));
            askers.merge(partition, asker, (known, _) -> known.term() > asker.term() ? known : asker);
            if (role() instanceof MemberRole.Leader(var _, Orderer orderer)) {
                orderer.sendReceipt(asker);
            }
        });
    }

    @Override
    @Nullable
    Orderer takeOver(Mandate mandate) {
        return wiring == null
                ? null
                : new Orderer(group, mandate, wiring, askers, new OverdueBatches(leaders, healing.detector));
    }

    @Override
    boolean lead(Orderer orderer, long nowNanos) {
        return orderer.step(nowNanos);
    }

    @Override
    long workAsLeader(Orderer orderer, long nowNanos) {
        return Math.min(orderer.batchesDueAt(nowNanos), orderer.sendReceipts(nowNanos));
    }

    @Override
    void tick(long nowNanos) {
        Venue venue = leaders.venue();
        if (venue == null) {
            return;
        }
        if (wiring == null || wiring.venue().version() != venue.version()) {
            wiring = new Wiring(group.host.mesh().spec(), venue);
            consumers = wiring.fundsConsumers(ClusterSpec.ORDER);
            archiveScope = null;
        }
        if (archiveScope == null) {
            archiveScope = pins.addTo(new ArchiveScope(0, venue.placement().orderBackupEnds()), venue.placement());
        }
        if (role() instanceof MemberRole.Leader(var _, Orderer orderer)) {
            orderer.tick(wiring);
        }
    }

    @Override
    void pinSources(FeedbackCursors.Sample committed) {
        if (wiring == null || !haveLanesMoved()) {
            return;
        }
        for (int source = 0; source < committed.cursors().size(); source++) {
            Wiring.Input input = wiring.orderInput(source);
            long position = committed.cursors().get(source).position();
            sourcePins.pin(input.stream().service(), input.copies(), ServiceNames.ORDER, position);
        }
    }

    /** A twin lets go of the start of this log only once the snapshot that it would fall back on is past every handover. */
    private boolean haveLanesMoved() {
        return log != null && (log.log.start() > 0 || store.pinned() > Cursor.FORK.position());
    }

    @Override
    Encoder describeEnd(long lastSlicesStamp) {
        Restored<ReplicatedMachine> applied = state();
        return (applied == null ? OrderReceipt.NONE : ((OrderMachine) applied.machine()).receipt(lastSlicesStamp))
                .write(new Encoder());
    }

    @Override
    boolean couldServe() {
        return super.couldServe() && wiring != null;
    }

    @Override
    void causeEntryAfter(Orderer orderer, long stamp) {
        Link first = leaders.leader(0);
        if (first != null) {
            first.begin(MessageType.DEMAND).i64(stamp);
            first.send();
        }
    }

    /** It cannot tell, since it may hear of an attachment only after it has ordered later batches. */
    @Override
    long stampBeforeStandby() {
        return 0;
    }

    @Override
    Formation form() {
        boolean mayJoin = log == null
                ? store.needsSnapshot()
                : founding.step(log, group.host.platform().nanos());
        return mayJoin ? Formation.RECOVERS : Formation.WAITS;
    }

    @Override
    public @Nullable ArchiveScope archiveScope() {
        return archiveScope;
    }

    @Override
    public @Nullable List<String> consumers() {
        return consumers;
    }
}
