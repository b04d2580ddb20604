package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class RecordTableTest {
    /** A random hash puts four in a bucket on average just before it splits, and this many about never. */
    private static final int MAX_IN_BUCKET = 25;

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
            if (round % 10 == 9) {
                image.sweepChunk();
            }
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
    void aSnapshotLeavesOutTheIndexSoDifferentSaltsGiveTheSamePages() {
        List<List<Long>> saved = new ArrayList<>();
        for (long salt = 1; salt <= 2; salt++) {
            Memory memory = new Memory();
            RecordTable table = memory.newTable(2);
            memory.salt(salt);
            churn(table, new HashMap<>(), new Random(1), 8_000, 20_000);
            List<Long> words = new ArrayList<>();
            memory.startCapture(new Encoder())
                    .sweep((_, _, page, at) ->
                            Arrays.stream(page, at, at + LongArray.PAGE_WORDS).forEach(words::add));
            saved.add(words);
        }

        assertThat(saved.getFirst()).isNotEmpty().isEqualTo(saved.getLast());
    }

    @Example
    void aLargeTableThatSeveralThreadsIndexedFindsAndRemovesEveryRecord() {
        int count = 700_000;
        Memory memory = new Memory();
        RecordTable table = memory.newTable(2);
        for (int key = 1; key <= count; key++) {
            table.insert(key, key % 7);
        }
        for (int slot = 5; slot <= count; slot += 5) {
            table.remove(slot);
        }
        Memory reloaded = new Memory();
        RecordTable copy = reloaded.newTable(2);

        new MemoryImage(memory).restore(reloaded);

        int wrong = 0;
        for (int key = 1; key <= count; key++) {
            int slot = copy.find(key, key % 7);
            wrong += slot == (key % 5 == 0 ? RecordTable.NONE : key) ? 0 : 1;
            if (slot != RecordTable.NONE) {
                copy.remove(slot);
            }
            wrong += copy.find(key, key % 7) == RecordTable.NONE ? 0 : 1;
        }
        assertThat(wrong).isZero();
        assertThat(copy.size()).isZero();
    }

    @Example
    void aSnapshotThatLacksRecordsIsNotLoaded() {
        Memory memory = new Memory();
        memory.newTable(2).insert(1, 2);
        Encoder counters = new Encoder();
        memory.startCapture(counters);
        Memory reloaded = new Memory();
        reloaded.newTable(2);

        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> reloaded.finishLoad(new Decoder().wrap(counters)));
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

    @Property(tries = 10)
    void keysThatAllShareABucketStillWork(@ForAll long seed) {
        RecordTable table = new Memory().newTable(2);
        List<Key> keys = colliding(table);
        Random random = new Random(seed);
        Map<Key, Row> model = new HashMap<>();

        churn(table, model, random, () -> keys.get(random.nextInt(keys.size())), 5_000);

        assertThat(contents(table)).isEqualTo(model);
    }

    @Property(tries = 10)
    void aSaltScattersKeysThatWerePickedToCollideAndSurvivesASnapshot(@ForAll @LongRange(min = 1) long salt) {
        Memory memory = new Memory();
        RecordTable table = memory.newTable(2);
        List<Key> keys = colliding(table);
        memory.salt(salt);
        keys.forEach(key -> table.insert(key.a, key.b));
        Memory reloaded = new Memory();
        RecordTable copy = reloaded.newTable(2);
        new MemoryImage(memory).restore(reloaded);

        assertThat(fullestBucket(copy)).isLessThan(MAX_IN_BUCKET);
        assertThat(keys).allMatch(key -> copy.find(key.a, key.b) != RecordTable.NONE);
    }

    @Property
    void idsWithAnyStrideSpreadOut(@ForAll @IntRange(max = 48) int shift) {
        RecordTable table = new Memory().newTable(0);
        for (long id = 0; id < 20_000; id++) {
            table.insert(1 + id % 3, id << shift);
        }
        assertThat(fullestBucket(table)).isLessThan(MAX_IN_BUCKET);
    }

    @Example
    void aLookaheadNeverDeniesAKeyThatWasInsertedSinceItsFetch() {
        RecordTable table = new Memory().newTable(1);
        Lookahead lookahead = new Lookahead(table);
        int denied = 0;
        for (int first = 0; first < 20_000; first += 10) {
            IntStream.range(first, first + 10).forEach(key -> lookahead.addKey(key, 0));
            lookahead.fetchBuckets();
            lookahead.clear();
            for (int number = 0; number < 10; number++) {
                denied += lookahead.mayHold(number) ? 0 : 1;
                table.insert((long) first + number, 0);
                assertThat(IntStream.rangeClosed(0, number).allMatch(lookahead::mayHold))
                        .isTrue();
            }
        }
        assertThat(denied).isGreaterThan(1000);
    }

    @Example
    void aLookaheadTakesAnyKeysAndSlotsAndChangesNothing() {
        RecordTable table = new Memory().newTable(2);
        Map<Key, Row> model = new HashMap<>();
        churn(table, model, new Random(1), 500, 2_000);
        Lookahead lookahead = new Lookahead(table);

        for (int i = 0; i < 10 * Lookahead.GROUP; i++) {
            lookahead.addKey(i, 0);
            lookahead.addSlot(i * 0x9E37_79B9);
        }
        int slots = lookahead.slotCount();
        lookahead.fetchBuckets();
        lookahead.fetchRecords();
        lookahead.fetchForRemoval(slots);

        assertThat(contents(table)).isEqualTo(model);
    }

    private static List<Key> colliding(RecordTable table) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> (table.hash.of(1, id) & 0xFF) == 0)
                .limit(100)
                .mapToObj(id -> new Key(1, id))
                .toList();
    }

    private static long fullestBucket(RecordTable table) {
        return Collections.max(IntStream.range(1, table.slotLimit())
                .boxed()
                .collect(Collectors.groupingBy(
                        slot -> table.bucketHolding(table.readCovered(slot)), Collectors.counting()))
                .values());
    }

    private static void churn(RecordTable table, Map<Key, Row> model, Random random, int keys, int steps) {
        Supplier<Key> picks = () -> new Key(random.nextInt(keys) - 1L, random.nextBoolean() ? 0 : Long.MIN_VALUE);
        churn(table, model, random, picks, steps);
    }

    private static void churn(RecordTable table, Map<Key, Row> model, Random random, Supplier<Key> picks, int steps) {
        for (int step = 0; step < steps; step++) {
            Key key = picks.get();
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
