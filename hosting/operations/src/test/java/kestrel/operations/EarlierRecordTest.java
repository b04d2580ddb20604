package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.RestoredArchiveDisk;
import kestrel.history.Checkpoints;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.Inventory;
import kestrel.pipeline.Landmark;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of a restored venue, whose logs all start after 100 entries, and two hosts' archives of 120 entries in files of 40. */
class EarlierRecordTest {
    private static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "A", 0), new Asset(1, "B", 0)),
            List.of(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)));
    private static final long HISTORY = 7;
    private static final int TAG = HistoryTags.of(HISTORY);
    private static final String LEDGER = ArchivePlace.LEDGER;
    private static final String SHARD = "shard-0";

    @TempDir
    Path files = Path.of("");

    private Cursor start = Cursor.START;
    private Map<String, Inventory> inventories = Map.of();
    private long firstStamp = Stamp.at(System.currentTimeMillis() * 1000);

    @BeforeEach
    void createSuccessor() {
        ClusterFolder.create(files.resolve("heir"), new ClusterPlan(Layout.SMALL), LISTING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"history-7", "renamed"})
    void aLogThatAHostOnlyInheritedDoesNotHideItsLedger(String name) {
        write(name, LEDGER, 120, TAG);
        write(name, SHARD, 10, HistoryTags.NONE);
        EarlierRecord record = record(name);

        record.requireLedger();

        Disk archive = record.handTo(successor(), Long.MAX_VALUE);
        assertThat(readable(archive, LEDGER)).isEqualTo(start);
        assertThat(readable(archive, SHARD).position() > 0).isEqualTo(name.equals("history-7"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyAnswersForALogWithAHoleButNotForOneThatWasLeftBehind(boolean isStale) throws IOException {
        write("a", LEDGER, 120, TAG);
        write("a", SHARD, isStale ? 70 : 120, TAG);
        if (!isStale) {
            Files.delete(file("a", SHARD, 1));
        }
        inventories = Map.of(SHARD, new Inventory(0, List.of(new Landmark(Cursor.START, Stamp.micros(firstStamp)))));
        Path data = successor().dataDir("matching-0");
        Files.createDirectories(data.resolve(Store.logPath(SHARD)));
        EarlierRecord record = record("a");
        record.handTo(successor(), Long.MAX_VALUE);

        record.excuseStaleLogs();
        record.handInventoryTo(successor());

        assertThat(Files.exists(data.resolve(Store.marksPath(SHARD)))).isNotEqualTo(isStale);
    }

    @Test
    void aLogThatMayBeAnotherHistorysStaysOutOfTheBackgroundCopyToo() {
        write("own", SHARD, 50, TAG);
        write("other", LEDGER, 120, TAG);
        write("other", SHARD, 90, HistoryTags.NONE);
        record("other", "own").handTo(successor(), 0);

        assertThat(heirsArchive().list(SHARD)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, Segments.HEADER_BYTES - 1, 100})
    void eachPartOfAFileIsTakenFromACopyThatVerifies(int offset) throws IOException {
        write("a", LEDGER, 120, TAG);
        write("b", LEDGER, 120, TAG);
        flip(ledgerFile("a", 1), offset);
        flip(ledgerFile("b", 1), 2000);

        assertThat(record("a").ledgerGap(true)).isPresent();
        assertThat(record("a", "b").ledgerGap(true)).isEmpty();
        assertThat(readable(record("a", "b").handTo(successor(), Long.MAX_VALUE), LEDGER))
                .isEqualTo(start);
    }

    @Test
    void anOldArchiveIsNeededWhileOnlyADamagedCopyWasInReach() throws IOException {
        write("a", LEDGER, 120, TAG);
        write("b", LEDGER, 120, TAG);
        flip(ledgerFile("a", 1), 100);
        record("a", "b").handTo(successor(), 0);
        Files.move(files.resolve("b"), files.resolve("away"));
        Path sound = ledgerFile("away", 1);
        String name = LEDGER + "/" + sound.getFileName();

        assertThat(heirsArchive().copyRest(LEDGER, "twin")).isTrue();

        assertThat(heirsArchive().damagedFiles()).containsExactly(name);
        Files.copy(sound, successor().archiveDir().resolve(name), StandardCopyOption.REPLACE_EXISTING);
        assertThat(heirsArchive().damagedFiles()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"site-1-0000000b", "site-0-0000000a"})
    void theNewVenuesStorageStandsForTheOldArchiveOnlyIfItIsThatSites(String owner) throws IOException {
        write("a", LEDGER, 120, TAG);
        new FolderDisk(files).create("a/owner/site-1-0000000b").close();
        record("a").handTo(successor(), 0);

        Files.move(files.resolve("a/ledger"), files.resolve("heir/archive/ledger"));
        new FolderDisk(files).create("heir/archive/owner/" + owner).close();

        assertThat(heirsArchive().copyRest(LEDGER, "twin")).isEqualTo(owner.startsWith("site-1-"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFolderIsNotCopiedWhileTheOnlyArchiveWithOneOfItsFilesIsAway(int file) throws IOException {
        write("a", LEDGER, 120, TAG);
        write("b", LEDGER, 120, TAG);
        Files.delete(ledgerFile("a", file));
        record("a", "b").handTo(successor(), 0);
        Files.move(files.resolve("b"), files.resolve("away"));

        assertThat(heirsArchive().copyRest(LEDGER, "twin")).isFalse();
        assertThat(heirsArchive().pendingFolders()).containsExactly(LEDGER);

        Files.move(files.resolve("away"), files.resolve("b"));
        assertThat(heirsArchive().copyRest(LEDGER, "twin")).isTrue();
        assertThat(readable(heirsArchive(), LEDGER)).isEqualTo(start);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordIsNotCopiedWhileTheOnlyArchiveWithItsStartOrAllOfAFileIsAway(boolean isCutShort) throws IOException {
        write("a", SHARD, isCutShort ? 50 : 120, TAG);
        write("b", SHARD, 120, TAG);
        if (isCutShort) {
            Files.write(file("a", SHARD, 1), Arrays.copyOf(Files.readAllBytes(file("a", SHARD, 1)), 500));
        } else {
            Files.delete(file("a", SHARD, 0));
        }
        String checkpoints = writeCheckpoints("a");
        record("a", "b").handTo(successor(), 0);
        Files.move(files.resolve("b"), files.resolve("away"));

        assertThat(heirsArchive().copyRest(SHARD, "twin")).isFalse();
        assertThat(heirsArchive().copyRest(checkpoints, "twin")).isFalse();
        assertThat(heirsArchive().pendingFolders()).containsExactlyInAnyOrder(SHARD, checkpoints);
        assertThat(heirsArchive().absentFolders()).containsExactly(SHARD);

        Files.move(files.resolve("away"), files.resolve("b"));
        assertThat(heirsArchive().copyRest(SHARD, "twin")).isTrue();
        assertThat(heirsArchive().copyRest(checkpoints, "twin")).isTrue();
        assertThat(readable(heirsArchive(), SHARD)).isEqualTo(start);
    }

    @Test
    void aFirstFileFromTheOtherTwinDoesNotPassForTheWholeLog() throws IOException {
        write("a", LEDGER, 120, TAG);
        record("a").handTo(successor(), 0);
        Files.move(files.resolve("a"), files.resolve("twin"));

        for (int index = 0; index < 2; index++) {
            assertThat(heirsArchive().pendingFolders()).containsExactly(LEDGER);
            Path file = ledgerFile("twin", index);
            Files.copy(file, successor().archiveDir().resolve(LEDGER).resolve(file.getFileName()));
        }
        assertThat(heirsArchive().pendingFolders()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchiveThatIsLostWholeIsGivenUpOnlyByDeletingItsLines(boolean isOfEarlierRelease) throws IOException {
        write("a", SHARD, 120, TAG);
        List<String> folders = List.of(SHARD, writeCheckpoints("a"));
        record("a").handTo(successor(), 0);
        ClusterFolder.deleteTree(files.resolve("a"));
        assertThat(folders).noneMatch(folder -> heirsArchive().copyRest(folder, "twin"));

        Path file = successor().credentialFile("inherited");
        Files.writeString(
                file,
                Files.readString(file).replaceAll("(?s)\\[segments].*", isOfEarlierRelease ? "" : "[segments]\n"));

        assertThat(folders).allMatch(folder -> heirsArchive().copyRest(folder, "twin") != isOfEarlierRelease);
    }

    @Test
    void filesWhoseDaysAreOverAreNotWaitedFor() throws IOException {
        firstStamp = 0;
        write("a", SHARD, 120, TAG);
        record("a").handTo(successor(), 0);
        Files.delete(file("a", SHARD, 0));

        assertThat(heirsArchive().copyRest(SHARD, "twin")).isTrue();
    }

    @Test
    void aFileThatTheRestoreDidNotFindEitherIsNotWaitedFor() throws IOException {
        write("a", LEDGER, 120, TAG);
        Files.delete(ledgerFile("a", 0));
        record("a").handTo(successor(), 0);

        assertThat(heirsArchive().copyRest(LEDGER, "twin")).isTrue();
    }

    @Test
    void aSoundFileBeforeAGapIsNotCalledDamaged() throws IOException {
        write("a", LEDGER, 120, TAG);
        int end = Integer.parseInt(ledgerFile("a", 1).getFileName().toString().replace(".segment", ""));
        // An archived file has no padding.
        Files.write(
                ledgerFile("a", 0), Arrays.copyOf(Files.readAllBytes(ledgerFile("a", 0)), Segments.HEADER_BYTES + end));
        Files.delete(ledgerFile("a", 1));

        record("a").handTo(successor(), Long.MAX_VALUE);

        assertThat(successor().credentialFile("inherited")).doesNotExist();
        assertThat(record("a").ledgerGap(false).orElseThrow()).contains("missing at position " + end);
    }

    @Test
    void damageIsStillNamedIfTheRestoreCopiedEverything() throws IOException {
        write("a", LEDGER, 120, TAG);
        flip(ledgerFile("a", 1), 100);

        record("a").handTo(successor(), Long.MAX_VALUE);

        assertThat(heirsArchive().damagedFiles()).hasSize(1);
        assertThat(heirsArchive().pendingFolders()).isEmpty();
    }

    @Test
    void aRestoreFailsIfAnArchiveStopsAnsweringBeforeItIsCopied() throws IOException {
        write("a", LEDGER, 120, TAG);
        EarlierRecord record = record("a");
        ClusterFolder.deleteTree(files.resolve("a/ledger"));
        Files.createFile(files.resolve("a/ledger"));

        assertThatThrownBy(() -> record.handTo(successor(), Long.MAX_VALUE)).hasMessageContaining("cannot be copied");
    }

    @Test
    void theOtherSitesLogCountsOnlyIfItsChainLeadsToTheBackup() {
        write("a", LEDGER, 120, TAG);
        write("a", SHARD, 50, TAG);
        new FolderDisk(files).create("a/owner/site-1-0000000b").close();

        Disk archive = record("a").handTo(successor(), Long.MAX_VALUE);

        assertThat(readable(archive, LEDGER)).isEqualTo(start);
        assertThat(archive.list(SHARD)).isEmpty();
    }

    @Test
    void anAbandonedLogWithNoMarkGivesWayToOneThatLeadsToTheBackup() {
        write("west", SHARD, 120, TAG);
        Log.create(
                new Folder(
                        new FolderDisk(files.resolve("east")),
                        SHARD,
                        successor().file().id(),
                        TAG),
                1,
                new Encoder().u8(1));

        assertThat(readable(record("east", "west").handTo(successor(), Long.MAX_VALUE), SHARD))
                .isEqualTo(start);
    }

    @Test
    void copyingAShardsCheckpointsDoesNotPassForCopyingItsLog() {
        write("a", SHARD, 120, TAG);
        String checkpoints = writeCheckpoints("a");
        record("a").handTo(successor(), 0);

        assertThat(heirsArchive().copyRest(checkpoints, "twin")).isTrue();

        assertThat(heirsArchive().pendingFolders()).containsExactly(SHARD);
    }

    @Test
    void theTransferLanesCheckpointsAreInherited() {
        write("a", SHARD, 120, TAG);
        String checkpoint = Checkpoints.FOLDER + "/transfers/" + "0".repeat(19) + "1.snapshot";
        new FolderDisk(files).create("a/" + checkpoint).close();

        assertThat(record("a").handTo(successor(), Long.MAX_VALUE).exists(checkpoint))
                .isTrue();
    }

    @Test
    void aLedgerThatBeginsAfterAGapIsNamedAndOnlyOneThatIsNowhereIsRefused() throws IOException {
        write("a", LEDGER, 120, TAG);
        Files.delete(ledgerFile("a", 0));

        record("a").requireLedger();

        assertThat(record("a").ledgerGap(false).orElseThrow()).contains("missing at position 0, up to 4");
        assertThatThrownBy(record("b")::requireLedger).hasMessageContaining("name the archive of a settlement host");
    }

    private EarlierRecord record(String... names) {
        Map<String, Disk> archives = new LinkedHashMap<>();
        Stream.of(names).map(files::resolve).forEach(path -> archives.put(path.toString(), FolderDisk.readOnly(path)));
        ClusterFolder saved = successor();
        saved.setHistory(HISTORY);
        List<Manifest.Part> parts = Stream.of(SHARD, ServiceNames.SETTLEMENT)
                .map(service -> new Manifest.Part(service, true, start, start))
                .toList();
        return new EarlierRecord(
                new Manifest(Stamp.at(100), Stamp.at(100), parts, true, List.of(), inventories),
                saved.file(),
                archives);
    }

    private ClusterFolder successor() {
        ClusterFolder successor = ClusterFolder.open(files.resolve("heir"));
        successor.setHistory(HISTORY + 1);
        return successor;
    }

    private RestoredArchiveDisk heirsArchive() {
        return (RestoredArchiveDisk) new ArchivePlace(successor()).open();
    }

    private void write(String archive, String log, int entries, int tag) {
        Folder folder = new Folder(
                new FolderDisk(files.resolve(archive)), log, successor().file().id(), tag);
        try (LogFiles written =
                new LogFiles(folder, Cursor.START, Tuning.DEFAULT.with(Setting.SEGMENT_BYTES, 4096), false)) {
            for (int entry = 1; entry <= entries; entry++) {
                written.log.append(firstStamp + entry, new Decoder().wrap(new byte[90], 0, 90));
                start = entry == 100 ? written.end() : start;
            }
        }
    }

    private Cursor readable(Disk archive, String log) {
        return new Segments(new Folder(archive, log, successor().file().id()))
                .scan(Cursor.START, Long.MAX_VALUE, new Block(4096));
    }

    private String writeCheckpoints(String archive) {
        Folder checkpoints = new Folder(new FolderDisk(files.resolve(archive)), Checkpoints.FOLDER + "/" + SHARD, 0);
        for (int micros = 1; micros <= 2; micros++) {
            checkpoints.disk().create(checkpoints.numbered(micros, ".snapshot")).close();
        }
        return checkpoints.path();
    }

    private Path ledgerFile(String archive, int index) {
        return file(archive, LEDGER, index);
    }

    private Path file(String archive, String log, int index) {
        Path folder = files.resolve(archive).resolve(log);
        return folder.resolve(FolderDisk.readOnly(folder).list("").get(index));
    }

    private static void flip(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
