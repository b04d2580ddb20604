package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FillLimitsTest {
    private static final long WINDOW_MICROS = 1000;
    private static final long MOST = 30;

    private record Fill(int account, long micros, long amount) {}

    private final Memory memory = new Memory();
    private final FillLimits limits = new FillLimits(memory);
    private final List<Fill> all = new ArrayList<>();

    /** The first are counted as an earlier release did. */
    @Test
    void fillsInAnyOrderTripALimitJustWhenSomeWindowReachesIt() {
        SplittableRandom random = new SplittableRandom(1);
        List.of(0, 1, 2).forEach(account -> limits.set(account, 0, MOST, 1));
        int trips = 0;
        long bytes = 0;
        for (long now = 10_000; now < 10_000_000; now += 100L * random.nextInt(4)) {
            boolean inOrder = now < 20_000;
            Fill fill =
                    new Fill(random.nextInt(3), now - (inOrder ? 0 : 100L * random.nextInt(40)), random.nextInt(1, 9));
            all.add(fill);
            boolean tripped = inOrder
                    ? limits.count(fill.account, 0, fill.amount, fill.micros)
                    : limits.countInAnyOrder(fill.account, 0, fill.amount, fill.micros, now - 4000);

            assertThat(tripped).isEqualTo(all.stream().anyMatch(last -> sumUpTo(last) >= MOST));
            if (tripped) {
                trips++;
                limits.set(fill.account, 0, MOST, 1);
                all.removeIf(each -> each.account == fill.account);
            }
            bytes = now < 100_000 ? memory.bytes() : bytes;
        }
        assertThat(trips).isGreaterThan(500);
        assertThat(memory.bytes()).as("old fills are forgotten").isLessThanOrEqualTo(2 * bytes);
    }

    @Test
    void aFillThatVeryManyHaveOvertakenStillCounts() {
        int others = 3 * FillLimits.MAX_OVERTAKING_FILLS;
        limits.set(1, 0, others + 2, 1000);
        for (int fill = 0; fill < others; fill++) {
            limits.countInAnyOrder(1, 0, 1, 100 + fill, 0);
        }
        assertThat(limits.countInAnyOrder(1, 0, 1, 1, 0)).isFalse();
        assertThat(limits.countInAnyOrder(1, 0, 1, 2, 0)).isTrue();
    }

    private long sumUpTo(Fill last) {
        return all.stream()
                .filter(each -> each.account == last.account)
                .filter(each -> each.micros <= last.micros && each.micros > last.micros - WINDOW_MICROS)
                .mapToLong(Fill::amount)
                .sum();
    }
}
