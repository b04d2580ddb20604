package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;

/**
 * The log positions of the last two backups in each settlement twin's archive, from which the funds log must be kept
 * for a restore. Hosts may have an archive each. Pins are ordered by position, so merging two sets gives the same
 * result in any order, and any number of times.
 *
 * @param pins the latest first
 */
public record BackupPins(List<Pin> pins) {
    public static final int KEPT = 2;
    /** In place of a twin, for a standby's backups that are in no archive. The live site logs its own. */
    public static final String ELSEWHERE = "";

    /** Before a twin or {@link #ELSEWHERE}, for where those backups' logs start. A lane that is rebuilt from one replays from there. */
    public static final String STARTS = "(starts)";

    /** Before either, for a pin whose one position is in the order log. */
    public static final String ORDER = "(order)";

    static final BackupPins NONE = new BackupPins(List.of());

    private static final Comparator<Pin> LATEST_FIRST =
            Comparator.comparingLong(Pin::reach).reversed().thenComparing(Pin::twin);

    /** Where one backup leaves each partition's log. */
    public record Pin(String twin, List<Long> ends) {
        /** A backup from before the partition needs it from its fork. */
        private long end(int partition, ArchiveScope logged) {
            return partition < ends.size() ? ends.get(partition) : logged.from();
        }

        private long reach() {
            return ends.stream().mapToLong(Long::longValue).sum();
        }
    }

    public Encoder write() {
        return new Encoder().list(pins, (pin, out) -> out.text(pin.twin).list(pin.ends, (end, to) -> to.varint(end)));
    }

    static BackupPins read(Decoder in) {
        return new BackupPins(in.list(pin -> new Pin(pin.text(), pin.list(Decoder::varint))));
    }

    BackupPins with(BackupPins more) {
        Map<String, Integer> counts = new HashMap<>();
        List<Pin> kept = new ArrayList<>();
        for (Pin pin : Stream.concat(pins.stream(), more.pins.stream())
                .distinct()
                .sorted(LATEST_FIRST)
                .toList()) {
            if (counts.merge(pin.twin, 1, Integer::sum) <= KEPT) {
                kept.add(pin);
            }
        }
        return new BackupPins(List.copyOf(kept));
    }

    /** Adds them to what the log says of a group. A host that settlement has left takes no more, so its own give way to later ones. */
    ArchiveScope addTo(ArchiveScope logged, Placement placement, int group) {
        boolean ofOrderLog = group == ClusterSpec.ORDER;
        List<Pin> own = pins.stream()
                .filter(pin -> pin.twin.startsWith(ORDER) == ofOrderLog)
                .map(pin -> ofOrderLog ? new Pin(pin.twin.substring(ORDER.length()), pin.ends) : pin)
                .toList();
        return addTo(logged, placement, own, ofOrderLog ? 0 : group);
    }

    private static ArchiveScope addTo(ArchiveScope logged, Placement placement, List<Pin> pins, int partition) {
        if (pins.isEmpty() || logged.equals(ArchiveScope.NOTHING)) {
            return logged;
        }
        NavigableSet<Long> kept = new TreeSet<>();
        NavigableSet<Long> archived = new TreeSet<>();
        NavigableSet<Long> all = new TreeSet<>(logged.backups());
        for (Pin pin : pins) {
            if (pin.twin.startsWith(STARTS)) {
                continue;
            }
            long end = pin.end(partition, logged);
            all.add(end);
            if (!pin.twin.equals(ELSEWHERE)) {
                archived.add(end);
            }
            if (placement.settlement().contains(pin.twin)) {
                kept.add(end);
            }
        }
        Stream.of(all, archived)
                .forEach(ends -> ends.reversed().stream().limit(KEPT).forEach(kept::add));
        Set<String> wanted = new HashSet<>();
        pins.stream()
                .filter(pin -> !pin.twin.equals(ELSEWHERE) && kept.contains(pin.end(partition, logged)))
                .forEach(pin -> wanted.add(STARTS + pin.twin));
        placement.settlement().forEach(twin -> wanted.add(STARTS + twin));
        pins.stream().filter(pin -> wanted.contains(pin.twin)).forEach(pin -> kept.add(pin.end(partition, logged)));
        // No later backup takes the place of one that is elsewhere, so its start is kept only while it is among the
        // latest.
        pins.stream()
                .filter(pin -> pin.twin.startsWith(STARTS))
                .map(pin -> pin.end(partition, logged))
                .distinct()
                .sorted(Comparator.reverseOrder())
                .limit(KEPT)
                .forEach(kept::add);
        return new ArchiveScope(
                logged.from(), List.copyOf(kept), archived.isEmpty() ? ArchiveScope.NO_BACKUP : archived.last());
    }
}
