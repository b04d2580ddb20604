package kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SideTasksTest {
    private final SideTasks tasks = new SideTasks();
    private final List<Integer> ran = new ArrayList<>();

    @Test
    void withNoSpareThreadTheMachineRunsOnlyWhatItNeeds() {
        tasks.add(() -> ran.add(1));
        long second = tasks.add(() -> ran.add(2));
        tasks.add(() -> ran.add(3));

        tasks.finish(second);
        assertThat(ran).containsExactly(1, 2);
        tasks.finishAll();
        assertThat(ran).containsExactly(1, 2, 3);
    }

    @Test
    void threadsThatRaceRunEachTaskOnceAndInOrder() {
        List<Integer> numbers = IntStream.range(0, 50_000).boxed().toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
            tasks.offerTo(work -> {
                threads.execute(() -> {
                    var _ = work.getAsBoolean();
                });
                return true;
            });
            numbers.forEach(number -> tasks.add(() -> ran.add(number)));
            tasks.finishAll();
            assertThat(ran.equals(numbers)).isTrue();
        }
    }

    @Test
    void aFailureOnTheSpareThreadIsThrownAtTheMachineAndNothingRunsAfterIt() {
        tasks.offerTo(BooleanSupplier::getAsBoolean);
        tasks.add(() -> Invariant.check(false, "a task holds"));

        assertThatThrownBy(() -> tasks.add(() -> ran.add(1))).hasMessageContaining("a task holds");
        assertThatThrownBy(tasks::finishAll).hasMessageContaining("a task holds");
        assertThat(ran).isEmpty();
    }
}
