package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ChunkPoolTest {
    private static final int ROWS_PER_MIB = 1 << 17;
    private static final int ROOM_MIB = 96;

    @BeforeEach
    void limit() {
        System.gc();
        ChunkPool.tend();
        ChunkPool.limit(ChunkPool.usedBytes() + (ROOM_MIB << 20), System::gc);
    }

    @AfterEach
    void liftLimit() {
        ChunkPool.limit(Long.MAX_VALUE, System::gc);
    }

    @Test
    void droppedTablesMakeRoomAndLeaveNoTrace() {
        LongArray kept = filled(8, -1);
        for (int round = 1; round <= 10; round++) {
            filled(ROOM_MIB / 3, round);
        }
        assertThat(IntStream.range(0, 8 * ROWS_PER_MIB).allMatch(row -> kept.get(row) == -1))
                .isTrue();
    }

    @Test
    void aCaptureKeepsTheChunksOfAMemoryThatIsDropped() {
        MemoryImage image = imageOfOneRow(7);
        for (int round = 1; round <= 5; round++) {
            filled(ROOM_MIB / 3, round);
        }
        Memory target = new Memory();
        LongArray restored = target.newArray();
        image.restore(target);
        assertThat(restored.get(0)).isEqualTo(7);
    }

    @Test
    void moreIsWarmedAheadOfTablesThatGrowFast() {
        liftLimit();
        LongArray grown = filled((int) (ChunkPool.warmBytes() >> 20) + 10, 1);

        ChunkPool.tend();

        assertThat(ChunkPool.warmBytes()).isGreaterThan(36 << 20);
        assertThat(grown.get(0)).isOne();
    }

    @Test
    void tablesCannotOutgrowTheLimit() {
        assertThatThrownBy(() -> filled(2 * ROOM_MIB, 1)).isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void aFieldOrSlotBeyondTheTableIsRefused() {
        RecordTable table = new Memory().newTable(2);
        int slot = table.insert(1, 1);
        assertThatThrownBy(() -> table.set(slot, 2, 1)).hasMessageContaining("a field lies within its row");
        assertThatThrownBy(() -> table.get(slot, -1)).hasMessageContaining("a field lies within its row");
        assertThatThrownBy(() -> table.set(1 << 20, 0, 1)).hasMessageContaining("its table has given out");
        assertThatThrownBy(() -> table.set(-1, 0, 1)).hasMessageContaining("its table has given out");
        assertThatThrownBy(() -> table.get(-1, 0)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void aHandleReachesOnlyItsRowAndWritesOnlyAfterAnEdit() {
        RecordTable table = new Memory().newTable(2);
        int slot = table.insert(1, 1);
        RecordTable.setField(table.edit(slot), 1, 5);
        assertThatThrownBy(() -> RecordTable.setField(table.edit(slot), 2, 1)).hasMessageContaining("a handle");
        assertThatThrownBy(() -> RecordTable.setField(table.read(slot), 1, 1)).hasMessageContaining("a handle");
        assertThatThrownBy(() -> RecordTable.field(table.read(slot), -1)).hasMessageContaining("a handle");
        assertThatThrownBy(() -> RecordTable.field(slot, 0)).hasMessageContaining("a handle");
        assertThat(table.get(slot, 1)).isEqualTo(5);
    }

    private static MemoryImage imageOfOneRow(long value) {
        Memory memory = new Memory();
        memory.newArray().set(0, value);
        return new MemoryImage(memory);
    }

    private static LongArray filled(int mib, long value) {
        LongArray array = new Memory().newArray();
        assertThat(IntStream.range(0, mib * ROWS_PER_MIB).allMatch(row -> array.add(row, value) == value))
                .isTrue();
        return array;
    }
}
