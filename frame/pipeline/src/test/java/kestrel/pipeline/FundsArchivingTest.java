package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members with a funds log of 21 bytes an entry, in segments of 512, and an archive each or one between them. */
class FundsArchivingTest {
    private static final List<String> NAMES = List.of("a", "b");
    private static final Tuning BACKUPS_ONLY = Rig.TINY.with(Setting.ARCHIVE_FUNDS_DAYS, 0);

    private final Rig rig = new Rig(1);
    private final SimDisk ofA = rig.world.host("a").disk("archive");
    private SimDisk ofB = rig.world.host("b").disk("archive");
    private List<StampLog> members = List.of();
    private List<Long> backups = List.of();
    private long lastStamp;
    private int today;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoBackupItIsArchivedFromItsFirstEntryToItsLast(boolean shared) {
        start(shared);
        record(200);
        trim();
        record(3);

        assertThat(a().status().start()).isPositive();
        assertThat(readable(ofA, Cursor.START)).isEqualTo(a().visible());
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(verify()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsOverThirtyDaysOldExpiresAndIsNotMissed(boolean shared) {
        start(shared);
        recordOnDay(1);
        long endOfFirst = a().visible();
        recordOnDay(10);
        recordOnDay(30);
        assertThat(first(ofA)).isZero();

        recordOnDay(32);
        assertThat(first(ofA)).isBetween(endOfFirst - 512, endOfFirst + 512);
        assertThat(files(ofA).starts().higher(first(ofA))).isGreaterThan(endOfFirst);
        long kept = first(ofA);
        start(shared);
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(verify()).isEmpty();
        assertThat(first(ofA)).isEqualTo(kept);
        assertThat(vital(Vital.ARCHIVE_DAMAGED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 200})
    void storageThatIsMountedBeforeASegmentIsSealedTakesTheFoldersPlace(int entriesAfter) {
        start(true);
        record(3);
        ofA.wipe();
        ofA.setMounted(true);

        record(entriesAfter);
        assertThat(verify()).isEmpty();
        assertThat(readable(ofA, Cursor.START)).isEqualTo(a().visible());
        assertThat(vital(Vital.ARCHIVE_DAMAGED) + vital(Vital.ARCHIVE_FAILING)).isZero();
    }

    @Test
    void whatFollowsTheLastTwoBackupsOutlivesItsDays() {
        start(false);
        recordOnDay(1);
        backUp();
        recordOnDay(2);
        backUp();
        recordOnDay(50);

        assertThat(first(ofA)).isPositive().isLessThanOrEqualTo(backups.getFirst());
    }

    @Test
    void itIsNeverDroppedEarlyForSpaceUnlessASizeIsSet() {
        start(false);
        record(200);
        trim();
        long archived = readable(ofA, Cursor.START);
        ofA.leaveFree(0);
        record(200);
        trim();

        assertThat(readable(ofA, Cursor.START)).isEqualTo(archived);
        assertThat(a().status().start()).isLessThanOrEqualTo(archived);
        assertThat(vital(Vital.ARCHIVE_FAILING)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withASizeItStaysNearThat(boolean shared) {
        rig.tune(Rig.TINY.with(Setting.ARCHIVE_FUNDS_BYTES, 2048));
        start(shared);
        for (int round = 0; round < 5; round++) {
            record(200);
            trim();
            assertThat(a().visible() - first(ofA)).isBetween(2048L, 2048L + 3 * 533);
        }
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void withASizeItGivesUpItsOlderHalfToAFullDevice() {
        rig.tune(Rig.TINY.with(Setting.ARCHIVE_FUNDS_BYTES, 1 << 20).with(Setting.DISK_RESERVE_BYTES, 1000));
        start(false);
        record(400);
        trim();
        ofA.leaveFree(3999);
        record(3);

        assertThat(first(ofA)).isBetween(a().visible() / 2 - 600, a().visible() / 2);
        assertThat(verify()).isEmpty();
        assertThat(vital(Vital.ARCHIVE_FAILING)).isZero();
    }

    @Test
    void anUpgradedVenueBeginsItsRecordWithWhatItsLogsStillHave() {
        members = NAMES.stream().map(name -> rig.stampLog(name, StampLog.FUNDS)).toList();
        record(200);
        trim();
        long start = a().status().start();

        start(false);
        record(200);
        trim();
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(first(ofA)).isPositive().isEqualTo(start);
        assertThat(verify()).isEmpty();
    }

    @Test
    void aHoleFromBeforeTheRecordBeganIsNoLoss() {
        start(true);
        record(200);
        rig.tune(BACKUPS_ONLY);
        start(true);
        record(200);
        trim();

        rig.tune(Rig.TINY);
        start(true);
        record(200);
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(readable(ofA, Cursor.START)).isBetween(1L, a().status().start() - 1);
        assertThat(verify()).isEmpty();
    }

    @Test
    void aMemberThatBeginsToKeepATrimmedLogForGoodIsWholeBeforeTheOtherDoes() {
        rig.tune(BACKUPS_ONLY);
        start(false);
        record(200);
        trim();
        rig.world.host("a").kill();
        rig.tune(Rig.TINY.with(Setting.ARCHIVE_FUNDS_LOG, 1));

        StampLog archiving = rig.member("a", ofA);

        rig.await(() -> archiving.status().integrity() == ReplicaIntegrity.ARCHIVE_LOSS);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void aNewHostIsNotWholeUntilItHasTheRecordFromBeforeItsTime(int day) {
        start(false);
        recordOnDay(1);
        recordOnDay(day);
        recordOnDay(day + 1);
        rig.world.host("a").kill();
        ofA.wipe();
        SimDisk data = rig.world.host("a").disk();
        data.files("marks/archive").forEach(data::delete);

        members = List.of(rig.member("a", ofA), members.getLast());
        rig.await(() -> a().status().whole());
        assertThat(first(ofA)).isEqualTo(first(ofB));
        assertThat(readable(ofA, Objects.requireNonNull(files(ofB).startCursor(first(ofB)))))
                .isGreaterThanOrEqualTo(a().status().start());
    }

    @Test
    void anotherMemberIsGivenAWholeFileAtOnceHoweverSmallTheCache() {
        start(false);
        record(200);
        trim();
        Encoder question = new Encoder().text(StampLog.FUNDS).varint(Long.MAX_VALUE);
        Cursor.START.write(question);
        Block given = new Block(0);
        rig.world
                .host("a")
                .post(() -> a().link("b").call(MessageType.READ_ARCHIVED, question, answer -> {
                    assertThat(Objects.requireNonNull(answer).u8()).isEqualTo(ReplicaFileServer.BLOCK);
                    given.read(answer);
                }));

        rig.await(() -> !given.isEmpty());
        assertThat(given.end()).isEqualTo(files(ofB).fileEnd(0));
    }

    /** A start's first pass judges the record by the sizes of its files. */
    @Test
    void afterAStartAMemberWithItsOwnArchiveIsVerifiedOnlyOnceItHasReadAllOfIt() {
        start(false);
        record(200);
        trim();
        ofA.flipBit(ofA.files(StampLog.FUNDS).get(1), Segments.HEADER_BYTES + 100, 0);
        rig.tune(Rig.TINY.with(Setting.SCRUB_INTERVAL_MS, 600_000));

        start(false);
        awaitAll(ReplicaIntegrity.VERIFIED);

        assertThat(readable(ofA, Cursor.START)).isEqualTo(a().visible());
    }

    /** The first segment is too short to be noted, so the note of the earlier run is still there when the next one's turn comes. */
    @Test
    void afterAStartNothingIsTrimmedOnTheWordOfAnEarlierRun() {
        rig.tune(Rig.TINY.with(Setting.SCRUB_INTERVAL_MS, 600_000));
        start(true);
        record(30);
        members.forEach(member -> member.pad(new Encoder().raw(new byte[1 << 20], 0, 1 << 20)));
        record(1);
        members.forEach(member -> member.pad(new Encoder()));
        record(60);
        NAMES.forEach(name -> rig.world.host(name).kill());
        ofA.flipBit(ofA.files(StampLog.FUNDS).get(1), 1 << 19, 0);

        start(true);
        trim();

        assertThat(log().start()).isGreaterThan(1 << 20);
        assertThat(readable(ofA, Cursor.START)).isEqualTo(a().visible());
    }

    @Test
    void damageInTheRecordIsFoundByAnAuditAndRepairedFromTheOther() {
        start(false);
        record(200);
        trim();
        ofA.flipBit(ofA.files(StampLog.FUNDS).get(1), Segments.HEADER_BYTES + 100, 0);
        ofA.delete(ofA.files(StampLog.FUNDS).get(3));

        assertThat(verify()).contains("cannot be read");
        rig.await(() -> readable(ofA, Cursor.START) == a().visible());
        assertThat(ofA.files(StampLog.FUNDS)).isEqualTo(ofB.files(StampLog.FUNDS));
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "2, 1000", "32, 1"})
    void theLossOfTheOldestFilesIsNoExpiryUntilTheirDaysAreOver(int day, int lostFiles) {
        start(true);
        recordOnDay(1);
        recordOnDay(day);
        long first = first(ofA);
        files(ofA).starts().stream().limit(lostFiles).map(files(ofA)::path).forEach(ofA::delete);

        assertThat(verify()).isEqualTo(Damage.gapAt(first));
        start(true);
        awaitAll(ReplicaIntegrity.ARCHIVE_LOSS);
        assertThat(vital(Vital.ARCHIVE_DAMAGED)).isPositive();

        recordOnDay(day + 31);
        assertThat(verify()).isEmpty();
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 1", "false, 0", "false, 1"})
    void aLossIsStillKnownOnceEveryCopyHasBeenReplaced(boolean shared, int file) {
        start(shared);
        recordOnDay(1);
        recordOnDay(2);
        long lost = List.copyOf(files(ofA).starts()).get(file);
        List.of(ofA, ofB).forEach(archive -> archive.delete(files(archive).path(lost)));

        for (String name : NAMES) {
            NAMES.forEach(any -> rig.world.host(any).kill());
            SimDisk data = rig.world.host(name).disk();
            data.files("marks/archive").forEach(data::delete);
            data.files(Store.marksPath(StampLog.FUNDS)).stream()
                    .filter(mark -> !mark.endsWith(".start"))
                    .forEach(data::delete);
            if (!shared) {
                rig.world.host(name).disk("archive").wipe();
            }
            start(shared);
            rig.await(() -> members.stream().allMatch(member -> member.status().whole()));
        }

        assertThat(verify()).isEqualTo(Damage.gapAt(lost));
        awaitAll(ReplicaIntegrity.ARCHIVE_LOSS);
        recordOnDay(33);
        assertThat(verify()).isEmpty();
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void anArchiveWithNoLandmarksPassesAndIsWatchedFromThenOn() {
        start(true);
        recordOnDay(1);
        long lastOfFirstDay = files(ofA).starts().last();
        recordOnDay(2);
        for (String name : NAMES) {
            rig.world.host(name).kill();
            SimDisk data = rig.world.host(name).disk();
            data.files(Store.marksPath(StampLog.FUNDS)).stream()
                    .filter(file -> file.endsWith(ArchiveVisits.MARK) || file.endsWith(".recording"))
                    .forEach(data::delete);
        }
        files(ofA).starts().headSet(lastOfFirstDay).stream()
                .map(files(ofA)::path)
                .forEach(ofA::delete);
        start(true);
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(verify()).isEmpty();

        long first = first(ofA);
        ofA.rename(files(ofA).path(first), StampLog.FUNDS + "/elsewhere");
        assertThat(verify()).isEqualTo(Damage.gapAt(first));
        rig.await(() -> a().status().integrity() == ReplicaIntegrity.ARCHIVE_LOSS);
        ofA.rename(StampLog.FUNDS + "/elsewhere", files(ofA).path(first));
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void whatHasExpiredIsNotMissedOnceTheDaysAreRaised() {
        start(true);
        recordOnDay(1);
        recordOnDay(32);
        rig.tune(Rig.TINY.with(Setting.ARCHIVE_FUNDS_DAYS, 90));

        start(true);
        awaitAll(ReplicaIntegrity.VERIFIED);
        assertThat(first(ofA)).isPositive();
        assertThat(verify()).isEmpty();
    }

    @Test
    void withNoDaysOnlyWhatFollowsTheLastTwoBackupsIsKept() {
        rig.tune(BACKUPS_ONLY);
        start(true);
        record(200);
        trim();
        assertThat(a().status().start()).isPositive();
        assertThat(ofA.files(StampLog.FUNDS)).isEmpty();

        for (int round = 0; round < 3; round++) {
            backUp();
            record(200);
            trim();
        }
        assertThat(first(ofA)).isBetween(backups.getFirst() - 512, backups.getFirst());
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatFollowsTheArchivesOwnBackupOutlivesLaterOnesElsewhereAndAFullDevice(boolean isKnown) {
        rig.tune(Rig.TINY.with(Setting.ARCHIVE_FUNDS_BYTES, 1024).with(Setting.DISK_RESERVE_BYTES, 1000));
        start(true);
        ofA.create(Archive.BACKUPS + "/one/manifest").close();
        for (int round = 0; round < 3; round++) {
            long end = a().visible();
            members.forEach(member -> member.scope =
                    isKnown ? new ArchiveScope(0, List.of(0L, end), 0) : new ArchiveScope(0, List.of(end)));
            record(200);
            trim();
        }
        ofA.leaveFree(3999);
        record(3);

        assertThat(first(ofA)).isZero();
    }

    @Test
    void nothingIsTrimmedUntilTheMemberKnowsWhatItsArchiveNeeds() {
        rig.tune(BACKUPS_ONLY);
        ofA.leaveFree(0);
        start(false);
        a().scope = null;
        record(200);
        trim();
        assertThat(a().status().start()).isZero();

        a().scope = new ArchiveScope(0, List.of(1000L));
        trim();
        assertThat(a().status().start()).isBetween(1L, 1000L);
    }

    /** As on a new disk, whose log has a hole before its snapshot. */
    @Test
    void aLogThatCannotBeReadIsNoFailureOfTheArchiveWhileItIsBeingFilledIn() {
        members = List.of(rig.stampLog("a", StampLog.FUNDS));
        record(200);
        rig.world.host("a").kill();
        rig.world.host("a").disk().flipBit(Store.logPath(StampLog.FUNDS) + "/" + "0".repeat(20) + ".segment", 100, 0);

        members = List.of(rig.member("a", ofA));
        rig.runMillis(3000);
        assertThat(a().store().hasVerifiedLog()).isFalse();
        assertThat(vital(Vital.ARCHIVE_FAILING)).isZero();
    }

    @Test
    void aLogThatWasWholeAndCannotBeReadIsAFailure() {
        members = List.of(rig.member("a", ofA));
        a().scope = null;
        record(10);
        damageLog();
        a().scope = ArchiveScope.ALL;

        rig.await(() -> vital(Vital.ARCHIVE_FAILING) > 0);
    }

    @Test
    void anAuditIsAnsweredByANewTryAndNotByTheLast() {
        ofA.leaveFree(0);
        start(false);
        record(10);
        assertThat(verify()).isEqualTo("it cannot be written to");

        ofA.leaveFree(Long.MAX_VALUE);
        assertThat(verify()).isEmpty();
    }

    @Test
    void anArchiveThatHangsIsFailing() {
        ofA.syncTakesUpTo(Duration.ofHours(1));
        start(false);
        record(10);
        rig.runMillis(40_000);

        assertThat(vital(Vital.ARCHIVE_FAILING)).isPositive();
        assertThat(a().status().integrity()).isEqualTo(ReplicaIntegrity.ARCHIVE_HOLE);
    }

    @Test
    void aMemberThatKnowsOfAGapWhichNoneCanFillHasNotFinished() {
        start(true);
        backUp();
        record(200);
        trim();
        assertThat(isUnfinished()).isFalse();

        ofA.flipBit(ofA.files(StampLog.FUNDS).getFirst(), Segments.HEADER_BYTES + 5, 0);
        assertThat(verify()).isEqualTo(Damage.gapAt(0));
        rig.runMillis(5000);
        assertThat(vital(Vital.ARCHIVE_DAMAGED)).isPositive();
        assertThat(isUnfinished()).isTrue();
    }

    @Test
    void anArchiveThatHasLostWhatFollowsTheBackupSaysSoUntilTheNext() {
        rig.tune(BACKUPS_ONLY);
        start(true);
        backUp();
        record(200);
        trim();
        ofA.delete(ofA.files(StampLog.FUNDS).getFirst());

        start(true);
        awaitAll(ReplicaIntegrity.ARCHIVE_LOSS);
        assertThat(verify()).isEqualTo(Damage.gapAt(0));
        backUp();
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aStopRepairsOrTellsOfAGapThatTheRoutineCheckHasNotReached(boolean fileIsGone, boolean logHasIt) {
        start(false);
        backUp();
        record(1);
        String file = ofA.files(StampLog.FUNDS).getFirst();
        if (fileIsGone) {
            ofA.delete(file);
        } else {
            ofA.flipBit(file, Segments.HEADER_BYTES + 5, 0);
        }
        if (!logHasIt) {
            damageLog();
        }

        List<Long> readable = new ArrayList<>();
        assertThat(isUnfinished(() -> readable.add(readable(ofA, Cursor.START))))
                .isEqualTo(!logHasIt);
        assertThat(readable.getFirst() > 0).isEqualTo(logHasIt);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStopLeavesToDownWhatItHadNoTimeToReadBack(boolean isDamaged) {
        start(false);
        backUp();
        record(200);
        long last = files(ofA).starts().last();
        if (isDamaged) {
            ofA.flipBit(files(ofA).path(last), Segments.HEADER_BYTES + 5, 0);
        }
        Folder data = a().host.folder("");

        rig.world
                .host("a")
                .post(() -> Objects.requireNonNull(a().store().archiver).finish(log(), a().visible(), 0));
        rig.await(() -> UnreadStretch.in(data).isPresent());
        assertThat(UnreadStretch.in(data).orElseThrow().firstGap(new Folder(ofA, "", 1), () -> {}))
                .isEqualTo(isDamaged ? OptionalLong.of(last) : OptionalLong.empty());

        assertThat(isUnfinished()).isFalse();
        assertThat(UnreadStretch.in(data)).isEmpty();
    }

    @Test
    void aMemberThatHasMissedBackupsFindsNoGapWhereTheOthersHaveDroppedFiles() {
        start(false);
        backUp();
        record(1);
        String first = ofA.files(StampLog.FUNDS).getFirst();
        ofA.rename(first, first.replace("0000.segment", "1000.segment"));
        damageLog();

        assertThat(isUnfinished()).isFalse();
    }

    private void start(boolean shared) {
        NAMES.forEach(name -> rig.world.host(name).kill());
        ofB = shared ? ofA : ofB;
        members = List.of(rig.member("a", ofA), rig.member("b", ofB));
        members.forEach(member -> member.scope = new ArchiveScope(0, backups));
        rig.runMillis(6000);
    }

    private StampLog a() {
        return members.getFirst();
    }

    private Log log() {
        return Objects.requireNonNull(a().store().log());
    }

    private void damageLog() {
        rig.world.host("a").disk().flipBit(log().segments().path(0), Segments.HEADER_BYTES + 5, 0);
    }

    private void backUp() {
        backups = backups.isEmpty() ? List.of(a().visible()) : List.of(backups.getLast(), a().visible());
        members.forEach(member -> member.scope = new ArchiveScope(0, backups));
    }

    private void record(int entries) {
        lastStamp = Math.max(lastStamp, Stamp.at(rig.world.trueWallMicros() + TimeUnit.DAYS.toMicros(today)));
        members.forEach(member -> member.record(rangeClosed(lastStamp + 1, lastStamp + entries)));
        lastStamp += entries;
        rig.runMillis(3000);
    }

    private void recordOnDay(int day) {
        NAMES.forEach(name -> rig.world.host(name).jumpWallClock(Duration.ofDays(day - today)));
        today = day;
        record(200);
        trim();
    }

    private void trim() {
        rig.world.host("tool").kill();
        Upstream stream = rig.tool(() -> {}).open(StreamSpec.prompt(StampLog.FUNDS), NAMES, Cursor.START);
        rig.runMillis(500);
        stream.pin(StampLog.CONSUMER, a().visible());
        rig.runMillis(5000);
    }

    private void awaitAll(ReplicaIntegrity wanted) {
        rig.await(() -> members.stream().allMatch(member -> member.status().integrity() == wanted));
    }

    private long vital(Vital vital) {
        Vitals vitals = new Vitals();
        Objects.requireNonNull(a().store().archiver).report(log(), vitals);
        return vitals.sum(vital);
    }

    private String verify() {
        List<String> answers = new ArrayList<>();
        rig.world.host("a").post(() -> a().store().verifyArchive(answers::add));
        rig.await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private boolean isUnfinished() {
        return isUnfinished(() -> {});
    }

    private boolean isUnfinished(Runnable atTheStop) {
        List<Boolean> owes = new ArrayList<>();
        rig.world.host("a").post(() -> {
            a().store().finishArchiving();
            owes.add(a().store().owesArchive());
            atTheStop.run();
        });
        rig.await(() -> !owes.isEmpty());
        return owes.getFirst();
    }

    private static Segments files(SimDisk archive) {
        return new Segments(new Folder(archive, StampLog.FUNDS, 1));
    }

    private static long first(SimDisk archive) {
        return files(archive).starts().first();
    }

    private static long readable(SimDisk archive, Cursor from) {
        return files(archive).scan(from, Long.MAX_VALUE, new Block(512)).position();
    }
}
