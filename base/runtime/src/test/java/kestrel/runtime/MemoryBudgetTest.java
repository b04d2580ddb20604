package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.platform.MemoryBudget;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    /** What waits in connections may take 64 MiB, and strangers and answers 24 each. */
    private final MemoryBudget budget = new MemoryBudget(384 * MIB, false);

    private final List<String> evicted = new ArrayList<>();

    @Test
    void theKeyThatHoldsMostLosesItsLargestConnectionEvenIfAnotherKeysIsLarger() {
        hold("hog", "small", MIB);
        IntStream.range(0, 5).forEach(i -> hold("hog", "large-" + i, 7 * MIB + i * 100_000L));
        assertThat(evicted).isEmpty();

        assertThat(hold("modest", "largest", 22 * MIB).isEvicted()).isFalse();
        assertThat(evicted).containsExactly("large-4");
    }

    @Test
    void whatIsGivenBackCanBeUsedAgain() {
        for (int i = 0; i < 10_000; i++) {
            hold("key", "closed", 50 * MIB).close();
        }
        MemoryBudget.Meter meter = hold("key", "drained", 0).newMeter();
        assertThat(meter.set(50 * MIB)).isTrue();
        assertThat(meter.set(0)).isTrue();
        hold("key", "next", 50 * MIB);
        assertThat(evicted).isEmpty();
    }

    @Test
    void aKeyCannotOutrunTheClosingOfItsEvictedConnections() {
        List<MemoryBudget.Holder> holders =
                Stream.generate(() -> hold("hog", "hog", 8 * MIB)).limit(12).toList();
        assertThat(holders).filteredOn(holder -> !holder.isEvicted()).hasSize(7);

        assertThat(hold("hog", "more", MIB / 4).isEvicted()).isTrue();
        assertThat(hold("other", "other", MIB / 4).isEvicted()).isFalse();
    }

    @Test
    void strangersMakeRoomForEachOtherLargestFirstThenOldestAndCostNoKeyAnything() {
        hold("key", "key", 50 * MIB);
        budget.open(() -> evicted.add("oldest"));
        assertThat(budget.open(() -> evicted.add("large")).newMeter().set(100_000))
                .isTrue();

        while (evicted.size() < 3) {
            budget.open(() -> evicted.add("later"));
        }

        assertThat(evicted).containsExactly("large", "oldest", "later");
        for (int i = 0; i < 2000; i++) {
            assertThat(budget.open(() -> {}).isEvicted()).isFalse();
        }
    }

    @Test
    void strangersMakeRoomWhenFilesRunShortAndKeysMayCountOnTheirs() {
        List<Integer> gone = new ArrayList<>();
        AtomicInteger opened = new AtomicInteger();
        MemoryBudget few = new MemoryBudget(384 * MIB, false, () -> 100 - opened.get() + gone.size());
        while (opened.get() < 103) {
            int number = opened.incrementAndGet();
            few.open(() -> gone.add(number));
        }

        assertThat(gone).containsExactly(1, 2, 3);
        assertThat(few.filesForKeys()).isEqualTo(100);
    }

    @Test
    void theLargestConnectionIsFoundByWhatItHoldsNow() {
        MemoryBudget.Meter shrunk = hold("hog", "shrunk", 0).newMeter();
        MemoryBudget.Meter grown = hold("hog", "grown", 0).newMeter();
        assertThat(shrunk.set(30 * MIB)).isTrue();
        hold("hog", "first", 31 * MIB);
        assertThat(shrunk.set(MIB)).isTrue();

        assertThat(grown.set(60 * MIB)).isFalse();
        assertThat(evicted).containsExactly("first", "grown");
    }

    @Test
    void keysThatTakeAllTheyCanLeaveRoomForOneThatHoldsLittle() {
        for (int key = 0; key < 10; key++) {
            while (budget.answers().tryTake("hog-" + key, MIB)) {
                assertThat(evicted).isEmpty();
            }
        }
        assertThat(budget.answers().tryTake("modest", 100_000)).isTrue();
        assertThat(budget.answers().tryTake("hog-0", 100_000)).isFalse();
    }

    @Test
    void theUsualHeapTakesAllTheConnectionsThatAKeyMayHave() {
        MemoryBudget usual = new MemoryBudget(6000 * MIB, true);
        for (int i = 0; i < 17_500 + 8750; i++) {
            assertThat(usual.open(() -> evicted.add("any")).tryAdmit("key", usual.connectionBytes()))
                    .isTrue();
        }
        assertThat(evicted).isEmpty();
    }

    private MemoryBudget.Holder hold(String keyId, String name, long bytes) {
        MemoryBudget.Holder holder =
                Objects.requireNonNull(budget.tryOpen(keyId, budget.connectionBytes(), () -> evicted.add(name)));
        var _ = holder.newMeter().set(bytes);
        return holder;
    }

    @Test
    void aGatewayCountsOnNoMoreThanItIsAllowed() {
        assertThat(MemoryBudget.usableBytes(6L << 30, 0)).isEqualTo(6L << 30);
        assertThat(MemoryBudget.usableBytes(6L << 30, 1 << 30)).isEqualTo(1 << 30);
        assertThat(MemoryBudget.usableBytes(6L << 30, 1)).isEqualTo(384 << 20);
        assertThat(MemoryBudget.usableBytes(1 << 30, 6L << 30)).isEqualTo(1 << 30);
    }
}
