package kestrel.simulator;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import kestrel.simworld.World;

/**
 * Runs a scripted story until something happens, and fails the run if that takes too long.
 *
 * @param step advances the world a little, with the story's own checks
 * @param state describes the story for the failure's message
 */
record Waits(World world, Duration limit, Runnable step, Supplier<String> state) {
    /** Asks again after each failure, for as long as the limit allows. */
    <T> T answer(Supplier<CompletableFuture<T>> question) {
        long deadline = world.nanos() + limit.toNanos();
        CompletableFuture<T> asked;
        do {
            asked = question.get();
            await("an answer", asked::isDone);
        } while (asked.isCompletedExceptionally() && world.nanos() < deadline);
        return asked.join();
    }

    void await(String goal, BooleanSupplier isReached) {
        long deadline = world.nanos() + limit.toNanos();
        do {
            if (world.nanos() > deadline) {
                throw new Failure("no progress: waited in vain for " + goal + state.get());
            }
            step.run();
        } while (!isReached.getAsBoolean());
    }
}
