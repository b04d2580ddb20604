package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.UnknownFormatException;
import kestrel.simworld.Halt;
import kestrel.simworld.SimDisk;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.junit.jupiter.api.Test;

class SnapshotsTest {
    private static final int PAGES = 500;
    private static final String PARTIAL = "snapshots/writing.partial";

    private final SimDisk disk = new SimDisk(new SplittableRandom(1));
    private final Folder folder = new Folder(disk, "snapshots", TestLog.CLUSTER);
    private final List<String> complaints = new ArrayList<>();
    private final Memory memory = new Memory();
    private final Versioned machine = new Versioned(memory);

    /** Has its version in its small state and on every page. */
    private static final class Versioned implements StateMachine {
        final LongArray words;
        long version;

        Versioned(Memory memory) {
            words = memory.newArray();
        }

        void become(long next) {
            version = next;
            LongStream.range(0, PAGES).forEach(page -> words.set((int) page * LongArray.PAGE_WORDS, next));
        }

        @Override
        public void save(Encoder out) {
            out.varint(version);
        }

        @Override
        public void load(Decoder in) {
            version = in.varint();
        }
    }

    @Test
    void holdsTheStateAsOfItsStartThoughTheMachineGoesOn() {
        ManualWorker worker = new ManualWorker();
        SnapshotWriter writer = new SnapshotWriter(worker);
        machine.become(1);
        writer.start(folder, PARTIAL, state(), () -> open().add(PARTIAL));
        assertThat(writer.work()).isTrue();
        machine.become(2);
        finish(writer, worker);

        assertThat(loadedVersion()).isEqualTo(1);
    }

    @Test
    void aSnapshotOfAnUnknownFormatStopsTheProcessAndIsKept() {
        take(1);
        StateMachine older = new StateMachine() {
            @Override
            public void save(Encoder out) {}

            @Override
            public void load(Decoder in) {
                throw new UnknownFormatException("the state", in.varint(), 0);
            }
        };

        assertThatThrownBy(() -> open().loadNewest(
                                fresh -> {
                                    fresh.newArray();
                                    return older;
                                },
                                _ -> {}))
                .isInstanceOf(ForeignDataException.class)
                .hasMessageContaining("has format version 1, and this release reads version 0");
        assertThat(loadedVersion()).isEqualTo(1);
    }

    @Test
    void anIntactSnapshotThatCannotBeReadIsKeptThoughNoVersionSaysWhy() {
        take(1);

        assertThatThrownBy(() -> open().loadNewest(
                                _ -> new StateMachine() {
                                    @Override
                                    public void save(Encoder out) {}

                                    @Override
                                    public void load(Decoder in) {}
                                },
                                _ -> {}))
                .isInstanceOf(ForeignDataException.class)
                .hasMessageContaining("is intact, but this release cannot read it");
        assertThat(loadedVersion()).isEqualTo(1);
    }

    @Test
    void aReadThatFailsOnceCostsNeitherTheSnapshotNorTheProcess() {
        take(1);
        for (int reads = 0; reads < 12; reads++) {
            disk.failReadAfter(reads);
            assertThat(loadedVersion()).isEqualTo(1);
            disk.failReadAfter(reads);
            assertThat(open().verify()).isTrue();
        }
    }

    @Test
    void readsThatFailNowAndThenDoNotPassForAnotherReleasesFormat() {
        for (int round = 0; round < 200; round++) {
            disk.failReads(0);
            take(1);
            disk.failReads(0.1);

            assertThatCode(() -> open().verify()).doesNotThrowAnyException();
        }
    }

    @Test
    void aSnapshotThatIsDeletedAfterItWasListedGivesWayToTheOneBefore() {
        take(1);
        take(2);
        Snapshots listed = open();
        disk.delete(listed.path(listed.kept().getLast().number()));

        assertThat(listed.loadNewest(Versioned::new, _ -> {})).isNotNull();
        assertThat(listed.kept()).hasSize(1);
    }

    @Test
    void aCancelledSnapshotNeverCountsAndFreesTheWriter() {
        ManualWorker worker = new ManualWorker();
        SnapshotWriter writer = new SnapshotWriter(worker);
        machine.become(1);
        writer.start(folder, PARTIAL, state(), () -> open().add(PARTIAL)).cancel();
        worker.finish();

        assertThat(writer.isBusy()).isFalse();
        assertThat(open().kept()).isEmpty();
    }

    @Test
    void keepsTheNewestAndOneToFallBackOn() {
        take(1);
        assertThat(open().fallback()).isNull();
        take(2);
        take(3);

        assertThat(Objects.requireNonNull(open().fallback()).stamp()).isEqualTo(2);
        assertThat(disk.files("snapshots")).hasSize(2);
        assertThat(loadedVersion()).isEqualTo(3);
    }

    @Test
    void fallsBackWhereverTheNewestIsFlippedOrCut() {
        take(1);
        take(2);
        String newest = open().path(2);
        SimDisk.Image intact = disk.image();
        int size = disk.readAll(newest).length;
        for (int at = 0; at < size; at += at < 100 || at > size - 20 ? 1 : 17) {
            disk.flipBit(newest, at, at % 8);
            assertFallsBack(intact);
            disk.cut(newest, at);
            assertFallsBack(intact);
        }
    }

    @Test
    void givesNothingWhenBothAreDamaged() {
        take(1);
        take(2);
        disk.files("snapshots").forEach(path -> disk.flipBit(path, 200, 0));

        assertThat(open().loadNewest(Versioned::new, _ -> {})).isNull();
        assertThat(complaints).hasSize(2);
    }

    @Test
    void verifyingDropsADamagedFallback() {
        take(1);
        take(2);
        Snapshots snapshots = open();
        assertThat(snapshots.verify()).isTrue();
        disk.flipBit(snapshots.path(1), 200, 0);

        assertThat(snapshots.verify()).isFalse();
        assertThat(snapshots.fallback()).isNull();
    }

    @Test
    void powerLossWhileTakingOneLeavesTwoThatAreIntact() {
        take(1);
        take(2);
        SimDisk.Image before = disk.image();
        for (int calls = 0; calls < 100; calls++) {
            disk.restore(before);
            disk.haltAfter(calls / 5, true);
            long least = 3;
            try {
                take(3);
            } catch (Halt _) {
                least = 2;
            }
            disk.disarm();
            disk.losePower();

            assertThat(loadedVersion()).isGreaterThanOrEqualTo(least);
            assertThat(open().verify()).isTrue();
            assertThat(open().fallback()).isNotNull();
        }
    }

    @Test
    void refusesAnotherClustersSnapshotAndKeepsIt() {
        take(1);

        assertThatThrownBy(() -> new Snapshots(new Folder(disk, "snapshots", 99), complaints::add))
                .isInstanceOf(ForeignDataException.class);
        assertThat(loadedVersion()).isEqualTo(1);
    }

    @Test
    void aReplacedRecordIsOldOrNewAfterPowerLoss() {
        for (int calls = 0; calls < 100; calls++) {
            RecordFile.replace(folder, "term", new Encoder().varint(1));
            disk.haltAfter(calls / 10, true);
            long least = 2;
            try {
                RecordFile.replace(folder, "term", new Encoder().varint(2));
            } catch (Halt _) {
                least = 1;
            }
            disk.disarm();
            disk.losePower();

            assertThat(Objects.requireNonNull(RecordFile.read(folder, "term")).varint())
                    .isBetween(least, 2L);
        }
    }

    private void assertFallsBack(SimDisk.Image intact) {
        assertThat(loadedVersion()).isEqualTo(1);
        assertThat(complaints).hasSize(1);
        complaints.clear();
        disk.restore(intact);
    }

    private Snapshots open() {
        return new Snapshots(folder, complaints::add);
    }

    private Restored<Versioned> state() {
        return new Restored<>(machine, memory, new SnapshotHeader(Cursor.START, machine.version, List.of(), 0));
    }

    private void take(long version) {
        machine.become(version);
        ManualWorker worker = new ManualWorker();
        SnapshotWriter writer = new SnapshotWriter(worker);
        writer.start(folder, PARTIAL, state(), () -> open().add(PARTIAL));
        finish(writer, worker);
    }

    private static void finish(SnapshotWriter writer, ManualWorker worker) {
        while (writer.isBusy()) {
            writer.work();
            worker.finish();
        }
    }

    private long loadedVersion() {
        Restored<Versioned> loaded = Objects.requireNonNull(open().loadNewest(Versioned::new, _ -> {}));
        long version = loaded.header().stamp();
        assertThat(loaded.machine().version).isEqualTo(version);
        assertThat(LongStream.range(0, PAGES)
                        .map(page -> loaded.machine().words.get((int) page * LongArray.PAGE_WORDS)))
                .containsOnly(version);
        return version;
    }
}
