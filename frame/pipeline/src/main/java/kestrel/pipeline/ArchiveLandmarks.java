package kestrel.pipeline;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Mark;
import kestrel.log.RecordFile;
import kestrel.log.Segments;
import kestrel.pipeline.ArchiveReader.Start;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable record, in its data folder, of which files its archive should hold: since when it is responsible
 * for the archive, and a sample of the files that it has seen there. Archived files expire, so without this a lost file
 * could not be told from an expired one. Calls block.
 */
final class ArchiveLandmarks {
    private static final String FILE = "landmarks" + ArchiveVisits.MARK;
    private static final String SINCE = ".recording";

    private final Archive archive;
    private final Folder marks;
    private final Mark since;
    private volatile long sinceMicros;
    /** As of the last look at the marks, without what has been dropped. */
    private volatile List<Landmark> known = List.of();

    private boolean isForgotten;

    ArchiveLandmarks(Archive archive, Folder marks, long nowMicros) {
        this.archive = archive;
        this.marks = marks;
        since = new Mark(marks, SINCE);
        sinceMicros = nowMicros;
    }

    static void save(Folder marks, Inventory inventory) {
        RecordFile.replace(marks, FILE, new Encoder().list(inventory.landmarks(), Landmark::write));
        new Mark(marks, SINCE).set(inventory.sinceMicros());
    }

    synchronized void open() {
        if (since.get().isEmpty()) {
            since.set(sinceMicros);
        }
        sinceMicros = since.get().orElse(sinceMicros);
        known = read().landmarks();
    }

    /** For a replica that keeps no record, or is being deleted. */
    synchronized void forget() {
        isForgotten = true;
        since.clear();
        marks.disk().delete(marks.file(FILE));
    }

    /** See {@link ArchivePolicy#sinceMicros}. It does not block. */
    long sinceMicros() {
        return sinceMicros;
    }

    /** It does not block, and may be an hour old. */
    Inventory lastKnown() {
        return new Inventory(sinceMicros, known);
    }

    /** Without what has been let go on purpose. */
    Inventory wanted(ArchivePolicy policy) {
        Inventory all = read();
        return (archive.changesFiles() ? all : all.unexpired(policy.expiredMicros())).from(archive.droppedBefore());
    }

    /** Moves a start back to the oldest file that was there, and is still wanted. */
    Start expected(ArchivePolicy policy, Start found) {
        List<Landmark> seen = found.isFinal() ? List.of() : wanted(policy).landmarks();
        return !seen.isEmpty() && seen.getFirst().position() < found.cursor().position()
                ? new Start(seen.getFirst().start(), false)
                : found;
    }

    /** Remembers the files that are there now. */
    void survey(ArchivePolicy policy) {
        if (policy.expires()) {
            List<Landmark> before = read().landmarks();
            var _ = adopt(
                    policy,
                    new Inventory(
                            sinceMicros,
                            findBeyond(before.isEmpty() ? 0 : before.getLast().span())));
        }
    }

    /** Returns whether the replica now answers for more. */
    boolean adopt(ArchivePolicy policy, Inventory more) {
        if (!policy.expires()) {
            return false;
        }
        Inventory before = read();
        Inventory kept = before.with(more).pruned(policy.expiredMicros());
        boolean hasGrown = !kept.equals(before)
                && write(() -> {
                    save(marks, kept);
                    sinceMicros = kept.sinceMicros();
                });
        known = kept.from(archive.droppedBefore()).landmarks();
        return hasGrown;
    }

    /** For an archive that has no hole from a file on. The replica then answers for what it was given, as for what it recorded. */
    void onWholeFrom(ArchivePolicy policy, Cursor first) {
        Landmark landmark = policy.expires() ? Landmark.at(archive.segments(), first.position()) : null;
        if (landmark != null && landmark.micros() + 1 < sinceMicros) {
            var _ = write(() -> {
                since.set(landmark.micros() + 1);
                sinceMicros = landmark.micros() + 1;
            });
        }
    }

    /** The first file, and the first of each span after this one. */
    private List<Landmark> findBeyond(long knownSpan) {
        Segments files = archive.segments();
        List<Long> starts = List.copyOf(files.starts());
        List<Landmark> found = new ArrayList<>();
        Landmark next = starts.isEmpty() ? null : Landmark.at(files, starts.getFirst());
        while (next != null) {
            found.add(next);
            next = firstAfter(files, starts, Math.max(knownSpan, next.span()));
        }
        return found;
    }

    private static @Nullable Landmark firstAfter(Segments files, List<Long> starts, long span) {
        Landmark found = null;
        for (int low = 1, high = starts.size() - 1; low <= high; ) {
            // The last file comes first, since it nearly always shows that there is nothing to find.
            int middle = found == null ? high : (low + high) >>> 1;
            Landmark landmark = Landmark.at(files, starts.get(middle));
            if (landmark != null && landmark.span() > span) {
                found = landmark;
                high = middle - 1;
            } else {
                low = middle + 1;
            }
        }
        return found;
    }

    private Inventory read() {
        Decoder saved = RecordFile.read(marks, FILE);
        return new Inventory(sinceMicros, saved == null ? List.of() : saved.list(Landmark::read));
    }

    private synchronized boolean write(Runnable change) {
        try {
            if (!isForgotten) {
                change.run();
            }
            return !isForgotten;
        } catch (UncheckedIOException _) {
            // Archiving is the way out of a full disk, and must not wait for this. The next check tries again.
            return false;
        }
    }
}
