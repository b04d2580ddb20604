package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.log.TestLog.Item;
import kestrel.protocol.Bytes;
import org.junit.jupiter.api.Test;

class LogTest {
    private final TestLog test = new TestLog(1);

    @Test
    void isDurableOnlyOnceTheWorkerReports() {
        test.append(1, new byte[10]);
        test.log.flush();
        Item second = test.append(2, new byte[10]);
        assertThat(test.log.durable()).isZero();

        test.writer.finish();
        assertThat(test.log.durable()).isPositive().isLessThan(second.end().position());
    }

    @Test
    void aWriteInFlightDoesNotVouchForEntriesThatReplaceIt() {
        test.append(1, new byte[10]);
        test.log.flush();
        test.log.truncate(Cursor.START);
        Item replacement = test.append(2, new byte[10]);
        test.writer.finish();
        assertThat(test.log.durable()).isZero();

        test.sync();
        test.disk.losePower();
        test.reopen(Cursor.START);
        assertThat(test.read(Cursor.START)).containsExactly(replacement);
    }

    @Test
    void openingKeepsWhatItReadAndTheCacheThenGrowsBackwardsAsFarAsItHasRoom() {
        List<Item> items = test.fill(28);
        test.reopen(items.get(23).end());
        assertThat(test.log.cached(3 * 512)).isNotNull();
        assertThat(test.log.cached(2 * 512)).isNull();

        ManualWorker reader = new ManualWorker();
        while (test.log.extendCacheBack(reader)) {
            reader.finish();
        }

        assertThat(test.log.cached(2 * 512)).isNotNull();
        assertThat(test.log.cached(512)).isNull();
        assertThat(test.read(Cursor.START)).isEqualTo(items);
    }

    @Test
    void aDamagedSegmentNeverEntersTheCache() {
        List<Item> items = test.fill(28);
        test.disk.flipBit(test.segment(2 * 512), 400, 0);
        test.reopen(items.get(23).end());

        ManualWorker reader = new ManualWorker();
        assertThat(test.log.extendCacheBack(reader)).isTrue();
        reader.finish();

        assertThat(test.log.extendCacheBack(reader)).isFalse();
        assertThat(test.log.cached(2 * 512)).isNull();
    }

    @Test
    void entriesThatWereCutDoNotFollowOnFromTheirReplacement() {
        List<Item> items = test.fill(5);
        test.log.truncate(items.get(1).end());
        Item replacement = test.append(999, new byte[51]);
        test.sync();

        test.reopen(Cursor.START);
        assertThat(test.read(Cursor.START)).containsExactly(items.get(0), items.get(1), replacement);
    }

    @Test
    void entriesAfterACutAtASegmentsStartGoIntoThatSegment() {
        test.fill(7);
        Item last = test.append(1000, new byte[51]);
        test.append(1001, new byte[51]);
        test.log.flush();
        test.log.truncate(last.end());
        Item replacement = test.append(1002, new byte[51]);
        test.sync();

        test.reopen(Cursor.START);
        assertThat(test.read(last.end())).containsExactly(replacement);
    }

    @Test
    void staleBytesInARecycledSegmentAreNotEntries() {
        Cursor end = test.fill(24).getLast().end();
        test.upkeep.finish();
        assertThat(test.log.trim(end.position())).isTrue();
        test.upkeep.finish();
        assertThat(test.log.start()).isEqualTo(1024);

        List<Item> later = test.fill(9);
        assertThat(test.disk.readAll(test.segment(2048))).hasSize(Segments.HEADER_BYTES + 512);
        test.reopen(end);
        assertThat(test.read(end)).isEqualTo(later);
    }

    @Test
    void aFlippedBitAnywhereEndsTheLogBeforeIt() {
        for (int offset = 0; offset < 512; offset++) {
            TestLog damaged = new TestLog(offset);
            List<Item> items = damaged.fill(24);
            damaged.disk.flipBit(damaged.segment(512), Segments.HEADER_BYTES + offset, offset % 8);

            damaged.reopen(Cursor.START);
            assertThat(damaged.read(Cursor.START)).isEqualTo(items.subList(0, 8 + offset / 64));
        }
    }

    @Test
    void aSegmentCutAnywhereKeepsItsWholeEntriesAndTakesNewOnes() {
        for (int size = 0; size < Segments.HEADER_BYTES + 512; size++) {
            TestLog damaged = new TestLog(size);
            List<Item> items = damaged.fill(16);
            damaged.disk.cut(damaged.segment(512), size);

            damaged.reopen(Cursor.START);
            int kept = 8 + Math.max(0, size - Segments.HEADER_BYTES) / 64;
            assertThat(damaged.log.end()).isEqualTo(kept * 64L);
            damaged.fill(16 - kept);
            damaged.reopen(Cursor.START);
            assertThat(damaged.read(Cursor.START)).isEqualTo(items);
        }
    }

    @Test
    void repairsDamageAndMissingSegmentsBelowTheSnapshot() {
        List<Item> items = test.fill(40);
        test.disk.flipBit(test.segment(0), 200, 3);
        test.disk.zero(test.segment(512), 0, 100);
        test.disk.delete(test.segment(1024));
        test.reopen(items.getLast().end());
        assertThat(test.scanFiles(Cursor.START)).isEqualTo(128);

        repairFromTwin(40);
        assertThat(test.read(Cursor.START)).isEqualTo(items);
    }

    @Test
    void backfillsALogThatStartedFromAnotherCopysSnapshot() {
        List<Item> items = new TestLog(2).fill(40);
        test.disk.wipe();
        test.reopen(items.get(28).end());
        test.fill(11);

        repairFromTwin(40);
        assertThat(test.read(Cursor.START)).isEqualTo(items);
    }

    @Test
    void skipsAHoleThatTheOtherCopyHasTrimmed() {
        List<Item> items = new TestLog(2).fill(40);
        test.disk.wipe();
        test.reopen(items.getLast().end());
        test.log.skipTo(items.get(15).end(), () -> {});
        test.upkeep.finish();

        test.disk.losePower();
        test.reopen(items.getLast().end());
        assertThat(test.log.segments().startCursor(test.log.start()))
                .isEqualTo(items.get(15).end());
    }

    @Test
    void keepsItsOwnEntriesAfterTheMiddleOfASegmentThatItSkipsTo() {
        List<Item> items = test.fill(40);
        test.log.skipTo(items.get(10).end(), () -> {});
        test.upkeep.finish();

        test.disk.losePower();
        test.reopen(items.getLast().end());
        assertThat(test.read(items.get(10).end())).isEqualTo(items.subList(11, 40));
    }

    @Test
    void aLostFirstFileIsAHoleAndNotTrimming() {
        List<Item> items = test.fill(40);
        test.log.trim(512);
        test.upkeep.finish();
        test.disk.delete(test.segment(512));

        test.reopen(items.getLast().end());
        assertThat(test.log.start()).isEqualTo(512);
        assertThat(test.log.missingBytes()).isEqualTo(512);
    }

    @Test
    void deletesSparesThatItMayNoLongerKeep() {
        Cursor end = test.fill(40).getLast().end();
        test.log.trim(2048);
        test.upkeep.finish();
        assertThat(test.folder.numbers(".spare")).isNotEmpty();

        Log.open(new Segments(test.folder), end, new LogOptions(512, 1024, 0), test.writer, test.upkeep);
        assertThat(test.folder.numbers(".spare")).isEmpty();
    }

    @Test
    void goesOnWithoutSparesThatWereDeleted() {
        Cursor end = test.fill(40).getLast().end();
        test.log.trim(2048);
        test.upkeep.finish();

        for (int round = 0; round < 40; round++) {
            test.folder.numbers(".spare").forEach(number -> test.disk.delete(test.folder.numbered(number, ".spare")));
            test.fill(1);
            test.upkeep.finish();
        }

        assertThat(test.scanFiles(end)).isEqualTo(end.position() + 40 * 64);
    }

    @Test
    void aHoleTakesNoDiskUntilItIsFilled() {
        List<Item> items = new TestLog(2).fill(40);
        test.disk.wipe();
        test.reopen(Cursor.START);
        long empty = test.log.diskBytes();
        test.reopen(items.getLast().end());
        assertThat(test.log.diskBytes()).isEqualTo(empty);

        repairFromTwin(40);
        assertThat(test.log.diskBytes()).isEqualTo(empty + 40 * 64);
    }

    @Test
    void refusesAnotherClustersFilesAndLeavesThemAlone() {
        test.fill(20);
        Segments foreign = new Segments(new Folder(test.disk, "log", TestLog.CLUSTER + 1));

        assertThatThrownBy(() -> Log.open(foreign, Cursor.START, TestLog.OPTIONS, test.writer, test.upkeep))
                .isInstanceOf(ForeignDataException.class)
                .hasMessageContaining("another cluster");
        test.reopen(Cursor.START);
        assertThat(test.log.end()).isEqualTo(20 * 64);
    }

    @Test
    void refusesAFutureFormat() {
        test.fill(1);
        byte[] bytes = test.disk.readAll(test.segment(0));
        Bytes.putInt(bytes, 4, 99);
        Bytes.putInt(bytes, 16, Bytes.crc32c(bytes, 0, 16));
        test.disk.overwrite(test.segment(0), 0, bytes);

        assertThatThrownBy(() -> test.reopen(Cursor.START))
                .isInstanceOf(ForeignDataException.class)
                .hasMessageContaining("format version 99");
    }

    /** Does what the scrubber does, and then proves that the repairs were synced. */
    private void repairFromTwin(int entries) {
        TestLog twin = new TestLog(2);
        Cursor end = twin.fill(entries).getLast().end();
        Block block = new Block(256);
        for (int left = entries; left > 0 && test.scanFiles(Cursor.START) < end.position(); left--) {
            twin.log.segments().read(test.scanFiles(Cursor.START), end.position(), 256, block);
            test.log.repair(block, end.position(), () -> {});
            test.upkeep.finish();
        }
        test.disk.losePower();
        test.reopen(Cursor.START);
    }
}
