package kestrel.simulator;

import java.util.Set;
import java.util.SplittableRandom;
import kestrel.protocol.Allowance;

/**
 * Which of the traders' controls a run uses. They draw from a stream of their own, so that a seed has the same shape and
 * storm with and without them.
 *
 * @param used false leaves plain orders, cancels and replaces, each with a fresh id
 * @param allowance of the traders' key
<<<<<<< HEAD
 * @param auctions whether pairs have breakers that the traffic trips, and an operator holds auctions
 * @param quotes whether traders also quote, and set their protection
 * @param halts whether the operator halts the venue, and changes breakers, in its auctions
 */
record Controls(
        boolean used, Allowance allowance, SplittableRandom random, boolean auctions, boolean quotes, boolean halts) {
=======
 */
record Controls(boolean used, Allowance allowance, SplittableRandom random, Set<Feature> features) {
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
    static Controls draw(long seed) {
        SplittableRandom random = new SplittableRandom(Long.reverse(seed));
        boolean used = random.nextInt(4) > 0;
        int rate = used && random.nextInt(4) == 0 ? random.nextInt(30, 200) : 0;
        int openOrders = used && random.nextInt(4) == 0 ? random.nextInt(2, 12) : 0;
<<<<<<< HEAD
        return new Controls(used, new Allowance(rate, openOrders), random, false, false, false);
    }

    static Controls none() {
        return new Controls(false, Allowance.UNLIMITED, new SplittableRandom(0), false, false, false);
    }

    Controls withAuctions() {
        return new Controls(true, allowance, random, true, quotes, halts);
    }

    Controls withQuotes() {
        return new Controls(true, allowance, random, auctions, true, halts);
    }

    Controls withHalts() {
        return new Controls(true, allowance, random, true, quotes, true);
=======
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
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
    }
}
