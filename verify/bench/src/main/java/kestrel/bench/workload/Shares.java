package kestrel.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Works out what part of a workload's message rate a range of accounts sends, and divides the accounts among the
 * senders by that. Market makers send far more than others, so equal ranges would be unequal loads.
 */
public record Shares(Population population, Workload workload) {
    /** The part of the whole rate that these accounts send. */
    public double of(AccountRange range) {
        return ofMakers(range)
                + (1 - workload.makerShare())
                        * range.size()
                        / range.modulus()
                        / population.accounts().size();
    }

    /**
     * Cuts a range into pieces whose messages are in proportion to the weights, as nearly as whole market makers allow.
     * Each piece has at least {@code leastSize} account numbers.
     */
    public List<AccountRange> divide(AccountRange range, List<Long> weights, long leastSize) {
        double perWeight =
                of(range) / weights.stream().mapToLong(Long::longValue).sum();
        List<AccountRange> pieces = new ArrayList<>();
        double wanted = 0;
        long first = range.first();
        for (int i = 0; i < weights.size(); i++) {
            wanted += perWeight * weights.get(i);
            long high = range.last() - leastSize * (weights.size() - 1 - i);
            long last = i == weights.size() - 1 ? high : first + leastSize - 1;
            while (last < high) {
                long middle = (last + high + 1) / 2;
                if (upTo(range, middle - 1) + upTo(range, middle) <= 2 * wanted) {
                    last = middle;
                } else {
                    high = middle - 1;
                }
            }
            pieces.add(new AccountRange(first, last, range.modulus(), range.residue()));
            first = last + 1;
        }
        return pieces;
    }

    /** How many market makers have a lower account number. */
    public int makersBelow(long account) {
        return (int) IntStream.range(0, Population.MAKERS)
                .filter(index -> population.maker(index) < account)
                .count();
    }

    double ofMakers(AccountRange range) {
        return workload.makerShare() * makers(range).length / workload.activeMakers();
    }

    long[] makers(AccountRange range) {
        return IntStream.range(0, workload.activeMakers())
                .mapToLong(population::maker)
                .filter(range::contains)
                .toArray();
    }

    private double upTo(AccountRange range, long last) {
        return of(new AccountRange(range.first(), last, range.modulus(), range.residue()));
    }
}
