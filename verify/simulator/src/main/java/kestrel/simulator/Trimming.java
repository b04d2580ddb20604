package kestrel.simulator;

import java.util.List;
import java.util.stream.Collectors;
import kestrel.log.Log;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Source;

/** A log whose start never moves fills its disk in the end, though no run is long enough for that. */
final class Trimming {
    private static final int SEGMENTS_TO_MOVE = 4;

    private Trimming() {}

    /** The logs that still begin at zero, though their owner has had no use for several segments. */
    static String stuckLogs(List<Machine> machines) {
        return machines.stream()
                .flatMap(machine -> machine.sources().stream()
                        .filter(Source::isLive)
                        .map(Source::store)
                        .filter(Trimming::isStuck)
                        .map(store -> store.service() + " on " + machine))
                .collect(Collectors.joining(", "));
    }

    /** A shard's log is also kept for clients that resume, often for longer than a run, so only its consumers are judged. */
    private static boolean isStuck(Store<?> store) {
        Log log = store.log();
        return log != null
                && log.start() == 0
                && store.covered().output().position()
                        > (long) SEGMENTS_TO_MOVE * log.options().segmentBytes()
                && !(ServiceNames.isShard(store.service()) && store.pinned() > 0);
    }
}
