package kestrel.operations;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Mutual exclusion for planned stops where no leader can log a lease, as at a standby site. Each process keeps its own
 * lease in memory. A command takes the lease before it looks for a rival's, so of two that ask at once, at least one
 * sees the other.
 */
final class UnloggedPermits {
    private final Site site;
    private final long asker = ThreadLocalRandom.current().nextLong();
    private final Set<String> taken = new HashSet<>();

    UnloggedPermits(Site site) {
        this.site = site;
    }

    boolean isLeased(String process) {
        return call(process, new Encoder());
    }

    /** As {@link StopPermit#obstacle}: never empty the first time, since a cover's lease ends as it stops. */
    Optional<String> obstacle(String process, List<String> covers) {
        Optional<String> rival = rivalAmong(covers);
        if (rival.isEmpty() && !keep(process, StopPermit.TERM)) {
            return Optional.of(process + " does not answer");
        }
        rival = rival.or(() -> rivalAmong(covers));
        if (rival.isPresent()) {
            var _ = keep(process, Duration.ZERO);
            taken.remove(process);
            return rival;
        }
        return Site.unless(!taken.add(process) || covers.isEmpty(), "it has only just taken its lease");
    }

    /** A sentence on a cover that may be about to stop itself. */
    Optional<String> rivalAmong(List<String> covers) {
        return covers.stream().filter(this::isLeased).findFirst().map(StopPermit::describeRival);
    }

    private boolean keep(String process, Duration term) {
        return call(process, new Encoder().i64(asker).varint(term.toNanos()));
    }

    private boolean call(String process, Encoder question) {
        return site.remote
                .call(process, MessageType.KEEP_STOP_LEASE, question, Decoder::flag)
                .orElse(false);
    }
}
