package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RecordTableTest {
    private record Key(long a, long b) {}

    private record Row(int slot, long value) {}

    @Property(tries = 40)
    void behavesLikeAHashMap(@ForAll long seed, @ForAll @IntRange(min = 1, max = 8_000) int keys) {
        RecordTable table = new Memory().newTable(2);
        Map<Key, Row> model = new HashMap<>();

        churn(table, model, new Random(seed), keys, 20_000);

        assertThat(contents(table)).isEqualTo(model);
        assertThat(table.size()).isEqualTo(model.size());
        assertThat(table.slotLimit()).as("freed slots are used again").isLessThanOrEqualTo(keys * 2 + 1);
    }

    @Property(tries = 20)
    void aCaptureHoldsTheTableAsItWasWhileWritesGoOn(@ForAll long seed) {
        Memory memory = new Memory();
        RecordTable table = memory.newTable(2);
        Map<Key, Row> model = new HashMap<>();
        churn(table, model, new Random(seed), 8_000, 8_000);
        Map<Key, Row> atCapture = new HashMap<>(model);

        MemoryImage image = new MemoryImage(memory);
        for (int round = 0; round < 50; round++) {
            churn(table, model, new Random(seed + round), 16_000, 200);
            memory.sweep(2);
        }
        Memory reloaded = new Memory();
        RecordTable copy = reloaded.newTable(2);
        image.restore(reloaded);

        assertThat(contents(copy)).isEqualTo(atCapture);
        for (int round = 0; round < 50; round++) {
            churn(copy, atCapture, new Random(seed + round), 16_000, 200);
        }
        assertThat(contents(copy)).as("the same calls give the same slots").isEqualTo(model);
    }

    @Example
    void refusesOverflowAndASecondRemoval() {
        RecordTable table = new Memory().newTable(1);
        int slot = table.insert(1, 2);
        table.set(slot, 0, Long.MAX_VALUE);

        assertThatExceptionOfType(ArithmeticException.class).isThrownBy(() -> table.add(slot, 0, 1));
        assertThat(table.get(slot, 0)).isEqualTo(Long.MAX_VALUE);
        table.remove(slot);
        assertThatIllegalStateException().isThrownBy(() -> table.remove(slot));
    }

    private static void churn(RecordTable table, Map<Key, Row> model, Random random, int keys, int steps) {
        for (int step = 0; step < steps; step++) {
            Key key = new Key(random.nextInt(keys) - 1L, random.nextBoolean() ? 0 : Long.MIN_VALUE);
            Row row = model.get(key);
            assertThat(table.find(key.a, key.b)).isEqualTo(row == null ? RecordTable.NONE : row.slot);
            if (random.nextInt(3) > 0) {
                int slot = table.findOrInsert(key.a, key.b);
                int delta = random.nextInt();
                table.add(slot, 1, delta);
                model.put(key, row == null ? new Row(slot, delta) : new Row(row.slot, row.value + delta));
            } else if (row != null) {
                table.remove(row.slot);
                model.remove(key);
            }
        }
    }

    private static Map<Key, Row> contents(RecordTable table) {
        Map<Key, Row> all = new HashMap<>();
        for (int slot = 1; slot < table.slotLimit(); slot++) {
            if (table.inUse(slot)) {
                all.put(new Key(table.keyA(slot), table.keyB(slot)), new Row(slot, table.get(slot, 1)));
            }
        }
        return all;
    }
}
