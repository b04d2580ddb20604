package kestrel.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.ChecksumException;
import kestrel.protocol.MalformedException;
import kestrel.protocol.UnknownFormatException;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot files of one service: the newest, and one to fall back on. Files are numbered in the order written.
 * Every call that touches a file blocks, and only one thread makes them at a time.
 */
public final class Snapshots {
    private static final String SUFFIX = ".snapshot";

    /** While this file exists, every other snapshot, and a log that goes with them, are as good as deleted. */
    private static final String REPLACEMENT = "replacement.ready";

    private static final int KEPT = 2;

    /** A snapshot that is whole and durable, as far as is known. */
    public record Kept(long number, SnapshotHeader header, long bytes) {}

    private final Folder folder;
    private final Consumer<String> onDamage;
    private final SnapshotLeases leases = new SnapshotLeases();
    private volatile List<Kept> kept = List.of();
    private long nextNumber = 1;

    /** Reads the headers. {@code onDamage} is told, on the calling thread, of each file that is dropped as damaged. */
    public Snapshots(Folder folder, Consumer<String> onDamage) {
        this.folder = folder;
        this.onDamage = onDamage;
        List<Kept> found = new ArrayList<>();
        for (long number : folder.numbers(SUFFIX)) {
            nextNumber = number + 1;
            readOrDrop(number, () -> describe(number)).ifPresent(found::add);
        }
        kept = List.copyOf(found);
    }

    /** Every file in a folder that a start may load. */
    static Stream<String> paths(Folder folder) {
        return Stream.concat(
                folder.numbers(SUFFIX).stream().map(number -> folder.numbered(number, SUFFIX)),
                Stream.of(folder.file(REPLACEMENT)));
    }

    public static boolean anyIn(Folder folder) {
        return paths(folder).anyMatch(folder.disk()::exists);
    }

    /** Oldest first. */
    public List<Kept> kept() {
        return kept;
    }

    /** The snapshot that recovery would need if the newest were damaged, or null if there is none. */
    public @Nullable SnapshotHeader fallback() {
        List<Kept> now = kept;
        return now.size() < KEPT ? null : now.get(now.size() - KEPT).header();
    }

    /** The end of the log in the newest, or zero if there is none. */
    public long newestEnd() {
        List<Kept> now = kept;
        return now.isEmpty() ? 0 : now.getLast().header().output().position();
    }

    public Folder folder() {
        return folder;
    }

    public String path(long number) {
        return folder.numbered(number, SUFFIX);
    }

    /** The newest snapshot that is intact, or null. */
    public <M extends StateMachine> @Nullable Restored<M> loadNewest(
            Function<Memory, M> factory, LongConsumer expectingBytes) {
        return loadNewestUpTo(Long.MAX_VALUE, factory, expectingBytes);
    }

    /** The same, among those that end at or before a position of the log. */
    public <M extends StateMachine> @Nullable Restored<M> loadNewestUpTo(
            long position, Function<Memory, M> factory, LongConsumer expectingBytes) {
        for (Kept candidate : kept.reversed()) {
            if (candidate.header().output().position() > position) {
                continue;
            }
            Optional<Restored<M>> loaded = readOrDrop(
                    candidate.number(),
                    () -> SnapshotFile.load(folder, path(candidate.number()), factory, expectingBytes));
            if (loaded.isPresent()) {
                return loaded.get();
            }
        }
        return null;
    }

    /** Reads every kept file, drops the damaged ones, and returns whether all were intact. */
    public boolean verify() {
        List<Kept> before = kept;
        for (Kept candidate : before) {
            var _ = readOrDrop(candidate.number(), () -> SnapshotFile.verify(folder, path(candidate.number())));
        }
        return before.size() == kept.size();
    }

    /** Makes a whole, synced file the newest snapshot, and deletes those no longer needed. */
    public void add(String partialPath) {
        add(partialPath, false);
    }

    /** With {@code keepsOldest}, the one to fall back on stays the same. */
    public void add(String partialPath, boolean keepsOldest) {
        long number = nextNumber++;
        folder.disk().rename(partialPath, path(number));
        folder.sync();
        List<Kept> all = new ArrayList<>(kept);
        readOrDrop(number, () -> describe(number)).ifPresent(all::add);
        List<Kept> surplus = new ArrayList<>();
        while (all.size() > KEPT) {
            surplus.add(all.remove(keepsOldest && all.size() == KEPT + 1 ? 1 : 0));
        }
        kept = List.copyOf(all);
        surplus.removeIf(leases::holds);
        discard(surplus);
    }

    /** Finds a snapshot for another process, by its number or with zero the newest, and keeps its file until a time. */
    public Optional<Kept> lend(long number, long untilNanos) {
        return leases.lend(kept, number, untilNanos);
    }

    /** Has the worker delete the files that were left only for other processes. */
    public void endLeases(long nowNanos, Worker worker) {
        List<Kept> over = leases.expire(nowNanos);
        if (!over.isEmpty()) {
            worker.submit(() -> discard(over), () -> {});
        }
    }

    public long diskBytes() {
        long bytes = leases.bytes();
        for (Kept snapshot : kept) {
            bytes += snapshot.bytes();
        }
        return bytes;
    }

    private void discard(List<Kept> snapshots) {
        snapshots.forEach(old -> folder.disk().discard(path(old.number())));
    }

    /**
     * Makes a whole, synced file the only snapshot, and empties a log if one is given. After a crash, {@link #finishReplacing} leaves
     * either the old files or the new.
     */
    public void replaceAll(String partialPath, @Nullable Folder log) {
        folder.disk().rename(partialPath, folder.file(REPLACEMENT));
        folder.sync();
        finishReplacing(log);
    }

    /** Call it before anything is loaded. */
    public void finishReplacing(@Nullable Folder log) {
        if (folder.disk().exists(folder.file(REPLACEMENT))) {
            // The old log goes before the new snapshot counts, since a funds log may end in entries that never
            // committed.
            deleteAll();
            if (log != null) {
                log.deleteAll();
                Log.beginAt(log, Cursor.START);
                beginAtReplacement(log);
            }
            add(folder.file(REPLACEMENT));
        } else if (folder.disk().exists(folder.path())) {
            // A kill may have left the last rename unsynced. A power loss could undo it, and so delete the log again.
            folder.sync();
        }
    }

    /** A snapshot that its log falls short of means that the log has been lost. */
    private void beginAtReplacement(Folder log) {
        try {
            Log.beginAt(
                    log, SnapshotFile.header(folder, folder.file(REPLACEMENT)).output());
        } catch (MalformedException _) {
            // It is dropped as it is added.
        }
    }

    public void deleteAll() {
        kept = List.of();
        folder.numbers(SUFFIX).forEach(number -> folder.disk().delete(path(number)));
        folder.sync();
    }

    private Kept describe(long number) {
        try (DiskFile file = folder.disk().open(path(number))) {
            return new Kept(number, SnapshotFile.header(folder, path(number)), file.size());
        }
    }

    /**
     * A file whose checksums hold is as it was written. What cannot be read in it is another release's, unless it was
     * the reads that failed.
     */
    private <T> Optional<T> readOrDrop(long number, Supplier<T> read) {
        for (boolean again = false; ; again = true) {
            try {
                if (!folder.disk().exists(path(number))) {
                    throw new MalformedException("it is gone");
                }
                return Optional.of(read.get());
            } catch (UnknownFormatException e) {
                throw new ForeignDataException(path(number) + ": " + e.getMessage());
            } catch (MalformedException e) {
                if (!SnapshotFile.isIntact(folder, path(number))) {
                    drop(number, e);
                    return Optional.empty();
                }
                if (again && !(e instanceof ChecksumException)) {
                    throw new ForeignDataException(
                            path(number) + " is intact, but this release cannot read it: " + e.getMessage());
                }
            }
        }
    }

    private void drop(long number, MalformedException cause) {
        kept = kept.stream().filter(snapshot -> snapshot.number() != number).toList();
        folder.disk().delete(path(number));
        onDamage.accept("dropped the damaged snapshot " + path(number) + ": " + cause.getMessage());
    }
}
