package kestrel.checker.accounts;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.Promise;
import kestrel.checker.Violations;

/**
 * Checks one {@code insufficient_funds} rejection. It is wrong if the account had the money even when every effect then
 * in flight is counted against it.
 */
final class FundsRejection extends Question {
    private static final class Need {
        final int asset;
        final long units;
        long leastAvailable;

        Need(long asset, long units) {
            this.asset = (int) asset;
            this.units = units;
        }

        @Override
        public String toString() {
            return "needed at most " + units + " of asset " + asset + " and had at least " + leastAvailable;
        }
    }

    private final long id;

    /** An order has one, and a quote one for each side that grows. */
    private final List<Need> needs;

    FundsRejection(long[] words, int at) {
        super(words, at);
        id = words[at + 4];
        needs = Stream.of(new Need(words[at + 5], words[at + 6]), new Need(words[at + 7], words[at + 8]))
                .filter(need -> need.units > 0)
                .toList();
    }

    @Override
    void start(Balances balances, OrderIds ids, InFlightEffects doubts) {
        needs.forEach(need -> need.leastAvailable = balances.get(account, need.asset, Balances.AVAILABLE));
    }

    @Override
    void uncertain(Effect effect) {
        for (Need need : needs) {
            if (need.leastAvailable > 0 && (effect.payingAsset == need.asset || effect.receivingAsset == need.asset)) {
                need.leastAvailable -= effect.strayLock + (effect.payingAsset == need.asset ? effect.locked : 0);
            }
        }
    }

    @Override
    boolean isCurious() {
        return hadEnough();
    }

    @Override
    void judge(Violations violations, InFlightEffects doubts) {
        if (hadEnough()) {
            violations.add(
                    Promise.JUSTIFIED_REJECTION,
                    "account " + account + " request " + id + " was turned down as insufficient_funds, but " + needs);
        }
    }

    private boolean hadEnough() {
        return needs.stream().allMatch(need -> need.leastAvailable >= need.units);
    }
}
