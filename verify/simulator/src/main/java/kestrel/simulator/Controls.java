package kestrel.simulator;

import java.util.Set;
import java.util.SplittableRandom;
import kestrel.protocol.Allowance;

/**
 * Which optional trading features a simulated run's traders use, such as order options, mass cancels and limits on
 * their key. They draw from a random stream of their own, so that a seed has the same cluster and faults with and
 * without them.
 *
 * @param used false leaves plain orders, cancels and replaces, each with a fresh id
 * @param allowance of the traders' key
 */
record Controls(boolean used, Allowance allowance, SplittableRandom random, Set<Feature> features) {
    static Controls draw(long seed) {
        SplittableRandom random = new SplittableRandom(Long.reverse(seed));
        boolean used = random.nextInt(4) > 0;
        int rate = used && random.nextInt(4) == 0 ? random.nextInt(30, 200) : 0;
        int openOrders = used && random.nextInt(4) == 0 ? random.nextInt(2, 12) : 0;
        return new Controls(used, new Allowance(rate, openOrders), random, Set.of());
    }

    static Controls none() {
        return new Controls(false, Allowance.UNLIMITED, new SplittableRandom(0), Set.of());
    }

    Controls with(Set<Feature> wanted) {
        return wanted.isEmpty() ? this : new Controls(true, allowance, random, wanted);
    }

    boolean has(Feature feature) {
        return features.contains(feature);
    }
}
