package kestrel.matching;

import static kestrel.state.RecordTable.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.Rules;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LevelsTest {
    private static final int LADDER = 3;

    private final Memory memory = new Memory();
    private final Rules rules = new Rules(memory);
    private final Levels levels = new Levels(memory, rules);

    @Property(tries = 30)
    void keepsTheOrderOfASortedSet(@ForAll long seed) {
        Random random = new Random(seed);
        Memory fresh = new Memory();
        Levels levels = new Levels(fresh, new Rules(fresh));
        TreeSet<Long> model = new TreeSet<>();
        for (int step = 0; step < 5_000; step++) {
            long rank = random.nextLong(1, 1_000);
            int level = levels.findOrInsert(LADDER, rank);
            if (!model.add(rank)) {
                levels.remove(level);
                model.remove(rank);
            }
            assertThat(levels.rank(levels.best(LADDER))).isEqualTo(model.isEmpty() ? 0 : model.first());
        }

        List<Long> ranks = new ArrayList<>();
        for (int level = levels.best(LADDER); level != NONE; level = levels.after(level)) {
            ranks.add(levels.rank(level));
        }
        assertThat(ranks).containsExactlyElementsOf(model);
        assertBalanced(levels, model.size());
    }

    /** The rules begin on a book that has levels, and ranks reach both ends of a side's range. */
    @Property(tries = 100)
    void pagesAndLoneLevelsKeepOneOrder(@ForAll long seed) {
        Random random = new Random(seed);
        Memory fresh = new Memory();
        Rules later = new Rules(fresh);
        Levels mixed = new Levels(fresh, later);
        int range = new int[] {70, 1_000, 20_000}[random.nextInt(3)];
        long lowest = new long[] {1, -range, -Long.MAX_VALUE, Long.MAX_VALUE - range + 1}[random.nextInt(4)];
        int rulesAt = random.nextInt(200);
        TreeSet<Long> model = new TreeSet<>();
        int paged = 0;
        for (int step = 0; step < 4_000; step++) {
            if (step == rulesAt) {
                later.begin(Rulebook.V0_6);
            }
            boolean drains = step / 500 % 2 == 1 && !model.isEmpty();
            long rank = drains ? model.first() : lowest + random.nextInt(range);
            assertThat(mixed.find(LADDER, rank) != NONE).isEqualTo(model.contains(rank));
            int level = mixed.findOrInsert(LADDER, rank);
            assertThat(mixed.rank(level)).isEqualTo(rank);
            paged += LevelPages.holds(level) ? 1 : 0;
            long next = Objects.requireNonNullElse(model.higher(rank), 0L);
            assertThat(mixed.rank(mixed.after(level))).isEqualTo(next);
            if (model.add(rank)) {
                assertThat(mixed.last(level)).isEqualTo(NONE);
                mixed.append(level, LADDER, 1, 0);
            } else {
                mixed.remove(level);
                model.remove(rank);
            }
            assertThat(mixed.rank(mixed.after(LADDER, rank))).isEqualTo(next);
            assertThat(mixed.rank(mixed.best(LADDER))).isEqualTo(model.isEmpty() ? 0 : model.first());
        }
        assertThat(paged).isPositive();
    }

    @Example
    void scatteredPricesTakeOnlySoManyPages() {
        rules.begin(Rulebook.V0_6);
        int paged = 0;
        for (long rank = 10_000 * LevelPages.TICKS; rank > 0; rank -= LevelPages.TICKS) {
            paged += LevelPages.holds(levels.findOrInsert(LADDER, rank)) ? 1 : 0;
        }
        assertThat(paged).isEqualTo(2047);
        for (long rank = LevelPages.TICKS; rank <= 10_000 * LevelPages.TICKS; rank += LevelPages.TICKS) {
            assertThat(levels.rank(levels.best(LADDER))).isEqualTo(rank);
            levels.remove(levels.best(LADDER));
        }
        assertThat(LevelPages.holds(levels.findOrInsert(LADDER, 1))).isTrue();
    }

    @Example
    void staysShallowWhenPricesOnlyRiseAndTheBestKeepsLeaving() {
        for (long rank = 1; rank <= 100_000; rank++) {
            levels.findOrInsert(LADDER, rank);
        }
        assertBalanced(levels, 100_000);
        for (int removed = 0; removed < 99_990; removed++) {
            levels.remove(levels.best(LADDER));
        }
        assertBalanced(levels, 10);
    }

    private static void assertBalanced(Levels levels, int size) {
        double log2 = Math.log(size + 2) / Math.log(2);
        assertThat((double) levels.depth(LADDER)).isBetween(log2 - 1, 1.45 * log2);
    }
}
