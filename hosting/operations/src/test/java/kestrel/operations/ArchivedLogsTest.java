package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.protocol.Stamp;
import kestrel.replication.BatchWriter;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedLogsTest {
    private static final long CLUSTER = 7;
    private static final long STAMP = 1 << 20;
    /** The first entry of a restore by a release that did not mark it. */
    private static final long UNMARKED = -1;
    /** The same, long after the old history's last entry. */
    private static final long UNMARKED_LATER = -2;

    @Test
    void entriesThatHaveGoneSinceTheyWereCountedFailTheReplay(@TempDir Path archive) {
        FolderDisk disk = new FolderDisk(archive);
        Log.create(new Folder(disk, "funds-0", CLUSTER), STAMP, new BatchWriter(1).finish(0, 0));
        ArchivedLogs logs = new ArchivedLogs(Map.of("archive", disk), CLUSTER);
        ArchivedLogs.Reach reach = logs.reach(List.of(Cursor.START), null, 0, 0, History.UNKNOWN);
        Runnable replay = () -> logs.readAgain(reach, 0, Cursor.START, reach.stamp(), (_, _, _) -> {});
        assertThat(reach.stamp()).isEqualTo(STAMP);
        replay.run();

        ClusterFolder.deleteTree(archive.resolve("funds-0"));

        assertThatThrownBy(replay::run).hasMessageContaining("can no longer be read at position 0");
    }

    @Test
    void theShortfallNamesTheTimeUpToWhichOtherPartitionsAreKept() {
        long second = Stamp.at(1_000_000);

        assertThat(Restore.fateOfLater(second, second, 3 * second)).startsWith(". Those are left out");
        assertThat(Restore.fateOfLater(second, 2 * second, 3 * second))
                .startsWith(". Those up to 1970-01-01T00:00:02Z are kept, and the rest are left out");
        assertThat(Restore.fateOfLater(second, 3 * second, 3 * second)).startsWith(". Those are kept");
    }

    @Test
    void partitionsOfDifferentHistoriesAreNotReplayedTogether(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, 0, 0, 0);
        Disk restored = archive(path.resolve("restored"), 0, HistoryTags.of(5), 0, 5, 0);
        Disk otherHost = archive(path.resolve("other"), 1, HistoryTags.of(5), 0, 5, 0);

        assertThat(reach(2, restored, old, otherHost).stamp()).isEqualTo(3 * STAMP);
        assertThatThrownBy(() -> reach(2, old, otherHost))
                .hasMessageContaining("that of funds-1 goes on in history 5, and that of funds-0 does not");
    }

    @Test
    void theLaterHistoryIsFollowedInWhateverOrderTheArchivesAreNamed(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, 0, 0, 0, 0, 0, 0, 0);
        Disk second = archive(path.resolve("second"), 0, HistoryTags.of(5), 0, 5, 0, 0, 0);
        Disk third = archive(path.resolve("third"), 0, HistoryTags.of(9), 0, 5, 0, 9);

        for (Disk[] order : new Disk[][] {{old, second, third}, {third, second, old}, {second, old, third}}) {
            ArchivedLogs.Reach reach = reach(1, order);
            assertThat(reach.stamp()).isEqualTo(4 * STAMP);
            assertThat(reach.stretches().values()).noneMatch(ArchivedLogs.Stretch::stopsShort);
        }
    }

    @Test
    void aHistoryThatEndedBeforeTheBackupIsNoGap(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, new long[200]);
        Disk restored = archive(path.resolve("restored"), 0, HistoryTags.of(5), 0, 5, 0, 0);
        ArchivedLogs logs = new ArchivedLogs(Map.of("restored", restored), CLUSTER);
        Cursor backup = logs.read(0, Cursor.START, 3 * STAMP, (_, _, _) -> {});

        ArchivedLogs.Reach reach = new ArchivedLogs(Map.of("old", old, "restored", restored), CLUSTER)
                .reach(List.of(backup), null, 3 * STAMP, 0, 5);

        assertThat(reach.stamp()).isEqualTo(4 * STAMP);
        assertThat(reach.stretches().values()).noneMatch(ArchivedLogs.Stretch::stopsShort);
    }

    @Test
    void anUntaggedHistoryThatPartedBeforeTheBackupIsRefused(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, new long[10]);
        Disk restored = archive(path.resolve("restored"), 0, HistoryTags.NONE, 0, UNMARKED, 0, 0);
        Cursor backup = new ArchivedLogs(Map.of("restored", restored), CLUSTER)
                .read(0, Cursor.START, 3 * STAMP, (_, _, _) -> {});
        ArchivedLogs both = new ArchivedLogs(Map.of("old", old, "restored", restored), CLUSTER);

        assertThatThrownBy(() -> both.reach(List.of(backup), null, 3 * STAMP, 0, History.UNKNOWN))
                .hasMessageStartingWith("old is the archive of another history");
    }

    @Test
    void anUntaggedHistoryThatHoldsOnlyLaterPositionsIsToldFromAGap(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, new long[200]);
        Disk early = archive(path.resolve("early"), 0, HistoryTags.NONE, 0, 0, 0);
        Disk restored = archive(path.resolve("restored"), 0, HistoryTags.NONE, 0, UNMARKED_LATER, 0);
        dropFirstFile(old);

        assertRefused(old, restored, "is the archive of another history");
        assertThat(reach(1, old, early).stretches().values()).allMatch(ArchivedLogs.Stretch::stopsShort);
    }

    @Test
    void aHistorysFolderWithNoFundsLogIsNotPassedOver(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, 0, 0);
        Map<String, Disk> named = Map.of("old", old, "old/history-5", new FolderDisk(path.resolve("old/history-5")));

        assertThatThrownBy(() ->
                        new ArchivedLogs(named, CLUSTER).reach(List.of(Cursor.START), null, 0, 0, History.UNKNOWN))
                .hasMessageStartingWith("old/history-5 is the archive of a restored venue");
    }

    @Test
    void aFolderOfTheFirstHistoryNeedsNoFundsLog(@TempDir Path path) {
        Map<String, Disk> named = Map.of(
                "a/history-0",
                archive(path.resolve("a"), 0, HistoryTags.NONE, 0, 0),
                "b/history-0",
                new FolderDisk(path.resolve("b")));

        assertThat(new ArchivedLogs(named, CLUSTER)
                        .reach(List.of(Cursor.START), null, 0, 0, History.UNKNOWN)
                        .stamp())
                .isEqualTo(2 * STAMP);
    }

    @Test
    void aFoldersNameDoesNotOverruleItsFiles(@TempDir Path path) {
        Map<String, Disk> named = Map.of("history-0", archive(path, 0, HistoryTags.NONE, 0, 0));

        assertThat(new ArchivedLogs(named, CLUSTER)
                        .reach(List.of(Cursor.START), null, 0, 0, History.UNKNOWN)
                        .stamp())
                .isEqualTo(2 * STAMP);
    }

    @Test
    void twoRestoresOfOneHistoryAreRefused(@TempDir Path path) {
        Disk early = archive(path.resolve("early"), 0, HistoryTags.of(5), 0, 5, 0);
        Disk alike = archive(path.resolve("alike"), 0, HistoryTags.of(7), 0, 7, 0);
        Disk late = archive(path.resolve("late"), 0, HistoryTags.of(9), 0, 0, 9);

        assertRefused(early, alike, "nothing shows which is the venue's");
        assertRefused(early, late, "does not lead to its history");
    }

    @Test
    void aHistoryWhoseBeginningIsGoneIsNotPassedOver(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, 0, 0);
        Disk restored = archive(
                path.resolve("restored"),
                0,
                HistoryTags.of(5),
                LongStream.range(0, 200).map(entry -> entry == 1 ? 5 : 0).toArray());
        dropFirstFile(restored);

        assertRefused(old, restored, "does not lead to its history");
    }

    @Test
    void historiesThatNothingTellsApartAreRefused(@TempDir Path path) {
        long[] entries = new long[200];
        Disk old = archive(path.resolve("old"), 0, HistoryTags.NONE, entries);
        entries[1] = UNMARKED;
        Disk restored = archive(path.resolve("restored"), 0, HistoryTags.NONE, entries);
        assertRefused(old, restored, "which part at position");

        dropFirstFile(restored);
        assertRefused(old, restored, "which part before position");
    }

    @Test
    void archivesOfOneHistoryFillEachOthersGaps(@TempDir Path path) {
        Disk whole = archive(path.resolve("whole"), 0, HistoryTags.NONE, new long[200]);
        Disk early = archive(path.resolve("early"), 0, HistoryTags.NONE, new long[100]);
        dropFirstFile(whole);

        assertThat(reach(1, whole, early).stamp()).isEqualTo(200 * STAMP);
        assertThat(reach(1, early, whole).stamp()).isEqualTo(200 * STAMP);
    }

    @Test
    void garbageAfterTheLastEntryIsNoGapAndKeepsOtherPartitionsLaterEntries(@TempDir Path path) throws IOException {
        Disk shorter = archive(path.resolve("a"), 0, HistoryTags.NONE, 0, 0, 0);
        byte[] garbage = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(garbage);
        Files.write(lastFile(path.resolve("a")), garbage, StandardOpenOption.APPEND);

        ArchivedLogs.Reach reach = reach(2, shorter, archive(path.resolve("b"), 1, HistoryTags.NONE, 0, 0, 0));

        assertThat(reach.stretches().values()).noneMatch(ArchivedLogs.Stretch::stopsShort);
        assertThat(reach.stretches().values())
                .filteredOn(ArchivedLogs.Stretch::endsInGarbage)
                .hasSize(1);
        assertThat(reach.lastStamp()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void damageBeforeTheLastEntryOfTheLastFileIsAGap(@TempDir Path path) throws IOException {
        Disk archive = archive(path, 0, HistoryTags.NONE, 0, 0, 0);
        byte[] whole = Files.readAllBytes(lastFile(path));
        int entryBytes = (whole.length - Segments.HEADER_BYTES) / 3;
        // The chain before the last entry belongs to that too.
        for (int at = Segments.HEADER_BYTES; at < whole.length - entryBytes - Integer.BYTES; at++) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 0x40;
            Files.write(lastFile(path), damaged);

            assertThat(reach(1, archive).stretches().values()).allMatch(ArchivedLogs.Stretch::stopsShort);
        }
    }

    private static Path lastFile(Path archive) {
        Segments files = new Segments(new Folder(new FolderDisk(archive), "funds-0", CLUSTER));
        return archive.resolve(files.path(files.starts().last()));
    }

    private static void assertRefused(Disk one, Disk other, String cause) {
        assertThatThrownBy(() -> reach(1, one, other)).hasMessageContaining(cause);
        assertThatThrownBy(() -> reach(1, other, one)).hasMessageContaining(cause);
    }

    private static ArchivedLogs.Reach reach(int partitions, Disk... archives) {
        Map<String, Disk> named = new LinkedHashMap<>();
        for (Disk archive : archives) {
            named.put("archive-" + named.size(), archive);
        }
        return new ArchivedLogs(named, CLUSTER)
                .reach(Collections.nCopies(partitions, Cursor.START), null, 0, 0, History.UNKNOWN);
    }

    private static void dropFirstFile(Disk archive) {
        archive.delete(new Segments(new Folder(archive, "funds-0", CLUSTER)).path(0));
    }

    /** @param begun for each entry, the history that it begins, or zero, or {@link #UNMARKED} or {@link #UNMARKED_LATER} */
    private static Disk archive(Path path, int partition, int tag, long... begun) {
        Disk disk = new FolderDisk(path);
        Tuning small = Tuning.DEFAULT.with(Setting.FUNDS_SEGMENT_BYTES, 1024);
        long end;
        try (LogFiles files =
                new LogFiles(new Folder(disk, "funds-" + partition, CLUSTER, tag), Cursor.START, small, true)) {
            long pause = 0;
            for (int entry = 1; entry <= begun.length; entry++) {
                pause += begun[entry - 1] == UNMARKED_LATER ? 1000 * STAMP : 0;
                BatchWriter batch = new BatchWriter(1);
                if (begun[entry - 1] > 0) {
                    batch.beginHistory(begun[entry - 1]);
                }
                long stamp = pause + entry * STAMP + (begun[entry - 1] == UNMARKED ? 1 : 0);
                files.log.append(stamp, new Decoder().wrap(batch.finish(0, 0)));
            }
            end = files.log.end();
        }
        // A log's last file is longer than its entries, and an archive's is not.
        Segments segments = new Segments(new Folder(disk, "funds-" + partition, CLUSTER));
        long last = segments.starts().last();
        try (FileChannel file = FileChannel.open(path.resolve(segments.path(last)), StandardOpenOption.WRITE)) {
            file.truncate(Segments.HEADER_BYTES + end - last);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return disk;
    }
}
