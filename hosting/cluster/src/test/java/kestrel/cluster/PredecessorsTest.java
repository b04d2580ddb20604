package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.log.EndNotices;
import kestrel.pipeline.mesh.Whereabouts;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Asset;
import kestrel.protocol.Enrolment;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.watch.ArchiveMark.Finding;
import kestrel.replication.watch.Fence;
import kestrel.replication.watch.OldArchives.Debt;
import kestrel.replication.watch.OldArchives.Outcome;
import kestrel.replication.watch.OldArchives.Posting;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that are backed up and restored with no data. */
class PredecessorsTest {
    private static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "A", 0), new Asset(1, "B", 0)),
            List.of(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)));
    private static final Venue ALONE =
            new Venue(9, LISTING, List.of(), new Placement(List.of(List.of("b"), List.of("b"), List.of("c"))));

    private final Path files;
    private final ClusterFolder first;
    private final Path witness;
    private final Venue attached;
    private long histories;

    PredecessorsTest(@TempDir Path files) throws IOException {
        this.files = files;
        first = ClusterFolder.create(files.resolve("first"), new ClusterPlan(Layout.SMALL), LISTING);
        run(first, Role.FUNDS);
        witness = Files.createDirectories(files.resolve("witness/sites-0000000000000007"));
        Files.createFile(witness.resolve("witness.txt"));
        attached = ALONE.withSites(Sites.FIRST
                .paired(7, files.resolve("witness").toString(), 10_000)
                .attachedAt(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueThatNeverOpenedHandsOnItsOldCluster(boolean inArchive) throws IOException {
        ClusterFolder second = restoreUnopened(restore(first, ALONE, false), inArchive);

        assertThat(post(second).failure()).isEmpty();
        assertThat(first.archiveDir().resolve(EndNotices.FOLDER)).isNotEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVenueThatNeverOpenedHandsOnItsOldWitness(boolean inArchive) throws IOException {
        settle("promoted");

        ClusterFolder second = restoreUnopened(restore(first, attached, false), inArchive);

        assertThat(post(second).failure()).contains("has moved to its standby site");
        assertThat(post(restoreUnopened(second, inArchive)).failure()).contains("has moved to its standby site");
    }

    @Test
    void anOldArchiveThatIsAwayAtTheSecondRestoreIsStillOwedItsNotice() throws IOException {
        ClusterFolder unopened = restore(first, ALONE, false);
        Path away = Files.move(first.archiveDir(), files.resolve("away"));
        ClusterFolder second = restoreUnopened(unopened, false);
        assertThat(post(second).failure()).contains("the old archive is not in");

        Files.move(away, first.archiveDir());

        assertThat(post(second).failure()).isEmpty();
    }

    @Test
    void aBackupThatDoesNotNameWhatItsVenueOwedNeedsTheOperatorsWord() throws IOException {
        ClusterFolder unopened = restore(first, ALONE, false);
        ClusterFolder.deleteTree(unopened.path().resolve("credentials/predecessors"));

        ClusterFolder second = restoreUnopened(unopened, true);

        assertThat(post(second).failure()).contains("does not name the cluster before it");
        assertThat(post(restoreUnopened(second, true)).failure()).contains("does not name the cluster before it");
    }

    @Test
    void anOldClusterWithNoKnownArchiveNeedsTheOperatorsWord() throws IOException {
        ClusterFolder.deleteTree(first.archiveDir());

        ClusterFolder restored = restore(first, ALONE, false);

        assertThat(post(restored).failure()).contains("no archive of it is known");
        assertThat(post(restoreUnopened(restored, false)).failure()).isNotEmpty();
    }

    @Test
    void anAncestorsArchiveDoesNotPassForTheOldClusters() throws IOException {
        ClusterFolder opened = restore(first, ALONE, false);
        ClusterFolder.deleteTree(opened.archiveDir());

        assertThat(post(restore(opened, ALONE, false)).failure()).contains("no archive of it is known");
    }

    @Test
    void theLeaseOfAnOldSiteIsWaitedOut() throws IOException {
        assertThat(post(restore(first, attached, false)).stopsWithinNanos())
                .isGreaterThan(Fence.STOPS_WITHIN_NANOS + attached.sites().leaseNanos());
    }

    @Test
    void theWitnessAloneDoesNotEndASiteThatDetachedItsStandby() throws IOException {
        settle("detached");

        assertThat(post(restore(first, attached, false)).failure()).contains("needs no lease");
    }

    @Test
    void ofTwoVenuesFromOneBackupTheLaterEndsTheEarlier() throws IOException {
        ClusterFolder earlier = open(restore(first, ALONE, false));

        ClusterFolder later = open(restore(first, ALONE, false));

        assertThat(noticeFor(earlier)).hasValue(later.file().history());
    }

    @Test
    void aVenueThatOpenedOnTheOperatorsWordIsEndedToo() throws IOException {
        ClusterFolder vouched = restore(first, ALONE, false);
        run(vouched, Role.FUNDS);
        new Predecessors(vouched).sign();
        assertThat(noticeFor(first)).hasValue(vouched.file().history());

        ClusterFolder later = open(restore(first, ALONE, false));

        assertThat(noticeFor(vouched)).hasValue(later.file().history());
    }

    @Test
    void anEarlierVenueFromTheSameBackupThatIsOutOfReachNeedsTheOperatorsWord() throws IOException {
        ClusterFolder.deleteTree(open(restore(first, ALONE, false)).path());

        assertThat(post(restore(first, ALONE, false)).failure()).contains("also restored as history 1");
    }

    @Test
    void aVenueDoesNotOpenBesideOneThatWasRestoredAfterIt() throws IOException {
        ClusterFolder earlier = restore(first, ALONE, false);
        ClusterFolder later = open(restore(first, ALONE, false));

        assertThat(post(earlier).failure()).contains("also restored as history 2");
        assertThat(noticeFor(later)).isEmpty();
    }

    @Test
    void aRestoreOfTheFirstBackupEndsTheHeirsOfItsHeirs() throws IOException {
        ClusterFolder third = open(restore(open(restore(first, ALONE, false)), ALONE, true));

        ClusterFolder fourth = open(restore(first, ALONE, false));

        assertThat(noticeFor(third)).hasValue(fourth.file().history());
    }

    @Test
    void aCopyOfTheArchiveDoesNotPassForIt() throws Exception {
        Path copy = copyOf(first.archiveDir());
        Path remounted = Files.move(first.archiveDir(), files.resolve("remounted"));

        assertThat(post(restore(first, ALONE, false, copy)).failure()).contains("no archive of it is known");
        ClusterFolder restored = restore(first, ALONE, false, remounted);
        assertThat(post(restored).failure())
                .as("while its members could start without it")
                .contains("no archive of it is known");

        ClusterFolder.deleteTree(first.path());

        assertThat(post(restored).failure()).isEmpty();
    }

    @Test
    void theArchiveOfAHostWithNoFundsMemberDoesNotPass() throws IOException {
        ClusterFolder.deleteTree(first.archiveDir());
        run(first, Role.SETTLEMENT);

        assertThat(post(restore(first, ALONE, true)).failure()).contains("no archive of it is known");
    }

    @Test
    void aFolderThatWasLeftForABucketDoesNotPass() throws IOException {
        ClusterFolder restored = restore(first, ALONE, true);

        new ArchivePlace(first).use(new BucketSpec("http://127.0.0.1:1", "here", "bucket", "venue", "id", "key"));

        assertThat(post(restored).failure()).contains("no archive of it is known");
        try (Stream<Path> backups = Files.list(first.archiveDir().resolve("backups"))) {
            ClusterFolder backup = FolderEdits.saved(backups.findAny().orElseThrow());
            assertThatThrownBy(() -> ArchivePlace.toReplayAfter(backup, List.of()))
                    .hasMessageContaining("to a bucket");
            assertThat(ArchivePlace.toReplayAfter(backup, List.of(first.credentialFile("archive"))))
                    .containsKey(first.archiveDir().toString());
        }
    }

    @Test
    void aNamedArchiveOfAnEarlierHistoryDoesNotPass() throws IOException {
        ClusterFolder opened = restore(first, ALONE, false);
        ClusterFolder.deleteTree(opened.archiveDir());

        assertThat(post(restore(opened, ALONE, false, first.archiveDir())).failure())
                .contains("no archive of it is known");
    }

    @Test
    void theArchiveOfAStandbyThatStandsWhereTheOldClusterDidDoesNotPass() throws IOException {
        ClusterFolder.deleteTree(first.archiveDir());
        run(new ClusterFolder(first.path(), first.file().ofStandby(2, first.members())), Role.FUNDS);

        assertThat(post(restore(first, ALONE, false)).failure()).contains("no archive of it is known");
    }

    /** A detach by force may never have reached the witness, and the live site then needs no lease. */
    @Test
    void aStandbysBackupNeedsTheLiveSitesArchive() throws IOException {
        ClusterFolder standby = standby("standby");
        ClusterFolder restored = open(restore(standby, attached, true));
        assertThat(noticeFor(first)).hasValue(restored.file().history());

        ClusterFolder.deleteTree(first.archiveDir());

        assertThat(post(restore(standby, attached, true)).failure()).contains("no archive of it is known");
    }

    /** Another venue could be restored from another host's, and neither would learn of the other. */
    @Test
    void theArchivesOfSomeMembersDoNotPass() throws IOException {
        ClusterFolder.deleteTree(first.archiveDir());
        run(first, "funds-0");
        ClusterFolder restored = restore(first, ALONE, true);
        assertThat(post(restored).failure()).contains("no archive of it is known");

        run(first, "funds-2");
        assertThat(post(restored).failure()).contains("other than funds-0 and funds-2");

        run(first, "funds-1");

        assertThat(post(restored).failure()).isEmpty();
    }

    @Test
    @Timeout(120)
    void aProcessThatStartsOnABucketMarksItsHostsFolderAsLeft() throws Exception {
        Files.writeString(
                first.credentialFile("archive"),
                ArchivePlace.toml(new BucketSpec("http://127.0.0.1:1", "here", "bucket", "venue", "id", "key")));

        var _ = new ArchivePlace(first).openFor(first.member("settlement-1"));

        while (!WatchedArchive.wasLeft(FolderDisk.readOnly(first.archiveDir()))) {
            Thread.sleep(10);
        }
        assertThat(WatchedArchive.doubt(
                        List.of(WatchedArchive.in(first.archiveDir())),
                        first.file().id(),
                        Watcher.FIRST))
                .isPresent();
    }

    @Test
    void theArchivesOfReplacedMembersDoNotPass() throws IOException {
        ClusterFolder restored = restore(first, ALONE, true);
        var _ = keep(first, "funds-2", moved("funds-0"), Sites.FIRST);
        assertThat(post(restored).failure()).isEmpty();

        var _ = keep(first, "funds-2", moved("funds-0", "funds-1"), Sites.FIRST);

        assertThat(post(restored).failure()).contains("other than funds-2");
    }

    @Test
    void aDiscardedStandbysArchiveDoesNotPassForThePromotedOnes() throws IOException {
        Venue promoted = ALONE.withSites(Sites.promoted(1, 77, List.of()));
        ClusterFolder discarded = standby("discarded");
        ClusterFolder live = standby("live");
        var _ = keep(live, "funds-0", Whereabouts.NONE, promoted.sites());
        Path away = Files.move(live.archiveDir(), files.resolve("away"));

        assertThat(post(restore(live, promoted, false, discarded.archiveDir())).failure())
                .contains("no archive of it is known");

        Files.move(away, live.archiveDir());
        assertThat(post(restore(live, promoted, false)).failure()).isEmpty();
    }

    @Test
    void aMemberThatStartsOnACopyTakesBackItsMarkInTheOriginal() throws Exception {
        Path original = onStorage();
        ClusterFolder restored = restore(first, ALONE, false, original);
        useStorage(copyOf(original));
        new EndNotices(new FolderDisk(original)).post(restored.file().history());

        assertThat(keep(first, "funds-0").successor()).hasValue(restored.file().history());
        assertThat(WatchedArchive.in(original).marks(first.file().id(), Watcher.FIRST))
                .extracting(WatchMark::member)
                .containsOnly("funds-1", "funds-2");
    }

    @Test
    void aMemberOnACopyWhoseOriginalIsOutOfReachWaitsForTheOperator() throws Exception {
        Path original = onStorage();
        useStorage(copyOf(original));
        Files.move(original, files.resolve("unmounted"));

        assertThat(keep(first, "funds-0").obstacle()).contains(original.toString(), "delete watched/");

        ClusterFolder.deleteTree(first.archiveDir().resolve(WatchedArchive.FOLDER));
        assertThat(keep(first, "funds-0")).isEqualTo(Finding.NOTHING);
    }

    @Test
    void anArchiveThatIsPutBackInItsOwnPlaceStopsNoMemberAndTheOriginalDoesNotPass() throws Exception {
        Path copy = copyOf(first.archiveDir());
        Path original = Files.move(first.archiveDir(), files.resolve("original"));
        ClusterFolder restored = restore(first, ALONE, false, original);
        Files.move(copy, first.archiveDir());

        run(first, Role.FUNDS);

        assertThat(post(restored).failure()).contains("no archive of it is known");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenVenueSignsAnOldArchiveThatComesBack(boolean awayAtTheRestore) throws IOException {
        ClusterFolder early = restore(first, ALONE, false);
        Path away = Files.move(first.archiveDir(), files.resolve("away"));
        ClusterFolder vouched = awayAtTheRestore ? restore(first, ALONE, false) : early;
        run(vouched, Role.FUNDS);
        assertThat(pay(vouched)).containsOnly(Outcome.OWED);
        Files.move(away, first.archiveDir());

        assertThat(pay(vouched)).contains(Outcome.PAID);

        assertThat(noticeFor(first)).hasValue(vouched.file().history());
        ClusterFolder later = open(restore(first, ALONE, false));
        assertThat(noticeFor(vouched)).hasValue(later.file().history());
    }

    @Test
    void anOpenVenueGoesOnWatchingAnOldArchiveThatALaterHeirSignedFirst() throws IOException {
        ClusterFolder vouched = restore(first, ALONE, false);
        ClusterFolder later = restore(first, ALONE, false);
        Succession opening = new Succession(later, RestoredUpTo.START, List.of(WatchedArchive.in(first.archiveDir())));
        assertThat(opening.sign()).isEmpty();
        assertThat(pay(vouched)).containsOnly(Outcome.OWED);

        opening.postNotices();

        assertThat(pay(vouched))
                .contains(new Outcome(false, OptionalLong.of(later.file().history())));
    }

    @Test
    void anotherVenueThatTakesTheOldArchivesPathGetsNoLateNotice() throws IOException {
        ClusterFolder vouched = restore(first, ALONE, false);
        ClusterFolder.deleteTree(first.path());
        ClusterFolder stranger = ClusterFolder.create(first.path(), new ClusterPlan(Layout.SMALL), LISTING);
        run(stranger, Role.FUNDS);

        assertThat(pay(vouched)).containsOnly(Outcome.OWED);
        new Predecessors(vouched).sign();

        assertThat(noticeFor(stranger)).isEmpty();
    }

    @Test
    void theHeirOfADrillNeedsTheOperatorsWordSinceTheRealVenueStillRuns() throws IOException {
        ClusterFolder drill = restore(first, ALONE, false);
        ClusterFolder.deleteTree(drill.path().resolve("credentials/predecessors"));
        DrillMark.set(drill);
        run(drill, Role.FUNDS);

        assertThat(post(restore(drill, ALONE, true)).failure()).contains("drill");
    }

    @Test
    void aMemberTakesBackItsMarkInStorageThatItGaveUpOnceThatComesBack() throws Exception {
        Path lost = onStorage();
        Path fresh = copyOf(lost);
        ClusterFolder.deleteTree(fresh.resolve(WatchedArchive.FOLDER));
        useStorage(fresh);
        Path away = Files.move(lost, files.resolve("away"));
        run(first, Role.FUNDS);
        new EndNotices(new FolderDisk(away)).post(5);

        Files.move(away, lost);

        assertThat(keep(first, "funds-0").successor()).hasValue(5);
        assertThat(WatchedArchive.in(lost).marks(first.file().id(), Watcher.FIRST))
                .extracting(WatchMark::member)
                .containsOnly("funds-1", "funds-2");
    }

    @Test
    void aVenueThatWasRestoredFromACopySignsTheOriginalThatComesBack() throws Exception {
        Path backup = Files.createDirectories(first.archiveDir().resolve("backups/only"));
        FolderEdits.saveWithoutKeys(first, first.members(), backup);
        Path copy = copyOf(first.archiveDir());
        Path away = Files.move(first.archiveDir(), files.resolve("away"));
        ClusterFolder vouched = restoreFrom(copy.resolve("backups/only"), ALONE);

        Files.move(away, first.archiveDir());

        assertThat(pay(vouched)).contains(Outcome.PAID);
        assertThat(noticeFor(first)).hasValue(vouched.file().history());
    }

    @Test
    void aFolderThatIsRenamedAndGivenToAnotherOwnerIsNoCopy() throws Exception {
        ClusterFolder renamed = ClusterFolder.open(Files.move(first.path(), files.resolve("renamed")));
        Thread.sleep(1_100);
        try (Stream<Path> tree = Files.walk(renamed.archiveDir())) {
            for (Path file : tree.toList()) {
                Files.setOwner(file, Files.getOwner(file));
            }
        }

        assertThat(keep(renamed, "funds-0")).isEqualTo(Finding.NOTHING);
    }

    @Test
    void theHeirOfADrillsPromotedStandbyNeedsTheOperatorsWordToo() throws IOException {
        Venue promoted = ALONE.withSites(Sites.promoted(1, 77, List.of()));
        ClusterFolder drill = restore(first, ALONE, false);
        DrillMark.set(drill);
        ClusterFolder standby = standbyOf(drill, "standby");
        var _ = keep(standby, "funds-0", Whereabouts.NONE, promoted.sites());

        assertThat(post(restore(standby, promoted, true)).failure()).contains("drill");
    }

    /** Such a release left no mark of a drill. Only its real restores have notes. */
    @Test
    void theHeirOfAnEarlierReleasesDrillNeedsTheOperatorsWordToo() throws IOException {
        ClusterFolder drill = restore(first, ALONE, false);
        Path notes = drill.path().resolve("credentials/predecessors");
        ClusterFolder.deleteTree(notes);
        run(drill, Role.FUNDS);
        ClusterFolder heir = restore(drill, ALONE, true);

        assertThat(post(heir).failure()).contains("drill");
        ClusterFolder standby = standbyOf(drill, "standby");
        assertThat(DrillMark.fileIn(standby)).exists();

        // The runbook's step for a real venue that release 0.5.0 restored.
        Files.writeString(Files.createDirectory(notes).resolve("own.folder"), "archive\n");
        run(drill, Role.FUNDS);
        assertThat(post(heir).failure()).isEmpty();

        Files.delete(standby.path().resolve("credentials/drill--1"));
        Files.delete(standby.path().resolve("archive/drill"));
        Venue promoted = ALONE.withSites(Sites.promoted(1, 77, List.of()));
        run(standby, Role.FUNDS);
        var _ = keep(standby, "funds-0", Whereabouts.NONE, promoted.sites());
        assertThat(post(restore(standby, promoted, true)).failure()).isEmpty();
    }

    @Test
    void aMemberWhoseHostHasNoNotesMarksTheArchiveOnceAnotherMemberHas() throws IOException {
        ClusterFolder real = restore(first, ALONE, false);
        run(real, "funds-0");
        ClusterFolder.deleteTree(real.path().resolve("credentials/predecessors"));
        run(real, "funds-1");
        run(real, "funds-2");

        assertThat(post(restore(real, ALONE, true)).failure()).isEmpty();
    }

    @Test
    void theStandbyOfADrillsRealHeirIsNoDrill() throws IOException {
        ClusterFolder drill = restore(first, ALONE, false);
        DrillMark.set(drill);
        ClusterFolder heir = restore(standbyOf(drill, "rehearsed"), ALONE, false);

        assertThat(DrillMark.fileIn(standbyOf(heir, "real"))).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpenVenueGoesOnTryingAnEarlierHeirThatItsNoticeMissed(boolean awayAtTheOpening) throws IOException {
        ClusterFolder earlier = open(restore(first, ALONE, false));
        Path away = Files.move(earlier.archiveDir(), files.resolve("away"));
        ClusterFolder vouched = restore(first, ALONE, false);
        if (!awayAtTheOpening) {
            new Predecessors(vouched).sign();
        }
        assertThat(pay(vouched)).containsOnly(Outcome.OWED);
        assertThat(noticeFor(first)).hasValue(vouched.file().history());

        Files.move(away, earlier.archiveDir());

        assertThat(pay(vouched)).contains(Outcome.PAID);
        assertThat(noticeFor(earlier)).hasValue(vouched.file().history());
    }

    @Test
    void anOpenVenueIsEndedByALaterOneThatKnewOnlyAnEarlierHeirsArchive() throws IOException {
        ClusterFolder earlier = open(restore(first, ALONE, false));
        Path away = Files.move(first.archiveDir(), files.resolve("away"));
        ClusterFolder vouched = restore(first, ALONE, false);
        ClusterFolder later = open(restore(earlier, ALONE, true));

        Files.move(away, first.archiveDir());

        assertThat(pay(vouched))
                .contains(new Outcome(false, OptionalLong.of(later.file().history())));
    }

    @Test
    void aVenueThatWasRestoredFromACopyOfABucketSignsTheOriginalThatComesBack() throws IOException {
        try (MemoryBucket original = new MemoryBucket("east", "original", "id");
                MemoryBucket copy = new MemoryBucket("west", "copy", "id")) {
            ClusterFolder vouched = restoreFromCopy(original, copy);
            run(vouched, Role.FUNDS);
            assertThat(post(vouched).failure()).contains("no archive of it is known");

            original.isAway = false;

            assertThat(pay(vouched)).contains(Outcome.PAID);
            assertThat(noticeFor(first)).hasValue(vouched.file().history());
            ClusterFolder later = open(restore(first, ALONE, false));
            assertThat(noticeFor(vouched)).hasValue(later.file().history());
        }
    }

    @Test
    void aVenueThatWasRestoredFromAFoldersCopyInABucketSignsTheFolder() throws IOException {
        try (MemoryBucket copy = new MemoryBucket("west", "copy", "id");
                Stream<Path> tree = Files.walk(first.archiveDir())) {
            for (Path file : tree.filter(Files::isRegularFile).toList()) {
                copy.objects.put(
                        copy.spec.prefix() + "/" + first.archiveDir().relativize(file), Files.readAllBytes(file));
            }
            ClusterFolder vouched = restoreFrom(copy);

            assertThat(pay(vouched)).contains(Outcome.PAID);
            assertThat(noticeFor(first)).hasValue(vouched.file().history());
        }
    }

    @Test
    void anEndpointThatWasLeftIsTakenAgainOnlyWithoutItsOldMarks() throws IOException {
        try (MemoryBucket left = new MemoryBucket("east", "archive", "id");
                MemoryBucket next = new MemoryBucket("east", "archive", "id")) {
            ArchivePlace place = new ArchivePlace(first);
            place.use(left.spec);
            run(first, Role.FUNDS);
            next.objects.putAll(left.objects);
            place.use(next.spec);
            run(first, Role.FUNDS);

            assertThatThrownBy(() -> place.use(left.spec)).hasMessageContaining("site/venue/watched/");
            assertThat(place.bucket()).hasValue(next.spec);
            assertThat(next.objects.keySet())
                    .filteredOn(key -> key.contains("given-up"))
                    .hasSize(1);

            left.objects.keySet().removeIf(key -> key.contains("/watched/"));
            place.use(left.spec);
            run(first, Role.FUNDS);

            assertThat(post(restore(first, ALONE, false)).failure()).isEmpty();
        }
    }

    @Test
    void aCopyOfARestoredVenuesArchiveNamesItsOriginalUnderAnyName() throws Exception {
        ClusterFolder restored = open(restore(first, ALONE, false));
        ClusterFolder.deleteTree(first.archiveDir());
        Path backup = Files.createDirectories(restored.archiveDir().resolve("backups/only"));
        FolderEdits.saveWithoutKeys(restored, restored.members(), backup);

        ClusterFolder vouched = restoreFrom(copyOf(restored.archiveDir()).resolve("backups/only"), ALONE);

        assertThat(pay(vouched)).contains(Outcome.PAID);
        assertThat(noticeFor(restored)).hasValue(vouched.file().history());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrdinaryOpeningStillOwesAnArchiveThatWasAway(boolean besideABucket) throws IOException {
        Path away = Files.move(first.archiveDir(), files.resolve("away"));
        ClusterFolder vouched = restore(first, ALONE, false);
        run(vouched, Role.FUNDS);
        if (besideABucket) {
            Files.writeString(vouched.path().resolve("credentials/predecessors/9.toml"), "");
        }
        ClusterFolder heir = restore(vouched, ALONE, true);
        Predecessors owed = new Predecessors(heir);
        assertThat(owed.post().failure()).isEmpty();

        Files.move(away, first.archiveDir());
        owed.debts().forEach(Debt::pay);

        assertThat(noticeFor(first)).hasValue(heir.file().history());
    }

    @Test
    void anOpenVenueSparesItsOwnStandbyAtAnOldArchivesPathAndStillOwesThatArchive() throws IOException {
        ClusterFolder vouched = restore(first, ALONE, false);
        Path away = Files.move(first.path(), files.resolve("away"));
        ClusterFolder standby = standbyOf(vouched, "first");

        assertThat(pay(vouched)).containsOnly(Outcome.OWED);
        new Predecessors(vouched).sign();
        assertThat(noticeFor(standby)).isEmpty();

        ClusterFolder.deleteTree(standby.path());
        Files.move(away, first.path());
        assertThat(pay(vouched)).contains(Outcome.PAID);
        assertThat(noticeFor(first)).hasValue(vouched.file().history());
    }

    @ParameterizedTest
    @ValueSource(strings = {"kept", "deleted", "taken"})
    void anOpenVenueStillEndsTheOldClustersStandby(String itsFolder) throws IOException {
        ClusterFolder old = standby("standby");
        Path storage = Files.move(old.archiveDir(), files.resolve("storage"));
        ClusterFolder vouched = restore(first, ALONE, false, storage);
        if (!itsFolder.equals("kept")) {
            ClusterFolder.deleteTree(old.path());
        }
        if (itsFolder.equals("taken")) {
            standbyOf(vouched, "standby");
        }

        pay(vouched);

        assertThat(new EndNotices(new FolderDisk(storage)).afresh())
                .containsExactly(vouched.file().history());
    }

    /** The first cluster archives in the original, which is copied and then goes away. */
    private ClusterFolder restoreFromCopy(MemoryBucket original, MemoryBucket copy) throws IOException {
        new ArchivePlace(first).use(original.spec);
        run(first, Role.FUNDS);
        copy.objects.putAll(original.objects);
        original.isAway = true;
        return restoreFrom(copy);
    }

    private ClusterFolder restoreFrom(MemoryBucket bucket) throws IOException {
        Path backup = Files.createDirectories(files.resolve("fetched"));
        FolderEdits.saveWithoutKeys(first, first.members(), backup);
        ArchivePlace.noteBucket(Files.writeString(files.resolve("named.toml"), ArchivePlace.toml(bucket.spec)), backup);
        return restoreFrom(backup, ALONE);
    }

    private static List<Outcome> pay(ClusterFolder open) {
        return new Predecessors(open).debts().stream().map(Debt::pay).toList();
    }

    private static Whereabouts moved(String... members) {
        return new Whereabouts(
                History.FIRST,
                1,
                Stream.of(members)
                        .map(name -> new Enrolment(name, "funds", "127.0.0.9", 1, 0, "a"))
                        .toList(),
                List.of(),
                Stream.of(members).collect(Collectors.toMap(name -> name, _ -> 1L)));
    }

    private ClusterFolder standby(String name) {
        return standbyOf(first, name);
    }

    private ClusterFolder standbyOf(ClusterFolder live, String name) {
        ClusterFolder standby = new StandbyFolder(live, live.members(), 1, files.resolve(name), null)
                .write(live.members(), 7, new WitnessPlace(attached.sites().witness(), null), _ -> {});
        run(standby, Role.FUNDS);
        return standby;
    }

    /** Puts the first cluster's archive behind a link. */
    private Path onStorage() throws IOException {
        Path storage = Files.move(first.archiveDir(), files.resolve("storage"));
        useStorage(storage);
        run(first, Role.FUNDS);
        return storage;
    }

    private void useStorage(Path storage) throws IOException {
        Files.deleteIfExists(first.archiveDir());
        Files.createSymbolicLink(first.archiveDir(), storage);
    }

    private Path copyOf(Path archive) throws Exception {
        Path copy = files.resolve("copy");
        // Marks are told apart by the second in which they were made.
        Thread.sleep(1_100);
        DurableFiles.createEmpty(copy, "rwxr-xr-x");
        try (Stream<Path> tree = Files.walk(archive)) {
            for (Path file : tree.skip(1).toList()) {
                Files.copy(file, copy.resolve(archive.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        return copy;
    }

    private static Finding keep(ClusterFolder cluster, String member) {
        return keep(cluster, member, Whereabouts.NONE, Sites.FIRST);
    }

    private static Finding keep(ClusterFolder cluster, String member, Whereabouts known, Sites sites) {
        return new ArchivePlace(cluster).markOf(cluster.member(member)).keep(known, sites, () -> true);
    }

    private static void run(ClusterFolder cluster, Role role) {
        cluster.members(role).forEach(process -> run(cluster, process.name()));
    }

    private static void run(ClusterFolder cluster, String process) {
        new ArchivePlace(cluster)
                .openFor(cluster.member(process))
                .create("funds-0/stored")
                .close();
        assertThat(keep(cluster, process)).isEqualTo(Finding.NOTHING);
    }

    private static ClusterFolder open(ClusterFolder restored) {
        run(restored, Role.FUNDS);
        assertThat(post(restored).failure()).isEmpty();
        return restored;
    }

    private static OptionalLong noticeFor(ClusterFolder cluster) {
        return new EndNotices(new ArchivePlace(cluster).open())
                .after(cluster.file().history());
    }

    private void settle(String verdict) throws IOException {
        Files.writeString(
                witness.resolve("%020d.verdict".formatted(attached.sites().attachment())), verdict);
    }

    private static Posting post(ClusterFolder restored) {
        return new Predecessors(restored).post();
    }

    private ClusterFolder restoreUnopened(ClusterFolder unopened, boolean inArchive) throws IOException {
        Listing listing =
                LISTING.with(LISTING.standing().with(new History(unopened.file().history(), 1)));
        return restore(unopened, ALONE.withListing(listing).owingFence(true), inArchive);
    }

    private ClusterFolder restore(ClusterFolder old, Venue last, boolean inArchive, Path... named) throws IOException {
        Path backup =
                Files.createDirectories((inArchive ? old.archiveDir() : files).resolve("backups/" + UUID.randomUUID()));
        if (inArchive) {
            FolderEdits.saveWithoutKeys(old, old.members(), backup);
        } else {
            FolderEdits.save(old, old.members(), backup);
        }
        return restoreFrom(backup, last, named);
    }

    private ClusterFolder restoreFrom(Path backup, Venue last, Path... named) throws IOException {
        ClusterFolder saved = FolderEdits.saved(backup);
        histories++;
        ClusterFolder restored = FolderEdits.restore(
                saved, saved.members(), files.resolve("restored-" + histories), folder -> folder.setHistory(histories));
        Files.createDirectories(restored.archiveDir());
        var _ = new Predecessors(restored).note(saved, List.of(named), last);
        return restored;
    }
}
