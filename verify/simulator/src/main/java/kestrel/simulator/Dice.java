package kestrel.simulator;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Random choices and delays for the simulator. They depend only on the generator that is passed, so a seed replays
 * exactly.
 */
final class Dice {
    private Dice() {}

    static <T> T pick(RandomGenerator random, List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    /** Spread evenly over the orders of magnitude, since a race of a millisecond matters as much as one of a second. */
    static Duration millis(RandomGenerator random, double least, double most) {
        return Duration.ofNanos((long) (1e6 * least * StrictMath.pow(most / least, random.nextDouble())));
    }

    /** The wait for the next of some events that come at random. */
    static long gapNanos(RandomGenerator random, Duration mean) {
        return (long) (mean.toNanos() * -StrictMath.log(1 - random.nextDouble()));
    }
}
