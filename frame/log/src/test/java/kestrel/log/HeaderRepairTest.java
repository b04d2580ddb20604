package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.TestLog.Item;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log of four segments, the last of them unfinished, with no other copy to ask. */
class HeaderRepairTest {
    private final TestLog test = new TestLog(1);
    private final List<Item> items = test.fill(28);

    @ParameterizedTest
    @ValueSource(ints = {512, 1536})
    void repairsAFlippedBitAnywhereInAHeaderThatNothingPrecedes(int segment) {
        for (int offset = 0; offset < Segments.HEADER_BYTES; offset++) {
            test.disk.flipBit(test.segment(segment), offset, offset % 8);
            repair(segment, null);
            assertThat(test.scanFiles(Cursor.START)).as("byte %d", offset).isEqualTo(test.log.end());
        }
    }

    @Test
    void repairsSeveralHeadersInARowForGood() {
        test.disk.flipBit(test.segment(512), 2, 0);
        test.disk.zero(test.segment(1024), 0, Segments.HEADER_BYTES);
        test.disk.zero(test.segment(1536), 0, Segments.HEADER_BYTES);

        repair(512, null);
        repair(1024, items.get(15).end());
        repair(1536, items.get(23).end());

        test.disk.losePower();
        test.reopen(Cursor.START);
        assertThat(test.read(Cursor.START)).isEqualTo(items);
    }

    @ParameterizedTest
    @ValueSource(ints = {1024, 1536})
    void doesNotVouchForAnotherSegmentsEntries(int segment) {
        byte[] stale = test.disk.readAll(test.segment(512));
        test.disk.overwrite(test.segment(segment), 0, stale);

        repair(segment, null);
        repair(segment, items.get(segment / 64 - 1).end());

        assertThat(test.disk.readAll(test.segment(segment))).startsWith(stale);
    }

    private void repair(long segment, @Nullable Cursor known) {
        test.log.repairHeader(segment, known, () -> {});
        test.upkeep.finish();
    }
}
