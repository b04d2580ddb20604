package kestrel.replication.watch;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.Health;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the disks have room for more orders. Logs that fill a disk are held for a lagging consumer, and only
 * refusing orders stops their growth. A disk that something else has filled is one machine's failure.
 */
final class DiskRoom {
    private DiskRoom() {}

    /**
     * Why orders must be refused, if they must.
     *
     * @param copies the holders of each log. Most of them, or one of two, must have room
     */
    static Optional<String> shortage(Map<String, Health> present, List<List<String>> copies) {
        for (Map.Entry<String, Health> process : present.entrySet()) {
            if (process.getValue().shortOfDisk()) {
                return Optional.of(process.getKey()
                        + " is short of disk; new orders are refused until it has room. Look for a consumer that is"
                        + " down or lagging, or a failing archive; never delete log files");
            }
        }
        if (present.values().stream().noneMatch(DiskRoom::isFull)) {
            return Optional.empty();
        }
        for (List<String> holders : copies) {
            List<String> heard = holders.stream().filter(present::containsKey).toList();
            List<String> full =
                    heard.stream().filter(holder -> isFull(present.get(holder))).toList();
            if (!full.isEmpty() && heard.size() - full.size() < (holders.size() + 1) / 2) {
                return Optional.of(full.getFirst()
                        + " is short of disk, and too few other copies have room; new orders are refused until they"
                        + " do. Free the space that other programs have taken; never delete log files");
            }
        }
        return Optional.empty();
    }

    private static boolean isFull(@Nullable Health health) {
        return health != null && health.degradation() == Degradation.FULL_DISK;
    }
}
