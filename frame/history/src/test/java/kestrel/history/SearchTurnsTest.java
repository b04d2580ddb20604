package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.pipeline.mesh.Mesh;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

/** Every step of a search takes a millisecond of a clock that only they move. */
class SearchTurnsTest implements Worker {
    private static final long STEP_NANOS = 1_000_000;
    private static final int TURN_STEPS = (int) (SearchTurns.TURN_NANOS / STEP_NANOS);

    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<Asked> answered = new ArrayList<>();
    private long nanos;
    private final SearchTurns turns = new SearchTurns(() -> this, () -> nanos);

    @Test
    void aKeyThatAsksLittleWaitsForOneTurnOfAnotherThatAsksThroughManyGateways() {
        for (int i = 0; i < 300; i++) {
            ask("heavy", "gateway-" + i % 8, 100);
        }
        for (int round = 0; round < 20; round++) {
            long before = nanos;
            Asked light = ask("light", "gateway-0", 1);
            workUntil(light);
            assertThat(light.said).isEqualTo(Historian.Answer.FOUND);
            assertThat(nanos - before).isLessThanOrEqualTo(SearchTurns.TURN_NANOS + STEP_NANOS);
        }
    }

    @Test
    void keysShareTheWorkersTimeAndNotItsTurns() {
        List<Asked> quick = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            quick.add(ask("quick", "gateway-0", 1));
        }
        Asked slow = ask("slow", "gateway-0", 900);

        workUntil(quick.getLast());

        assertThat(slow.steps).isBetween(200 - 2 * TURN_STEPS, 200 + 2 * TURN_STEPS);
    }

    @Test
    void aKeyLeavesPlacesForTheOthers() {
        for (int i = 0; i < 2 * SearchTurns.MAX_QUESTIONS; i++) {
            ask("heavy", "gateway-0", 1);
        }
        assertThat(answered).hasSizeGreaterThan(SearchTurns.MAX_QUESTIONS).allMatch(Asked::isPutOff);

        Asked light = ask("light", "gateway-0", 1);
        workUntil(light);

        assertThat(light.said).isEqualTo(Historian.Answer.FOUND);
    }

    @Test
    void aSearchStopsWhenItsCallerHasGone() {
        Asked running = ask("one", "gateway-0", Integer.MAX_VALUE);
        Asked queued = ask("two", "gateway-0", Integer.MAX_VALUE);
        running.isWaiting = false;
        queued.isWaiting = false;

        workUntil(queued);

        assertThat(tasks).isEmpty();
        assertThat(List.of(running.steps, queued.steps)).containsExactly(1, 0);
    }

    @Test
    void oneThatCannotEndItsPageIsToldToAndThenGivenUp() {
        Asked endless = ask("one", "gateway-0", Integer.MAX_VALUE);

        workUntil(endless);

        assertThat(endless.isPageDue).isTrue();
        assertThat(endless.isPutOff()).isTrue();
        assertThat(nanos).isEqualTo(endless.patienceNanos());
    }

    @Test
    void anOverloadGetsAsManyAnswersAsTheWorkerCanGive() {
        int steps = 40;
        for (int i = 0; i < 3000; i++) {
            ask("heavy", "gateway-0", steps, true);
            if (i % 3 == 0) {
                tasks.remove().run();
            }
        }

        assertThat(answered)
                .filteredOn(asked -> asked.said == Historian.Answer.FOUND)
                .hasSize(1000)
                .allMatch(asked -> asked.answeredNanos - asked.askedNanos < asked.patienceNanos());
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> done) {
        tasks.add(() -> done.accept(task.get()));
    }

    @Override
    public void drain() {}

    private void workUntil(Asked asked) {
        while (!answered.contains(asked)) {
            tasks.remove().run();
        }
    }

    private Asked ask(String key, String gateway, int steps) {
        return ask(key, gateway, steps, false);
    }

    private Asked ask(String key, String gateway, int steps, boolean takesOneTurn) {
        Asked[] made = new Asked[1];
        Mesh.Caller caller = new Mesh.Caller() {
            @Override
            public String peer() {
                return gateway;
            }

            @Override
            public boolean isWaiting() {
                return made[0].isWaiting;
            }

            @Override
            public void answer(Encoder answer) {
                made[0].said = new Decoder().wrap(answer).code(Historian.Answer.values());
                made[0].answeredNanos = nanos;
                answered.add(made[0]);
            }
        };
        made[0] = new Asked(caller, key, steps);
        made[0].takesOneTurn = takesOneTurn;
        turns.add(made[0]);
        return made[0];
    }

    private final class Asked extends Question {
        final String key;
        final int neededSteps;
        int steps;
        long answeredNanos;
        boolean takesOneTurn;
        boolean isWaiting = true;
        Historian.Answer said = Historian.Answer.FAILED;

        Asked(Mesh.Caller caller, String key, int neededSteps) {
            super(caller, nanos);
            this.key = key;
            this.neededSteps = neededSteps;
        }

        boolean isPutOff() {
            return said == Historian.Answer.LATER;
        }

        @Override
        String keyId() {
            return key;
        }

        @Override
        long patienceNanos() {
            return Search.ACCOUNT_PATIENCE_NANOS;
        }

        @Override
        boolean work() {
            do {
                assertThat(++steps).as("the search stops in the end").isLessThan(100_000);
                nanos += STEP_NANOS;
                turns.step(nanos);
            } while (steps < neededSteps && (takesOneTurn || !isTurnOver));
            return steps == neededSteps;
        }

        @Override
        void writeAnswer(Encoder out) {
            out.code(Historian.Answer.FOUND);
        }
    }
}
