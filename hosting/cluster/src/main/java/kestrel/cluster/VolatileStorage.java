package kestrel.cluster;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.runtime.FolderDisk;

/** Finds data that would be kept only in memory, where a sync succeeds and promises nothing. */
public final class VolatileStorage {
    private static final Set<String> FILE_SYSTEMS = Set.of("tmpfs", "devtmpfs", "ramfs", "rootfs");
    private static final String DEVICES = "/dev/z?ram[0-9]+";

    private static final int ARCHIVE_PATIENCE_SECONDS = 3;

    private VolatileStorage() {}

    /**
     * Returns a warning if a test cluster's processes would keep data there.
     *
     * @throws CommandException if any other cluster's would
     */
    public static Optional<String> check(ClusterFolder folder, List<ProcessSpec> processes) {
        List<ProcessSpec> keepers = processes.stream()
                .filter(process -> process.role() != Role.GATEWAY)
                .toList();
        Optional<String> found = keepers.stream()
                .flatMap(process -> places(folder, process.name()).stream())
                .flatMap(place -> describe(place).stream())
                .findFirst()
                .or(() -> keepers.isEmpty() ? Optional.empty() : describeArchive(folder));
        if (found.isPresent() && !folder.file().test()) {
            throw new CommandException(found.get() + "; move it to a disk. Only a test cluster starts there");
        }
        return found.map(problem -> "warning: " + problem + "; this test cluster starts all the same");
    }

    /** A test cluster's may be anywhere. */
    static void requireLastingWitness(ClusterFolder folder, Path witness) {
        if (!folder.file().test()) {
            describe(witness, "the record of payouts").ifPresent(problem -> {
                throw new CommandException(problem + "; name a witness on a disk. Only a test cluster's may be there");
            });
        }
    }

    /** Any of them may be a link, or have a device of its own. */
    private static List<Path> places(ClusterFolder folder, String process) {
        Path data = folder.dataDir(process);
        List<Path> places = new ArrayList<>(List.of(data));
        for (String part : List.of("log", "snapshots")) {
            places.add(data.resolve(part));
            new FolderDisk(data)
                    .list(part).stream()
                            .map(data.resolve(part)::resolve)
                            .filter(service -> Files.isSymbolicLink(service) || isMount(service))
                            .forEach(places::add);
        }
        return places;
    }

    private static Optional<String> describeArchive(ClusterFolder folder) {
        return new ArchivePlace(folder).bucket().isPresent()
                ? Optional.empty()
                : unlessItHangs(() -> describe(folder.archiveDir()));
    }

    /** A network's file system blocks while its server is away. Memory does not, and trading needs no archive. */
    static Optional<String> unlessItHangs(Supplier<Optional<String>> look) {
        return CompletableFuture.supplyAsync(
                        look, Thread.ofPlatform().name("archive-check").daemon()::start)
                .completeOnTimeout(Optional.empty(), ARCHIVE_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Cheaper than asking for its file system, which reads the whole mount table. */
    private static boolean isMount(Path path) {
        try {
            return !Files.getAttribute(path, "unix:dev").equals(Files.getAttribute(path.getParent(), "unix:dev"));
        } catch (IOException _) {
            return false;
        }
    }

    private static Optional<String> describe(Path place) {
        return describe(place, "acknowledged orders");
    }

    private static Optional<String> describe(Path place, String loss) {
        Path existing = place;
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        try {
            FileStore store = Files.getFileStore(existing);
            String kind = FILE_SYSTEMS.contains(store.type()) ? store.type() : store.name();
            return FILE_SYSTEMS.contains(store.type()) || store.name().matches(DEVICES)
                    ? Optional.of(place + " is in memory (" + kind + "), so a reboot would lose " + loss)
                    : Optional.empty();
        } catch (IOException _) {
            // A chroot may have no mount table.
            return Optional.empty();
        }
    }
}
