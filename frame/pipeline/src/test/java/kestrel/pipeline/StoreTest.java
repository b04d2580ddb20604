package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.log.Snapshots;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.platform.RarePath;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreTest {
    private final Rig rig = new Rig(1);
    private final StampLog a = rig.stampLog("a", "tape");
    private final StampLog b = rig.stampLog("b", "tape");
    private final SimDisk disk = rig.world.host("a").disk();
    private final Upstream stream = rig.tool(() -> {}).open(StreamSpec.prompt("tape"), List.of("a", "b"), Cursor.START);

    @BeforeEach
    void recordAndSnapshotTwice() {
        a.record(rangeClosed(1, 200));
        b.record(rangeClosed(1, 200));
        rig.runMillis(1000);
        assertThat(a.store().covered().output().position())
                .isEqualTo(a.visible())
                .isGreaterThan(4000);
    }

    @Test
    void trimsOnlyWhatItsConsumerHasLetGo() {
        assertThat(a.status().start()).isZero();

        stream.pin(StampLog.CONSUMER, 2000);
        rig.runMillis(500);
        assertThat(a.status().start()).isBetween(2000L - 512, 2000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyFilesCanBeInDoubt(boolean hasFiles) {
        rig.world.host("a").kill();
        if (!hasFiles) {
            disk.wipe();
        }
        Store.doubt(new Folder(disk, "", Rig.spec().id()), "tape");

        assertThat(rig.stampLog("a", "tape").store().isInDoubt()).isEqualTo(hasFiles);
        rig.world.host("a").kill();
        assertThat(rig.stampLog("a", "tape").store().isInDoubt()).isEqualTo(hasFiles);
    }

    @Test
    void repairsDamageFromItsTwinAndCoversNothingUntilThen() {
        rig.world.host("a").kill();
        String segment = disk.files(Store.logPath("tape")).get(2);
        byte[] intact = disk.readAll(segment);
        disk.zero(segment, 30, 300);
        rig.world.network().cutBothWays(rig.world.host("a"), rig.world.host("b"));
        StampLog restarted = rig.stampLog("a", "tape");
        rig.runMillis(500);
        assertThat(restarted.store().covered().output()).isEqualTo(Cursor.START);

        rig.world.network().healAll();
        rig.await(() -> restarted.store().covered().output().position() == b.visible());
        assertThat(disk.readAll(segment)).isEqualTo(intact);
    }

    /** Without the mark, as after an upgrade, only the twin can tell. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostOldestFileIsRepairedBeforeTheCopyIsWhole(boolean withoutMark) {
        rig.world.host("a").kill();
        disk.delete(disk.files(Store.logPath("tape")).getFirst());
        if (withoutMark) {
            disk.files("marks").forEach(disk::delete);
        }
        rig.world.network().cutBothWays(rig.world.host("a"), rig.world.host("b"));
        StampLog restarted = rig.stampLog("a", "tape");
        rig.runMillis(2000);
        assertThat(restarted.status().whole()).isFalse();

        rig.world.network().healAll();
        rig.await(() -> restarted.status().whole());
        assertThat(restarted.status().start()).isZero();
    }

    @Test
    void aQuietTailThatIsTornOnBothTwinsIsRepairedFromItsCopy() {
        String last = disk.files(Store.logPath("tape")).getLast();
        byte[] intact = disk.readAll(last);
        damageBothTwins(own -> own.cut(last, intact.length - 7));

        List<StampLog> restarted = List.of(rig.stampLog("a", "tape"), rig.stampLog("b", "tape"));
        rig.await(() -> restarted.stream().allMatch(twin -> twin.status().whole()));
        assertThat(disk.readAll(last)).isEqualTo(intact);
    }

    @Test
    void aRepairWhoseLogIsClosedWhileItReadsItsTailCopyOnlyFails() {
        Log log = Objects.requireNonNull(a.store().log());
        long last = log.segments().starts().last();
        List<Boolean> changed = new ArrayList<>();
        a.hasPeer = false;
        rig.world.host("a").post(() -> {
            LogRepairer repairer = new LogRepairer(a.host, a.store(), log, changed::add);
            repairer.repair(last, log.segments().startCursor(last));
            repairer.rest();
            a.store().delete();
        });

        rig.await(() -> !changed.isEmpty());
        assertThat(changed).containsExactly(false);
    }

    @Test
    void aQuietLogGivesUpDamageThatNobodyCanRepairOnceNobodyNeedsIt() {
        String last = disk.files(Store.logPath("tape")).getLast();
        damageBothTwins(own -> {
            own.cut(last, own.readAll(last).length - 7);
            own.delete("marks/tape/tail");
        });
        StampLog restarted = rig.stampLog("a", "tape");
        rig.stampLog("b", "tape");
        rig.runMillis(3000);
        assertThat(restarted.status().integrity()).isEqualTo(ReplicaIntegrity.LOG_HOLE);

        stream.pin(StampLog.CONSUMER, a.visible());
        rig.await(() -> restarted.status().whole());
    }

    @Test
    void trimsByThePinOfAConsumerThatReachesOnlyItsTwin() {
        rig.world.network().cutBothWays(rig.world.host("a"), rig.world.host("tool"));
        stream.pin(StampLog.CONSUMER, 2000);

        rig.await(() -> a.status().start() > 0);
        assertThat(a.status().start()).isBetween(2000L - 512, 2000L);
    }

    @Test
    void stopsOnceTheFileThatItAppendsToIsDeleted() {
        List<RuntimeException> causes = new ArrayList<>();
        rig.world.host("a").onCrash(causes::add);
        disk.files(Store.logPath("tape")).forEach(disk::delete);

        rig.runMillis(1500);
        assertThat(causes).singleElement().asString().contains("deleted while in use; start the process again");
    }

    @Test
    void repairsAnOlderFileWithinSecondsOfItsDeletion() {
        String segment = disk.files(Store.logPath("tape")).get(2);
        byte[] intact = disk.readAll(segment);
        disk.delete(segment);

        rig.runMillis(2000);
        assertThat(disk.readAll(segment)).isEqualTo(intact);
    }

    @Test
    void aSnapshotOutlastsItsSuccessorsWhileItIsBeingCopied() {
        Snapshots files = Objects.requireNonNull(a.store().snapshots());
        long number = files.kept().getLast().number();
        List<Boolean> served = new ArrayList<>();
        Link link = b.link("a");
        rig.await(link::isOpen);
        for (int last = 201; last <= 205; last++) {
            link.call(
                    MessageType.READ_SNAPSHOT,
                    new Encoder().text("tape").varint(number).varint(0),
                    answer -> served.add(answer != null && answer.hasRemaining()));
            a.record(rangeClosed(last, last));
            rig.runMillis(500);
        }
        assertThat(served).hasSize(5).containsOnly(true);

        rig.await(() -> !disk.exists(files.path(number)));
    }

    private void damageBothTwins(Consumer<SimDisk> harm) {
        for (String twin : List.of("a", "b")) {
            rig.world.host(twin).kill();
            harm.accept(rig.world.host(twin).disk());
        }
    }

    @Test
    void repairsTheHeaderOfALogThatHasNoEntry() {
        StampLog empty = rig.stampLog("c", "empty");
        rig.await(() -> empty.store().isVerified());
        SimDisk own = rig.world.host("c").disk();
        String segment = own.files(Store.logPath("empty")).getFirst();
        byte[] intact = own.readAll(segment);
        own.cut(segment, 0);

        empty.store().suspectDamage();
        rig.runMillis(500);

        assertThat(own.readAll(segment)).isEqualTo(intact);
    }

    /** The first segment, two in a row, and the newest; in the preamble, the cursor and the copy of the chain. */
    @ParameterizedTest
    @ValueSource(ints = {1, 29, 62})
    void repairsHeadersThatAreDamagedOnBothTwins(int offset) {
        for (String twin : List.of("a", "b")) {
            rig.world.host(twin).kill();
            SimDisk own = rig.world.host(twin).disk();
            List<String> segments = own.files(Store.logPath("tape"));
            List.of(segments.getFirst(), segments.get(2), segments.get(3), segments.getLast())
                    .forEach(segment -> own.flipBit(segment, offset, 0));
        }

        List<StampLog> restarted = List.of(rig.stampLog("a", "tape"), rig.stampLog("b", "tape"));

        rig.await(() -> restarted.stream().allMatch(twin -> twin.status().whole()));
        assertThat(restarted).map(StampLog::visible).containsOnly(a.visible());
    }

    /** Its upstream may have trimmed by a pin from before its disk was lost. */
    @Test
    void aTwinThatHasJustStartedIsWholeOnlyOnceItHasTakenASnapshot() {
        a.store().schedule.awaitFirst();
        rig.runMillis(500);
        assertThat(a.status().whole()).isFalse();

        a.store().schedule.onLive();
        assertThat(a.status().whole()).isFalse();
        a.record(rangeClosed(201, 202));
        rig.await(() -> a.status().whole());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterHasItsLogBeforeItsStateEvenIfThatMustComeFromTheOlderSnapshot(boolean newestIsDamaged) {
        StampLog voter = rig.stampLog("c", StampLog.VOTER);
        for (int last = 100; last <= 300; last += 100) {
            int snapshots = voter.status().snapshots().size();
            long before = voter.store().newestSnapshotEnd();
            voter.record(rangeClosed(last - 99, last));
            long end = last;
            rig.await(() -> voter.watermark() == end
                    && voter.store().settled() == voter.visible()
                    && (snapshots == 2 || voter.store().newestSnapshotEnd() > before));
        }
        rig.world.host("c").kill();
        List<Long> ends = voter.status().snapshots().stream()
                .map(kept -> kept.header().output().position())
                .toList();
        SimDisk own = rig.world.host("c").disk();
        if (newestIsDamaged) {
            String newest = own.files(Store.snapshotPath(StampLog.VOTER)).getLast();
            own.flipBit(newest, own.readAll(newest).length - 1, 0);
        }

        StampLog restarted = rig.stampLog("c", StampLog.VOTER);
        rig.await(() -> restarted.openings.size() == 2);
        assertThat(restarted.openings)
                .containsExactly(ends.getLast(), newestIsDamaged ? ends.getFirst() : ends.getLast());
        assertThat(restarted.visible()).isEqualTo(voter.visible());
    }

    static IntStream diskOperations() {
        return IntStream.range(0, 20);
    }

    /** A funds member that came back with neither would count as a second lost disk. */
    @ParameterizedTest
    @MethodSource("diskOperations")
    void losingPowerWhileTakingATwinsSnapshotLeavesTheOldFilesOrTheNew(int operations) {
        long end = a.visible();
        stream.pin(StampLog.CONSUMER, 2000);
        rig.runMillis(500);
        rig.await(() -> {
            a.store().replaceWith(_ -> true);
            return rig.world.rarePaths().containsKey(RarePath.COPIED_FROM_PEER);
        });
        disk.haltAfter(operations, true);
        rig.runMillis(500);
        rig.world.host("b").kill();
        rig.world.host("a").cutPower();
        disk.disarm();

        StampLog restarted = rig.stampLog("a", "tape");
        assertThat(restarted.store().needsSnapshot()).isFalse();
        assertThat(restarted.lostLog).isFalse();
        assertThat(restarted.visible()).isEqualTo(end);
    }

    @Test
    void aDamagedFirstHeaderIsNotRepairedWithEntriesThatTheTwinHasInTheWrongPlace() {
        long start = a.visible();
        Objects.requireNonNull(a.store().log()).sealBefore(start);
        a.record(rangeClosed(201, 400));
        b.record(rangeClosed(201, 400));
        stream.pin(StampLog.CONSUMER, start);
        rig.await(() -> a.status().start() == start);
        rig.runMillis(1000);
        assertThat(b.status().start()).isBetween(start - 512, start - 1);

        SimDisk other = rig.world.host("b").disk();
        List<String> theirs = other.files(Store.logPath("tape"));
        byte[] theirsIntact = other.readAll(theirs.getFirst());
        byte[] later = other.readAll(theirs.get(2));
        int chainAt = Segments.HEADER_BYTES - Integer.BYTES;
        other.overwrite(
                theirs.getFirst(),
                (int) (start - b.status().start()) + chainAt,
                Arrays.copyOfRange(later, chainAt, later.length));
        rig.world.host("a").kill();
        String first = disk.files(Store.logPath("tape")).getFirst();
        byte[] intact = disk.readAll(first);
        disk.zero(first, 0, Segments.HEADER_BYTES);
        byte[] headless = disk.readAll(first);

        StampLog restarted = rig.stampLog("a", "tape");
        rig.runMillis(5000);
        assertThat(disk.readAll(first)).isEqualTo(headless);
        assertThat(restarted.status().whole()).isFalse();

        other.overwrite(theirs.getFirst(), 0, theirsIntact);
        rig.await(() -> restarted.status().whole());
        assertThat(disk.readAll(first)).isEqualTo(intact);
    }

    @Test
    void takesItsTwinsSnapshotWhenBothOfItsOwnAreDamagedAndItsLogIsTrimmed() {
        stream.pin(StampLog.CONSUMER, 2000);
        rig.runMillis(500);
        rig.world.host("a").kill();
        disk.files(Store.snapshotPath("tape")).forEach(snapshot -> disk.cut(snapshot, 25));

        StampLog restarted = rig.stampLog("a", "tape");
        rig.await(() -> restarted.visible() == b.visible() && restarted.status().whole());
        assertThat(rig.world.rarePaths()).containsKey(RarePath.COPIED_FROM_PEER);
        assertThat(restarted.status().start()).isEqualTo(b.status().start());
    }
}
