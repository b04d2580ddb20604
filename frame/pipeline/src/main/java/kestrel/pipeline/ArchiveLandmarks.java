package kestrel.pipeline;

import static java.util.Comparator.comparingLong;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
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
 * What a copy remembers, in its data folder, of an archive whose files expire: since when it answers for it, and which files it has
 * seen there. The files that are left cannot tell whether older ones expired or were lost. Calls block.
 */
final class ArchiveLandmarks {
    private static final String FILE = "landmarks" + ArchiveVisits.MARK;

    private final Archive archive;
    private final Folder marks;
    private final Mark since;
    private volatile long sinceMicros;
    private boolean isForgotten;

    ArchiveLandmarks(Archive archive, Folder marks, long nowMicros) {
        this.archive = archive;
        this.marks = marks;
        since = new Mark(marks, ".recording");
        sinceMicros = nowMicros;
    }

    synchronized void open() {
        if (since.get().isEmpty()) {
            since.set(sinceMicros);
        }
        sinceMicros = since.get().orElse(sinceMicros);
    }

    /** For a copy that keeps no record, or is being deleted. */
    synchronized void forget() {
        isForgotten = true;
        since.clear();
        marks.disk().delete(marks.file(FILE));
    }

    /** See {@link ArchivePolicy#sinceMicros}. It does not block. */
    long sinceMicros() {
        return sinceMicros;
    }

    /** Moves a start back to the oldest file that was there, and has not been let go on purpose. */
    Start expected(ArchivePolicy policy, Start found) {
        Cursor seen = found.isFinal() ? null : oldestWanted(policy);
        return seen != null && seen.position() < found.cursor().position() ? new Start(seen, false) : found;
    }

    private @Nullable Cursor oldestWanted(ArchivePolicy policy) {
        // A bucket's lifecycle rule leaves no mark, so age alone excuses a file there.
        Cursor seen = read().stream()
                .filter(landmark -> archive.changesFiles() || landmark.micros() >= policy.expiredMicros())
                .map(Landmark::start)
                .findFirst()
                .orElse(null);
        Cursor dropped = archive.droppedBefore();
        return seen == null || seen.position() >= dropped.position() ? seen : dropped;
    }

    /** Remembers the files that are there now. */
    void survey(ArchivePolicy policy) {
        if (!policy.expires()) {
            return;
        }
        List<Landmark> before = read();
        Map<Long, Landmark> bySpan = new TreeMap<>();
        Stream.concat(
                        before.stream(),
                        findBeyond(before.isEmpty() ? 0 : before.getLast().span()).stream())
                .forEach(landmark -> bySpan.merge(
                        landmark.span(), landmark, BinaryOperator.minBy(comparingLong(Landmark::position))));
        List<Landmark> kept = new ArrayList<>(bySpan.values());
        while (kept.size() > 1 && kept.get(1).micros() < policy.expiredMicros()) {
            kept.removeFirst();
        }
        if (!kept.equals(before)) {
            Encoder out =
                    new Encoder().list(kept, (landmark, to) -> landmark.start().write(to.varint(landmark.micros())));
            write(() -> RecordFile.replace(marks, FILE, out));
        }
    }

    /** For an archive that has no hole from a file on. The copy then answers for what it was given, as for what it recorded. */
    void onWholeFrom(ArchivePolicy policy, Cursor first) {
        Landmark landmark = policy.expires() ? Landmark.at(archive.segments(), first.position()) : null;
        if (landmark != null && landmark.micros() + 1 < sinceMicros) {
            write(() -> {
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

    private List<Landmark> read() {
        Decoder saved = RecordFile.read(marks, FILE);
        return saved == null
                ? List.of()
                : saved.list(in -> {
                    long micros = in.varint();
                    return new Landmark(Cursor.read(in), micros);
                });
    }

    private synchronized void write(Runnable change) {
        try {
            if (!isForgotten) {
                change.run();
            }
        } catch (UncheckedIOException _) {
            // Archiving is the way out of a full disk, and must not wait for this. The next check tries again.
        }
    }
}
