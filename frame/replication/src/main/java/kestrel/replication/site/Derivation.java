package kestrel.replication.site;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Placement;
import kestrel.replication.consensus.Group;

/**
 * Checks that a standby site's shards and settlement derive the same bytes as the live site's did. The funds log
 * records how far funds had read each of their logs, with the checksum there, which covers all before it. So this
 * subscribes to a local twin at such a position, which the twin accepts only if its own checksum is the same.
 */
final class Derivation {
    private static final long GAP_NANOS = 100_000_000;
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private record Check(String twin, Upstream stream, long endsAt) {}

    private final Group group;
    private final List<List<String>> twins;
    private final List<Check> open = new ArrayList<>();
    private final SortedSet<String> differing = new TreeSet<>();
    private long checkAt;
    private int turn;
    private long compared;

    Derivation(Group group, List<List<String>> twins) {
        this.group = group;
        this.twins = twins;
    }

    /** @param taken for each shard and then the ledger, a place in its log at the live site */
    void step(long nowNanos, Supplier<List<Cursor>> taken) {
        if (nowNanos < checkAt) {
            return;
        }
        checkAt = nowNanos + GAP_NANOS;
        open.removeIf(check -> isOver(check, nowNanos));
        int shards = twins.size() - 2;
        turn = (turn + 1) % ((shards + 1) * Placement.TWINS);
        int source = turn / Placement.TWINS;
        List<Cursor> places = taken.get();
        if (source < places.size() && places.get(source).position() > 0) {
            int index = source < shards ? source : shards + 1;
            String service = ServiceNames.derived(index, shards);
            String process = twins.get(index).get(turn % Placement.TWINS);
            StreamSpec slowly = new StreamSpec(service, StreamSpec.WHOLE, GAP_NANOS, GAP_NANOS);
            open.add(new Check(
                    service + " on " + process,
                    group.host.upstreams().openClaimed(slowly, List.of(process), places.get(source)),
                    nowNanos + PATIENCE_NANOS));
        }
    }

    long compared() {
        return compared;
    }

    /** Empty if no twin is known to differ. */
    String describe() {
        return differing.isEmpty()
                ? ""
                : "the log of " + differing.first()
                        + " differs from the live site's. Move that process's data folder away and"
                        + " start it again; if its twin differs too, make a new standby";
    }

    void close() {
        open.forEach(check -> check.stream.close());
        open.clear();
    }

    private boolean isOver(Check check, long nowNanos) {
        if (check.stream.isDiverged()) {
            if (differing.add(check.twin)) {
                group.note(describe());
            }
        } else if (check.stream.hasNext()) {
            differing.remove(check.twin);
            compared++;
        } else if (nowNanos < check.endsAt) {
            return false;
        }
        check.stream.close();
        return true;
    }
}
