package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;

/** The archives that a restore's own may be copies of, as the marks in those name them. */
final class Originals {
    private final List<Watcher> clusters;
    private final long clusterId;
    /** Each with the bucket that has its mark, if that is no folder. */
    private final Map<ArchiveSpot, Optional<BucketSpec>> marked = new LinkedHashMap<>();

    private final Set<String> knownBuckets = new HashSet<>();

    Originals(List<Watcher> clusters, long clusterId) {
        this.clusters = clusters.stream().distinct().toList();
        this.clusterId = clusterId;
    }

    void readFolder(Path storage) {
        read(old -> WatchedArchive.in(HistoryFolders.of(storage, old.history())), Optional.empty());
        // A copy of one history's folder may have any name.
        read(_ -> WatchedArchive.in(storage), Optional.empty());
    }

    void readBucket(BucketDisk bucket, boolean isInReach) {
        knownBuckets.add(ArchiveSpot.of(bucket.spec()).address());
        if (isInReach) {
            read(_ -> WatchedArchive.in(bucket), Optional.of(bucket.spec()));
        }
    }

    Stream<Path> folders() {
        return marked.keySet().stream()
                .flatMap(spot -> Stream.of(spot.path(), spot.realPath()))
                .filter(path -> !path.isEmpty())
                .map(path -> HistoryFolders.storageOf(Path.of(path)));
    }

    /** Gives each bucket that the restore did not know a file. No archive holds a key, so only the copy's can be tried. */
    void noteBuckets(IntFunction<Path> files) throws IOException {
        int noted = 0;
        for (Map.Entry<ArchiveSpot, Optional<BucketSpec>> entry : marked.entrySet()) {
            ArchiveSpot original = entry.getKey();
            if (!original.isBucket() || !knownBuckets.add(original.address())) {
                continue;
            }
            Path file = files.apply(noted++);
            Optional<BucketSpec> spec = entry.getValue().map(original::withKeyOf);
            if (spec.isPresent()) {
                DurableFiles.write(file, ArchivePlace.toml(spec.get()), DurableFiles.PRIVATE);
            }
            Progress.say("the old cluster had its archive in " + original.address()
                    + ", and a later restore from there learns of this venue only once funds has reached it. "
                    + (spec.isPresent()
                            ? "Funds will try the copy's key; if that is no good there, put another in "
                            : "If it may come back, save its archive.toml as ")
                    + file + " before you pack or start this folder");
        }
    }

    private void read(Function<Watcher, WatchedArchive> archiveOf, Optional<BucketSpec> copy) {
        for (Watcher old : clusters) {
            try {
                archiveOf
                        .apply(old)
                        .marks(clusterId, old)
                        .forEach(mark -> marked.merge(mark.spot(), copy, (known, next) -> known.or(() -> next)));
            } catch (UncheckedIOException _) {
                // It is out of reach.
            }
        }
    }
}
