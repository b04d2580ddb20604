package kestrel.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.log.Archive;
import kestrel.log.RecordFile;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.Host;
import kestrel.pipeline.Leaders;
import kestrel.pipeline.Wiring;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;

/** The derived services that the placement gives this process. It starts and deletes them as the placement changes. */
final class Twins implements Agent {
    private static final String VENUE_FILE = "venue";

    private final Host host;
    private final Leaders leaders;
    private final Archive archive;
    private final Map<Integer, DerivedService> byIndex = new TreeMap<>();
    private DerivedService[] services = {};
    private long version = -1;

    Twins(Host host, Leaders leaders, Archive archive) {
        this.host = host;
        this.leaders = leaders;
        this.archive = archive;
        // The copy on disk lets recovery start at once, and keeps a stale funds member from undoing a placement.
        Decoder saved = RecordFile.read(host.folder(""), VENUE_FILE);
        if (saved != null) {
            long stamp = saved.i64();
            Venue venue = Venue.read(saved);
            leaders.offer(stamp, venue);
            place(venue);
        }
    }

    boolean isLive() {
        return version >= 0 && liveIndexes().size() == services.length;
    }

    List<Integer> liveIndexes() {
        return byIndex.entrySet().stream()
                .filter(entry -> entry.getValue().isLive())
                .map(Map.Entry::getKey)
                .toList();
    }

    List<Integer> wholeIndexes() {
        return byIndex.entrySet().stream()
                .filter(entry ->
                        entry.getValue().isLive() && entry.getValue().store().isWhole())
                .map(Map.Entry::getKey)
                .toList();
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
        long deadline = IDLE;
        for (DerivedService service : services) {
            deadline = Math.min(deadline, service.step(nowNanos));
        }
        return deadline;
    }

    private void place(Venue venue) {
        version = venue.version();
        Wiring wiring = new Wiring(host.mesh().spec(), venue);
        for (int index = 0; index <= venue.placement().settlementIndex(); index++) {
            DerivedService running = byIndex.get(index);
            boolean placedHere = wiring.twins(index).contains(host.mesh().self());
            if (placedHere && running == null) {
                byIndex.put(index, start(wiring, index));
            } else if (placedHere && running != null) {
                running.rewire(wiring);
            } else if (running != null) {
                host.platform()
                        .note(wiring.service(index) + " has moved to " + wiring.twins(index) + "; deleting it here");
                byIndex.remove(index);
                running.delete();
            }
        }
        services = byIndex.values().toArray(DerivedService[]::new);
    }

    private DerivedService start(Wiring wiring, int index) {
        int shards = wiring.shards();
        return new DerivedService(
                host,
                wiring,
                index,
                memory -> Machines.derived(memory, index, shards),
                wiring.isSettlement(index) ? archive : null);
    }
}
