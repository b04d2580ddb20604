package kestrel.simulator;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.platform.RarePath;

/**
 * How one seed went.
 *
 * @param failure empty unless it failed
 * @param fingerprint the same for every run of the seed on the same code
 */
public record Result(
        long seed,
        Ending ending,
        String failure,
        Duration simulated,
        long accepted,
        long fills,
        Map<Fault, Long> faults,
        Map<RarePath, Long> rarePaths,
        long fingerprint) {
    private static final int STACK_LINES = 10;

    public enum Ending {
        /** The cluster recovered, and the checker passed everything that clients saw. */
        CHECKED,
        /** As {@link #CHECKED}, but the checker heard only what came before a gap that no {@link Hindsight} could fill. */
        PARTLY_CHECKED,
        /** More was broken than the design survives, and the cluster gave no wrong answer. */
        STAYED_DOWN,
        FAILED
    }

    public boolean failed() {
        return ending == Ending.FAILED;
    }

    static String explain(RuntimeException failure) {
        Throwable origin = failure.getCause() != null ? failure.getCause() : failure;
        return (failure instanceof Failure ? failure.getMessage() : failure.toString())
                + Arrays.stream(origin.getStackTrace())
                        .limit(STACK_LINES)
                        .map(line -> "\n    at " + line)
                        .collect(Collectors.joining());
    }
}
