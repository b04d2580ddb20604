package kestrel.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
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

    /** The accounts of one of the weights that {@link #divide} was given. */
    public record Piece(int weight, AccountRange range) {}

    /**
     * Cuts a sender's range into one piece for each weight, in the order of their accounts, so that their messages are in
     * proportion to the weights as nearly as whole market makers allow. Each piece has at least {@code leastSize} account numbers.
     */
    public List<Piece> divide(AccountRange range, List<Long> weights, long leastSize) {
        long[] makers = makers(range);
        // A lone market maker is most of its sender's traffic. So with that many senders the makers are dealt out by
        // the weights,
        // each with its sender's first piece since it opens the range, and the other accounts make up for the rounding.
        boolean areDealt = makers.length <= 1;
        ToDoubleFunction<AccountRange> load = areDealt ? AccountRange::size : this::of;
        double[] parts = areDealt
                ? leftByMakers(weights)
                : weights.stream().mapToDouble(weight -> weight).toArray();
        int firstWeight = makers.length == 1 ? weightOfMaker(makersBelow(makers[0]), weights) : 0;
        double perWeight = load.applyAsDouble(range) / Arrays.stream(parts).sum();
        List<Piece> pieces = new ArrayList<>();
        double wanted = 0;
        long first = range.first();
        for (int i = 0; i < weights.size(); i++) {
            int weight = (firstWeight + i) % weights.size();
            wanted += perWeight * parts[weight];
            long high = range.last() - leastSize * (weights.size() - 1 - i);
            long last = i == weights.size() - 1 ? high : first + leastSize - 1;
            while (last < high) {
                long middle = (last + high + 1) / 2;
                if (load.applyAsDouble(upTo(range, middle - 1)) + load.applyAsDouble(upTo(range, middle))
                        <= 2 * wanted) {
                    last = middle;
                } else {
                    high = middle - 1;
                }
            }
            pieces.add(new Piece(weight, new AccountRange(first, last, range.modulus(), range.residue())));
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

    private double[] leftByMakers(List<Long> weights) {
        double[] left = weights.stream()
                .mapToDouble(weight -> (double) weight / sum(weights))
                .toArray();
        for (int maker = 0; maker < workload.activeMakers(); maker++) {
            int weight = weightOfMaker(maker, weights);
            left[weight] = Math.max(0, left[weight] - workload.makerShare() / workload.activeMakers());
        }
        return left;
    }

    private static int weightOfMaker(int maker, List<Long> weights) {
        double place = (maker + 0.5) / Population.MAKERS * sum(weights);
        int weight = 0;
        while (sum(weights.subList(0, weight + 1)) < place) {
            weight++;
        }
        return weight;
    }

    private static long sum(List<Long> weights) {
        return weights.stream().mapToLong(Long::longValue).sum();
    }

    private static AccountRange upTo(AccountRange range, long last) {
        return new AccountRange(range.first(), last, range.modulus(), range.residue());
    }
}
