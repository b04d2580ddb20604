package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.platform.Disk;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two twins of a ledger, whose consumer needs nothing, with an archive each or one between them. */
class ArchivingTest {
    private static final List<String> NAMES = List.of("a", "b");

    private final Rig rig = new Rig(1);
    private final SimDisk ofA = rig.world.host("a").disk("archive");
    private SimDisk ofB = rig.world.host("b").disk("archive");
    private final Upstream stream =
            rig.tool(() -> {}).open(StreamSpec.prompt(ServiceNames.SETTLEMENT), NAMES, Cursor.START);
    private List<StampLog> twins = List.of();
    private long lastStamp;

    @Test
    void twinsThatHaveNeverArchivedKeepTheirLogsWhileTheStorageIsUnmounted() {
        start(true);
        SimDisk.Image storage = ofA.image();
        ofA.wipe();

        record();
        assertThat(twins).allMatch(twin -> twin.status().start() == 0);
        assertThat(ofA.list("")).isEmpty();

        ofA.restore(storage);
        awaitTrimming();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartReadsOnlyTheLatestSegmentsButMissesNoLostFile(boolean losesFile) {
        start(false);
        for (int round = 0; round < 18; round++) {
            record();
        }
        awaitTrimming();
        stop();
        String old = ofA.files("ledger").get(3);
        byte[] intact = ofA.readAll(old);
        if (losesFile) {
            ofA.delete(old);
        } else {
            ofA.flipBit(old, 100, 0);
        }

        rig.tune(Rig.TINY.with(Setting.SCRUB_INTERVAL_MS, 15_000));
        twins = List.of(rig.twin("a", ofA), rig.twin("b", ofB));
        rig.await(() -> !twins.getFirst().store().isRepairing());
        assertThat(Arrays.equals(ofA.readAll(old), intact))
                .as("repaired by the first pass")
                .isEqualTo(losesFile);
        rig.await(() -> readableEnd(ofA) >= twins.getFirst().status().start());
    }

    @Test
    void afterAStartATwinWithItsOwnArchiveIsVerifiedOnlyOnceItHasReadAllOfIt() {
        String old = restartWithOldDamage(false);

        rig.await(() -> twins.getFirst().status().whole());

        assertThat(readableEnd(ofA))
                .as(old)
                .isGreaterThanOrEqualTo(twins.getFirst().status().start());
    }

    /** No other twin has a copy that could be lost, and reading a shared archive through could take days. */
    @Test
    void afterAStartTwinsThatShareAnArchiveNeedNotReadAllOfIt() {
        String old = restartWithOldDamage(true);

        awaitAll(ReplicaIntegrity.VERIFIED);

        assertThat(readableEnd(ofA))
                .as(old)
                .isLessThan(twins.getFirst().status().start());
    }

    /** Returns the damaged file, which a start's first pass does not read. */
    private String restartWithOldDamage(boolean shared) {
        start(shared);
        for (int round = 0; round < 18; round++) {
            record();
        }
        awaitTrimming();
        stop();
        String old = ofA.files("ledger").get(40);
        ofA.flipBit(old, Segments.HEADER_BYTES + 50, 0);
        rig.tune(Rig.TINY.with(Setting.SCRUB_INTERVAL_MS, 600_000));
        twins = List.of(rig.twin("a", ofA), rig.twin("b", ofB));
        return old;
    }

    private static long readableEnd(SimDisk archive) {
        return new Segments(new Folder(archive, "ledger", 1))
                .scan(Cursor.START, Long.MAX_VALUE, new Block(512))
                .position();
    }

    /** The other twin is away, so nothing is repaired. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedReadOfAnOldFileCountsAtOnceAndThroughARestartIfTheFileIsDamaged(boolean damaged) {
        start(false);
        for (int round = 0; round < 18; round++) {
            record();
        }
        awaitTrimming();
        stop();
        long old =
                List.copyOf(new Segments(new Folder(ofA, "ledger", 1)).starts()).get(40);
        if (damaged) {
            ofA.flipBit(ofA.files("ledger").get(40), Segments.HEADER_BYTES + 50, 0);
        }
        rig.tune(Rig.TINY.with(Setting.SCRUB_INTERVAL_MS, 600_000));
        ReplicaIntegrity wanted = damaged ? ReplicaIntegrity.ARCHIVE_HOLE : ReplicaIntegrity.VERIFIED;

        StampLog first = rig.twin("a", ofA);
        rig.world.host("a").post(() -> first.store().suspectDamage(old + 200));
        rig.await(() -> first.status().whole() || first.status().integrity().isHole());
        assertThat(first.status().integrity()).isEqualTo(wanted);
        rig.runMillis(1000);
        stop();

        StampLog second = rig.twin("a", ofA);
        rig.runMillis(5000);
        assertThat(second.status().integrity()).isEqualTo(wanted);
        twins = List.of(second, rig.twin("b", ofB));
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void emptyStorageThatIsMountedBeforeAnythingWasArchivedIsUsed() {
        start(true);
        ofA.wipe();
        ofA.setMounted(true);

        record();
        awaitTrimming();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storageThatCameAndWentBeforeItsFirstUseLeavesNoArchive(boolean readOnly) {
        AtomicBoolean refuses = new AtomicBoolean();
        startWatched(call -> {
            if (refuses.get() && call.equals("create")) {
                throw new UncheckedIOException(new IOException("read-only file system"));
            }
        });
        SimDisk.Image mountPoint = ofA.image();
        ofA.wipe();
        ofA.setMounted(true);
        refuses.set(readOnly);
        rig.runMillis(1000);
        refuses.set(false);
        SimDisk.Image storage = ofA.image();
        ofA.setMounted(false);
        ofA.restore(mountPoint);

        record();
        assertThat(twins).allMatch(twin -> twin.status().start() == 0);
        assertThat(ofA.files("ledger")).isEmpty();

        ofA.restore(storage);
        ofA.setMounted(true);
        awaitTrimming();
    }

    @Test
    void storageThatIsMountedOverTheFirstSegmentDoesNotVouchForIt() {
        startWatched(call -> {
            if (call.equals("isMounted") || call.equals("canChangeFiles")) {
                if (!ofA.isMounted() && ofA.files("ledger").stream().anyMatch(file -> file.endsWith(".segment"))) {
                    ofA.wipe();
                    ofA.setMounted(true);
                }
            }
        });

        record();
        assertThat(ofA.isMounted()).isTrue();
        assertThat(twins).allMatch(twin -> twin.status().start() == 0);
        assertThat(ofA.list("")).isEmpty();
    }

    @Test
    void anArchiveThatHangsIsNotWholeAndItsAuditEnds() {
        start(false);
        record();
        awaitTrimming();
        ofA.syncTakesUpTo(Duration.ofMinutes(4));
        record();
        List<String> verdicts = new ArrayList<>();
        rig.await(() -> twins.getLast().link("a").isOpen());
        rig.world
                .host("b")
                .post(() -> twins.getLast()
                        .link("a")
                        .call(
                                MessageType.VERIFY,
                                new Encoder().text(ServiceNames.SETTLEMENT),
                                answer -> verdicts.addAll(
                                        List.of(Objects.requireNonNull(answer).text(), answer.text()))));

        rig.runMillis(40_000);
        assertThat(verdicts).containsExactly("", Damage.UNREACHABLE);
        assertThat(twins.getFirst().status().integrity()).isEqualTo(ReplicaIntegrity.ARCHIVE_HOLE);

        ofA.syncTakesUpTo(Duration.ofMillis(1));
        rig.runMillis(Duration.ofMinutes(40).toMillis());
        awaitTrimming();
    }

    @Test
    void anOlderCopyDoesNotPassForStorageThatHasReplacedALostOne() {
        start(true);
        record();
        awaitTrimming();
        stop();
        SimDisk.Image older = ofA.image();
        ofA.wipe();
        ofA.setMounted(true);
        SimDisk data = rig.world.host("a").disk();
        data.files("marks/archive").forEach(data::delete);
        start(true);
        stop();
        ofA.setMounted(false);
        ofA.restore(older);
        List<String> visits = ofA.files("visits/a");

        start(true);
        assertThat(ofA.files("visits/a")).isEqualTo(visits);
    }

    @Test
    void anEmptyMountDoesNotTakeThePlaceOfStorageThatWasMountedBefore() {
        ofA.setMounted(true);
        start(true);
        ofA.wipe();

        record();
        assertThat(ofA.list("")).isEmpty();
    }

    @Test
    void anOlderCopyUnderTheMountPointIsNotTakenForTheArchive() {
        start(true);
        record();
        awaitTrimming();
        stop();
        SimDisk.Image older = ofA.image();
        start(true);
        SimDisk.Image storage = ofA.image();
        ofA.restore(older);
        List<String> held = ofA.files("ledger");
        long trimmed = twins.getFirst().status().start();

        record();
        assertThat(ofA.files("ledger")).isEqualTo(held);
        assertThat(twins.getFirst().status().start()).isEqualTo(trimmed);
        assertThat(twins).allMatch(twin -> twin.status().integrity() == ReplicaIntegrity.ARCHIVE_HOLE);

        ofA.restore(storage);
        awaitTrimming();
    }

    @Test
    void storageThatIsLostIsReplacedOnceTheMarksAreDeleted() {
        start(false);
        record();
        awaitTrimming();
        ofA.wipe();
        record();
        assertThat(ofA.list("")).isEmpty();

        SimDisk data = rig.world.host("a").disk();
        List.of("marks/archive", "marks/settlement").stream()
                .flatMap(folder -> data.files(folder).stream())
                .filter(file -> file.endsWith(ArchiveVisits.MARK))
                .forEach(data::delete);

        awaitTrimming();
        assertThat(ofA.files("ledger")).contains(ofB.files("ledger").getFirst());
    }

    @Test
    void aTwinThatFirstStartedOnTheMountPointTakesTheStorageThatHasTheLedger() {
        start(false);
        stop();
        StampLog b = rig.twin("b", ofB);
        b.record(rangeClosed(1, 200));
        rig.await(() -> ofB.files("ledger").size() > 2);
        stop();
        rig.twin("a", ofB).record(rangeClosed(1, 200));
        rig.runMillis(1000);

        assertThat(ofB.files("visits/a")).isNotEmpty();
    }

    @Test
    void archivesThatAreDamagedAtDifferentPlacesOfOneFileRepairEachOther() {
        start(false);
        record();
        awaitTrimming();
        stop();
        String file = ofA.files("ledger").get(1);
        ofA.flipBit(file, Segments.HEADER_BYTES + 100, 0);
        ofB.flipBit(file, Segments.HEADER_BYTES + 250, 0);
        ofA.flipBit(file, Segments.HEADER_BYTES + 400, 0);

        start(false);
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatNoCopyHasLeavesThemWholeUntilItIsPutBackWithOne(boolean shared) {
        start(shared);
        record();
        awaitTrimming();
        stop();
        List<String> files = ofA.files("ledger");
        String lost = files.get(1);
        byte[] bytes = ofA.readAll(lost);
        ofA.delete(lost);
        ofB.delete(lost);
        if (!shared) {
            ofB.delete(files.get(2));
            ofB.delete(files.get(4));
        }
        Map<String, Integer> sizes = sizes(ofA);

        start(shared);
        awaitAll(ReplicaIntegrity.ARCHIVE_LOSS);
        assertThat(twins).allMatch(twin -> twin.status().whole());
        assertThat(sizes(ofB)).isEqualTo(sizes);

        ofA.create(lost).write(0, bytes, 0, bytes.length);
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void aGapIsNotGivenUpOnTheWordOfATwinWhoseStorageIsAway() {
        start(false);
        record();
        awaitTrimming();
        stop();
        ofA.delete(ofA.files("ledger").get(1));
        SimDisk.Image storage = ofB.image();
        ofB.wipe();

        start(false);
        assertThat(twins).noneMatch(twin -> twin.status().whole());

        ofB.restore(storage);
        awaitAll(ReplicaIntegrity.VERIFIED);
    }

    @Test
    void aTwinThatLacksTheRestOfADamagedFileIsNotWhole() {
        start(false);
        record();
        awaitTrimming();
        stop();
        String file = ofA.files("ledger").get(1);
        ofA.flipBit(file, Segments.HEADER_BYTES + 100, 0);
        ofB.delete(file);

        start(false);
        assertThat(twins.getLast().status().integrity()).isEqualTo(ReplicaIntegrity.ARCHIVE_HOLE);
    }

    private void start(boolean shared) {
        ofB = shared ? ofA : ofB;
        twins = List.of(rig.twin("a", ofA), rig.twin("b", ofB));
        rig.runMillis(5000);
    }

    /** One twin, whose every call of the archive's disk is first given to the listener, by name. */
    private void startWatched(Consumer<String> listener) {
        Disk watched = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    listener.accept(method.getName());
                    try {
                        return method.invoke(ofA, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        twins = List.of(rig.twin("a", watched));
        rig.runMillis(5000);
    }

    private void stop() {
        NAMES.forEach(name -> rig.world.host(name).kill());
    }

    private void record() {
        twins.forEach(twin -> twin.record(rangeClosed(lastStamp + 1, lastStamp + 200)));
        lastStamp += 200;
        rig.runMillis(500);
        stream.pin(StampLog.CONSUMER, twins.getFirst().visible());
        rig.runMillis(5000);
    }

    private void awaitTrimming() {
        rig.await(() -> twins.stream()
                .allMatch(twin -> twin.status().start() > twin.visible() - 1024
                        && twin.status().integrity() == ReplicaIntegrity.VERIFIED));
    }

    private void awaitAll(ReplicaIntegrity wanted) {
        rig.await(() -> twins.stream().allMatch(twin -> twin.status().integrity() == wanted));
    }

    private static Map<String, Integer> sizes(SimDisk archive) {
        return archive.files("ledger").stream()
                .collect(Collectors.toMap(file -> file, file -> archive.readAll(file).length));
    }
}
