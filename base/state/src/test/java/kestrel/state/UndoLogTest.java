package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.protocol.Rulebook;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class UndoLogTest {
    private static final int KEYS = 6000;

    /** Each entry is a seed, from which it draws its changes. */
    private static final class Machine {
        final Memory memory = new Memory();
        final List<RecordTable> tables =
                IntStream.of(1, 4, 6, 8, 10, 11, 64).mapToObj(memory::newTable).toList();
        final List<LongArray> arrays = List.of(memory.newArray(), memory.newArray(3), memory.newArray(200));
        final RecordTable derived = memory.newDerivedTable(1);
        final List<Long> outside = new ArrayList<>();
        final OpenRows busy = memory.keepOpen(arrays.get(1));
        final LongArray keySums = memory.newArray();
        /** The first row's first field counts the others, each of which is written once. */
        final LongArray appended = memory.newArray(16);

        Machine() {
            tables.forEach(table -> table.onUndo((slot, sign) -> count(table, slot, sign)));
        }

        void apply(long seed) {
            SplittableRandom random = new SplittableRandom(seed);
            for (int left = random.nextInt(1 << random.nextInt(12)); left > 0; left--) {
                change(tables.get(random.nextInt(tables.size())), random);
                change(derived, random);
                LongArray.setField(busy.edit(random.nextInt(5)), random.nextInt(3), random.nextInt());
                LongArray array = arrays.get(random.nextInt(arrays.size()));
                int row = random.nextInt(1 << random.nextInt(12));
                array.add(row, random.nextInt(array.width), random.nextInt());
                LongArray.setField(array.edit(row), random.nextInt(array.width), random.nextInt());
            }
            long[] words = random.longs(8).toArray();
            appended.setOverZeros((int) appended.add(0, 1), random.nextInt(9), words, random.nextInt(1, 9));
            memory.onUndo(outside::removeLast);
            outside.add(seed);
        }

        private void count(RecordTable table, int slot, int sign) {
            if (tables.contains(table)) {
                keySums.addUnrecorded(table.width, sign * table.keyA(slot));
            }
        }

        private void change(RecordTable table, SplittableRandom random) {
            int size = table.size();
            int slot = table.findOrInsert(random.nextInt(KEYS), 0);
            count(table, slot, table.size() - size);
            int field = random.nextInt(table.width - 3);
            switch (random.nextInt(6)) {
                case 0 -> {
                    count(table, slot, -1);
                    table.remove(slot);
                }
                case 3 -> RecordTable.setField(table.editFields(slot, field / 2, field), field, random.nextInt());
                case 4 -> {
                    byte[] words = new byte[table.width * Long.BYTES];
                    random.nextBytes(words);
                    table.setFields(slot, field / 2, field - field / 2 + 1, words, 1);
                }
                case 1 -> table.set(slot, field, random.nextInt());
                case 2 -> RecordTable.setField(table.edit(slot), field, random.nextInt());
                default -> table.add(slot, field, 1);
            }
        }

        /** Goes through the indexes, which the bytes leave out. */
        List<Long> lookUpAll() {
            List<Long> found = new ArrayList<>(outside);
            for (int key = 0; key < KEYS; key++) {
                for (RecordTable table : tables) {
                    found.add((long) table.find(key, 0));
                }
                found.add(derived.get(derived.find(key, 0), 0));
            }
            return found;
        }
    }

    @Property(tries = 15, shrinking = ShrinkingMode.OFF)
    void aMachineThatUndoesEndsAsOneThatHadOnlyTheEntriesThatStayed(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Machine undoing = new Machine();
        Machine plain = new Machine();
        UndoLog undoLog = undoing.memory.undoLog();
        long stamp = 0;
        for (int term = 0; term < 12; term++) {
            undoLog.start(stamp);
            int entries = random.nextInt(1, 12);
            int staying = random.nextInt(entries + 1);
            long first = stamp;
            for (int entry = 1; entry <= entries; entry++) {
                long changes = random.nextLong();
                undoing.apply(changes);
                undoLog.endEntry(first + entry);
                undoLog.forgetUpTo(first + random.nextInt(Math.min(entry, staying) + 1));
                if (entry <= staying) {
                    plain.apply(changes);
                }
            }
            stamp = first + staying;
            undoLog.undoAfter(stamp);

            assertThat(new StateBytes(undoing.memory).differencesFrom(new StateBytes(plain.memory)))
                    .isEmpty();
            assertThat(undoing.lookUpAll().equals(plain.lookUpAll())).isTrue();
            if (random.nextBoolean()) {
                undoLog.stop();
            }
        }
    }

    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void aSnapshotFromBeforeTheUndoneEntriesGoesOn(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Machine machine = new Machine();
        random.longs(20).forEach(machine::apply);
        StateBytes captured = new StateBytes(machine.memory);
        MemoryImage image = new MemoryImage(machine.memory);
        UndoLog undoLog = machine.memory.undoLog();
        undoLog.start(0);
        for (long stamp = 1; stamp < 20; stamp++) {
            machine.apply(random.nextLong());
            undoLog.endEntry(stamp);
            machine.apply(random.nextLong());
            undoLog.endEntry(stamp + 1);
            image.sweepChunk();
            undoLog.undoAfter(stamp);
        }

        Machine loaded = new Machine();
        image.restore(loaded.memory);
        assertThat(new StateBytes(loaded.memory).differencesFrom(captured)).isEmpty();
    }

    @Test
    void rulesThatAreUndoneLeaveTheirTablesOutOfSnapshotsAgain() {
        Memory memory = new Memory();
        Rules rules = new Rules(memory);
        RecordTable added = memory.addedIn(Rulebook.LATEST).newTable(1);
        rules.begin(Rulebook.V0_6);
        StateBytes before = new StateBytes(memory);
        memory.undoLog().start(1);
        rules.begin(Rulebook.LATEST);
        added.set(added.insert(1, 2), 0, 3);
        memory.undoLog().endEntry(2);

        memory.undoLog().undoAfter(1);

        assertThat(new StateBytes(memory).differencesFrom(before)).isEmpty();
    }

    @Test
    void itHoldsOnlyWhatHasNotCommitted() {
        Machine machine = new Machine();
        UndoLog undoLog = machine.memory.undoLog();
        undoLog.start(0);
        for (long stamp = 1; stamp <= 50; stamp++) {
            machine.apply(stamp);
            undoLog.endEntry(stamp);
        }
        long all = undoLog.bytes();

        undoLog.forgetUpTo(25);
        assertThat(undoLog.bytes()).isBetween(1L, all - 1);
        undoLog.forgetUpTo(50);
        assertThat(undoLog.bytes()).isZero();
    }

    @Test
    void aFinalEntryAndAChangeOutsideAnyEntryStopTheProcess() {
        Machine machine = new Machine();
        UndoLog undoLog = machine.memory.undoLog();
        undoLog.start(0);
        machine.apply(1);
        undoLog.endEntry(1);
        undoLog.forgetUpTo(1);
        assertThatIllegalStateException().isThrownBy(() -> undoLog.undoAfter(0)).withMessageContaining("not final");

        machine.apply(2);
        assertThatIllegalStateException()
                .isThrownBy(() -> undoLog.undoAfter(1))
                .withMessageContaining("belongs to an entry");
    }
}
