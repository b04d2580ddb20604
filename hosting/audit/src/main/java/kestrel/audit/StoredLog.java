package kestrel.audit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Decoder;

/** A service's log, read from all its replicas in step. They must agree wherever more than one has it. */
final class StoredLog implements Entries {
    private record Reader(ClusterSurvey.Copy copy, Entries entries) {}

    private final Cut cut;
    /** Copies whose logs start further on. */
    private final List<ClusterSurvey.Copy> later;

    private final List<Reader> readers = new ArrayList<>();
    private Cursor cursor;

    /** At least one replica must have the log from {@code from} on. */
    StoredLog(Cut cut, String service, Cursor from) {
        this.cut = cut;
        later = new ArrayList<>(cut.copies(service));
        cursor = from;
    }

    /** Consumes neither. */
    static boolean sameBytes(Decoder one, Decoder other) {
        return Arrays.equals(
                one.array(),
                one.offset(),
                one.offset() + one.remaining(),
                other.array(),
                other.offset(),
                other.offset() + other.remaining());
    }

    @Override
    public boolean next() {
        admitCopies();
        Reader first = readers.getFirst();
        boolean found = first.entries.next();
        for (int i = 1; i < readers.size(); i++) {
            Reader other = readers.get(i);
            if (other.entries.next() != found || (found && !sameEntry(first.entries, other.entries))) {
                throw new Violation("the copies on %s and %s differ at position %d"
                        .formatted(first.copy.process(), other.copy.process(), cursor.position()));
            }
        }
        if (found) {
            cursor = first.entries.cursor();
        }
        return found;
    }

    @Override
    public long stamp() {
        return readers.getFirst().entries.stamp();
    }

    @Override
    public Decoder payload() {
        return readers.getFirst().entries.payload();
    }

    @Override
    public Cursor cursor() {
        return cursor;
    }

    @Override
    public void close() {
        readers.forEach(reader -> reader.entries.close());
    }

    private void admitCopies() {
        for (int i = later.size() - 1; i >= 0; i--) {
            if (later.get(i).status().start() <= cursor.position()) {
                ClusterSurvey.Copy copy = later.remove(i);
                readers.add(
                        new Reader(copy, cut.evidence().read(List.of(copy), StreamSpec.WHOLE, cursor, cut.stamp())));
            }
        }
    }

    private static boolean sameEntry(Entries one, Entries other) {
        return one.stamp() == other.stamp()
                && one.cursor().equals(other.cursor())
                && sameBytes(one.payload(), other.payload());
    }
}
