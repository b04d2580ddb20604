package kestrel.pipeline;

import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The files that a replica's archive should hold, by which a lost file is told from an expired one. See
 * {@link ArchiveLandmarks}. It is sent to a new replica that meets the same loss, and goes through a backup to a
 * restored venue.
 *
 * @param sinceMicros see {@link ArchivePolicy#sinceMicros}
 * @param landmarks oldest first
 */
public record Inventory(long sinceMicros, List<Landmark> landmarks) {
    public static Inventory read(Decoder in) {
        return new Inventory(in.varint(), in.list(Landmark::read));
    }

    public Encoder write(Encoder out) {
        return out.varint(sinceMicros).list(landmarks, Landmark::write);
    }

    /** For a replica that has yet to start. It blocks. */
    public void saveIn(Folder marks) {
        ArchiveLandmarks.save(marks, this);
    }

    /** All that either answers for. */
    public Inventory with(Inventory other) {
        Map<Long, Landmark> bySpan = new TreeMap<>();
        Stream.concat(landmarks.stream(), other.landmarks.stream())
                .forEach(landmark -> bySpan.merge(
                        landmark.span(), landmark, BinaryOperator.minBy(comparingLong(Landmark::position))));
        return new Inventory(Math.min(sinceMicros, other.sinceMicros), List.copyOf(bySpan.values()));
    }

    /** Without what lies before a file, which was deleted on purpose. */
    public Inventory from(Cursor kept) {
        return new Inventory(
                sinceMicros,
                landmarks.stream()
                        .map(old -> old.position() < kept.position() ? new Landmark(kept, old.micros()) : old)
                        .toList());
    }

    /** For a bucket. Its lifecycle rule leaves no mark, so age alone excuses a file there. */
    public Inventory unexpired(long expiredMicros) {
        return new Inventory(
                sinceMicros,
                landmarks.stream()
                        .filter(file -> file.micros() >= expiredMicros)
                        .toList());
    }

    /** A folder keeps its last expired file. */
    Inventory pruned(long expiredMicros) {
        int first = 0;
        while (first + 1 < landmarks.size() && landmarks.get(first + 1).micros() < expiredMicros) {
            first++;
        }
        return new Inventory(sinceMicros, landmarks.subList(first, landmarks.size()));
    }
}
