package kestrel.replication.watch;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import kestrel.pipeline.health.Condition.Signs;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Encoder;
import kestrel.replication.consensus.Group;

/**
 * A member's round trips to every other process. Each is timed on the connection that carries the real traffic, so it
 * waits in the same queues.
 */
final class Probes {
    static final long TICK_NANOS = 25_000_000;
    /** A peer that has sent nothing at all for this long is cut off, and not just behind. */
    private static final long CUT_NANOS = 500_000_000;

    /** In a large cluster, the many processes are each probed less often. */
    private static final long GAP_PER_PROCESS_NANOS = 3_000_000;

    private static final long LONGEST_GAP_NANOS = 250_000_000;

    private static final class Probe {
        final Link link;
        final boolean urgent;
        boolean asking;
        long askedAt = -LONGEST_GAP_NANOS;
        long roundTripNanos;
        Signs signs = Signs.NONE;
        /** The wait at each of the latest ticks. */
        final long[] looks = new long[(int) (LONGEST_GAP_NANOS / TICK_NANOS)];

        Probe(Link link, boolean urgent) {
            this.link = link;
            this.urgent = urgent;
        }

        long longestWaitNanos() {
            return Math.max(roundTripNanos, Math.max(signs.diskNanos(), signs.coreNanos()));
        }
    }

    private final Mesh mesh;
    private final DegradationRule yardstick;
    private final Map<String, Probe> probes = new LinkedHashMap<>();
    private final Set<Link> askers = new HashSet<>();
    private long ticks;

    Probes(Group group) {
        mesh = group.host.mesh();
        yardstick = DegradationRule.of(group.host.tuning());
        group.peers.forEach(peer -> probes.put(peer.link().peer(), new Probe(peer.link(), true)));
        mesh.on(MessageType.ASK_PROBES, (from, _) -> {
            if (group.indexOf(from) < 0) {
                askers.add(from);
                probeOn(from);
            }
        });
        // Two machines may have asked under one name, and the one that is left does not ask again.
        mesh.onLinkChange(link -> {
            if (askers.remove(link) && !isConnected(link.peer())) {
                mesh.openLinks(link.peer()).stream().filter(askers::contains).forEach(this::probeOn);
            }
        });
    }

    private void probeOn(Link link) {
        boolean gateway = mesh.spec()
                .find(link.peer())
                .filter(process -> process.role() == Role.GATEWAY)
                .isPresent();
        probes.put(link.peer(), new Probe(link, gateway));
    }

    /** Call it once a tick. It sends those that are due, each with what {@code verdicts} has to say to that process. */
    void send(long nowNanos, Function<String, Encoder> verdicts) {
        ticks++;
        long gapNanos = gapNanos();
        long usualNanos = DegradationRule.median(probes.values(), Probe::longestWaitNanos);
        probes.forEach((process, probe) -> {
            probe.looks[Math.floorMod(ticks, probe.looks.length)] = waitNanos(process, nowNanos);
            // An answer stands until the next, so one that would count against the process is checked at once.
            boolean due = probe.urgent
                    || nowNanos - probe.askedAt >= gapNanos
                    || yardstick.isWorse(probe.longestWaitNanos(), usualNanos);
            if (due && !probe.asking && probe.link.isOpen()) {
                probe.asking = true;
                probe.askedAt = nowNanos;
                probe.link.call(MessageType.PROBE, verdicts.apply(process), answer -> {
                    probe.asking = false;
                    probe.roundTripNanos = answer == null ? 0 : mesh.platform().nanos() - probe.askedAt;
                    probe.signs = answer == null ? Signs.NONE : Signs.read(answer);
                });
            }
        });
    }

    /** The last round trip, or the one under way if that has already taken longer. */
    long waitNanos(String process, long nowNanos) {
        Probe probe = probes.get(process);
        if (probe == null || !probe.link.isOpen()) {
            return DegradationRule.FOR_EVER;
        }
        return isSilent(process, CUT_NANOS, nowNanos)
                ? DegradationRule.FOR_EVER
                : Math.max(probe.asking ? nowNanos - probe.askedAt : 0, probe.roundTripNanos);
    }

    /**
     * The least wait since about the last routine probe. Among hundreds of processes some are always having a hiccup, so
     * the more there are, the longer a wait must last to count.
     */
    long lastingWaitNanos(String process, long nowNanos) {
        long least = waitNanos(process, nowNanos);
        Probe probe = probes.get(process);
        for (int back = 0; probe != null && !probe.urgent && back < gapNanos() / TICK_NANOS - 1; back++) {
            least = Math.min(least, probe.looks[Math.floorMod(ticks - back, probe.looks.length)]);
        }
        return least;
    }

    private long gapNanos() {
        return Math.clamp(probes.size() * GAP_PER_PROCESS_NANOS, 2 * TICK_NANOS, LONGEST_GAP_NANOS);
    }

    /** Whether it has been asked, and has sent nothing at all, for this long. */
    boolean isSilent(String process, long forNanos, long nowNanos) {
        Probe probe = probes.get(process);
        return probe != null
                && probe.asking
                && Math.min(nowNanos - probe.askedAt, probe.link.silentNanos(nowNanos)) >= forNanos;
    }

    boolean isConnected(String process) {
        Probe probe = probes.get(process);
        return probe != null && probe.link.isOpen();
    }

    Signs signs(String process) {
        Probe probe = probes.get(process);
        return probe == null ? Signs.NONE : probe.signs;
    }
}
