package kestrel.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import kestrel.history.Historian;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.log.Restored;
import kestrel.log.Segments;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.state.DerivedMachine;
import org.jspecify.annotations.Nullable;

/** The derived services that the placement gives this process. It starts and deletes them as the placement changes. */
final class Twins implements Agent {
    static final String VENUE_FILE = "venue";

    private final Host host;
    private final Leaders leaders;
    private final Archive archive;
    private final Historian historian;
    private final ShardScheduler scheduler;
    private final ShardTestHooks quirks;
    private final Map<Integer, DerivedService> byIndex = new TreeMap<>();
    private final Map<Integer, Handover> handovers = new TreeMap<>();

    private DerivedService[] services = {};
    private long version = -1;
    private int settlementIndex;

    Twins(Host host, Leaders leaders, Archive archive, Folder indexFolder, ShardTestHooks quirks) {
        historian = new Historian(host, archive, indexFolder, leaders::demand);
        this.host = host;
        this.leaders = leaders;
        this.archive = archive;
        this.quirks = quirks;
        scheduler = new ShardScheduler(host, quirks.hastyHelper());
        host.mesh().onCall(MessageType.OFFER_COPY, (question, answer) -> {
            DerivedService service = byIndex.get(question.count());
            answer.accept(new Encoder().flag(service != null && service.onOffer(question.text())));
        });
        host.mesh()
                .onCall(
                        MessageType.READ_BOOK,
                        (question, answer) -> answer.accept(
                                BookServer.answer(byIndex.get(question.count()), question.count(), host.readWorker)));
        host.mesh().onCall(MessageType.ASK_HALT, (question, answer) -> {
            DerivedService service = byIndex.get(question.count());
            answer.accept(new Encoder().i64(service == null ? 0 : service.haltedAt()));
        });
        host.mesh()
                .onCall(
                        MessageType.ASK_UNCROSS,
                        (question, answer) -> answer.accept(uncrossOf(byIndex.get(question.count()))));
        // The copy on disk lets recovery start at once, and keeps a stale funds member from undoing a placement.
        Decoder saved = RecordFile.read(host.folder(""), VENUE_FILE);
        if (saved != null) {
            long stamp = saved.i64();
            Venue venue = Venue.read(saved);
            leaders.offer(stamp, venue);
            place(venue);
        }
    }

    private static Encoder uncrossOf(@Nullable DerivedService service) {
        long watermark = service == null ? 0 : service.watermark();
        Restored<DerivedMachine> state = service == null ? null : service.state();
        return state != null && state.machine() instanceof MatchingMachine shard
                ? new Encoder().i64(watermark).i64(shard.uncrossMicros())
                : new Encoder(0);
    }

    /** The latest venue that the process with this data folder has heard of. */
    static @Nullable Venue savedVenue(Folder data) {
        Decoder saved = RecordFile.read(data, VENUE_FILE);
        if (saved == null) {
            return null;
        }
        var _ = saved.i64();
        return Venue.read(saved);
    }

    boolean isLive() {
        return version >= 0 && liveCount() == services.length - handovers.size();
    }

    // These run twenty times a second between requests, too seldom for the compiler to make streams cheap.

    List<Integer> liveIndexes() {
        return indexesOf(DerivedService::isLive);
    }

    /** Placing a twin elsewhere deletes nothing, so it does not wait for a shard's record of orders. {@link Handover} does. */
    List<Integer> wholeIndexes() {
        return indexesOf(service -> service.isLive() && !service.store().isRepairing());
    }

    List<MemoryUse.Twin> sizes() {
        List<MemoryUse.Twin> sizes = new ArrayList<>(services.length);
        byIndex.forEach((index, service) ->
                sizes.add(MemoryUse.Twin.about(index, service.stateBytes(), service.orderPlaces())));
        return sizes;
    }

    boolean lacksOnlyArchive() {
        DerivedService settlement = byIndex.get(settlementIndex);
        return settlement != null
                && settlement.isLive()
                && settlement.store().integrity().hasLog()
                && !settlement.store().isVerified();
    }

    private List<Integer> indexesOf(Predicate<DerivedService> wanted) {
        List<Integer> indexes = new ArrayList<>(services.length);
        byIndex.forEach((index, service) -> {
            if (wanted.test(service)) {
                indexes.add(index);
            }
        });
        return indexes;
    }

    int liveCount() {
        int count = 0;
        for (DerivedService service : services) {
            count += service.isLive() ? 1 : 0;
        }
        return count;
    }

    @Override
    public long step(long nowNanos) {
        Venue venue = leaders.venue();
        if (venue != null && venue.version() > version) {
            Encoder out = new Encoder().i64(leaders.venueStamp());
            venue.write(out);
            RecordFile.replace(host.folder(""), VENUE_FILE, out);
            place(venue);
        }
        if (!handovers.isEmpty()) {
            handOver(nowNanos);
        }
        return scheduler.stepAwaited(nowNanos);
    }

    /** The part of a turn that no client waits for. */
    long work(long nowNanos) {
        return Math.min(scheduler.stepRest(nowNanos), historian.step(nowNanos));
    }

    private void place(Venue venue) {
        version = venue.version();
        settlementIndex = venue.placement().settlementIndex();
        Wiring wiring = new Wiring(host.mesh().spec(), venue);
        for (int index = 0; index <= venue.placement().settlementIndex(); index++) {
            DerivedService running = byIndex.get(index);
            boolean placedHere = wiring.twins(index).contains(host.mesh().self());
            if (running != null) {
                running.rewire(wiring);
            } else if (placedHere || hasFiles(wiring.service(index))) {
                byIndex.put(index, start(wiring, index));
            }
            handovers.remove(index);
            if (!placedHere && byIndex.containsKey(index)) {
                handovers.put(index, new Handover(host.mesh(), index, wiring.twins(index)));
            }
        }
        listServices();
    }

    private void listServices() {
        services = byIndex.values().toArray(DerivedService[]::new);
        scheduler.use(services, byIndex.containsKey(settlementIndex));
    }

    private boolean hasFiles(String service) {
        return !new Segments(host.folder(Store.logPath(service))).starts().isEmpty();
    }

    private void handOver(long nowNanos) {
        for (int index : List.copyOf(handovers.keySet())) {
            if (Objects.requireNonNull(handovers.get(index)).isComplete(nowNanos)) {
                handovers.remove(index);
                DerivedService retired = Objects.requireNonNull(byIndex.remove(index));
                host.platform()
                        .note(retired.store().service() + " has moved, and its twins are whole; deleting it here");
                retired.delete();
                listServices();
            }
        }
    }

    private DerivedService start(Wiring wiring, int index) {
        int shards = wiring.shards();
        return new DerivedService(
                host,
                wiring,
                index,
                memory -> {
                    DerivedMachine machine = Machines.derived(memory, index, shards, quirks.tradesPerEntry());
                    Defect defect = quirks.defect();
                    return defect != null && defect.shard() == index ? defect.infect(machine) : machine;
                },
                wiring.isSettlement(index) ? archive : index < shards ? archive.beside(wiring.service(index)) : null);
    }
}
