package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import org.junit.jupiter.api.Test;

class DerivedLogsTest {
    private static final List<SnapshotHeader> SNAPSHOTS = List.of(at(900), at(300), at(600));

    @Test
    void aTrimmedLogIsReadFromTheFirstSnapshotThatItGoesOnFrom() {
        assertThat(DerivedLogs.earliest(400, SNAPSHOTS)).isEqualTo(at(600));
    }

    @Test
    void aWholeLogIsReadFromItsStart() {
        assertThat(DerivedLogs.earliest(0, SNAPSHOTS).output()).isEqualTo(Cursor.START);
    }

    private static SnapshotHeader at(long position) {
        return new SnapshotHeader(new Cursor(position, 1), position, List.of(), 0);
    }
}
