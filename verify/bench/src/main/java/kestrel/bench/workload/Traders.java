package kestrel.bench.workload;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.bench.workload.Population.Role;

/** Picks the account and pair of one sender's next order, among that sender's accounts. */
final class Traders {
    /** With the other accounts' orders, this gives pair 0 a fifth of all messages. */
    private static final double BUSIEST_SHARE = 0.25;

    /** Of the retail orders at a listing, which gives its pair three quarters of all messages. */
    private static final double LISTED_SHARE = 0.85;

    private static final int TABLE_SIZE = 1 << 14;

    /** The last pick. */
    long account;

    int pair;

    private final Population population;
    private final AccountRange range;
    private final SplittableRandom random;
    private final boolean onePair;
    private final boolean listing;
    private final long[] makers;
    private final double share;
    private final double makerChance;
    private final int[] makerPairs = new int[TABLE_SIZE];

    Traders(Population population, AccountRange range, Workload workload, SplittableRandom random) {
        this.population = population;
        this.range = range;
        this.random = random;
        onePair = workload == Workload.ONE_PAIR;
        listing = workload.isListing();
        Shares shares = new Shares(population, workload);
        makers = shares.makers(range);
        share = shares.of(range);
        makerChance = share == 0 ? 0 : shares.ofMakers(range) / share;
        if (!onePair) {
            fillByZipf(population.pairs());
        }
    }

    /** This sender's part of the whole rate. */
    double share() {
        return share;
    }

    void pickAny() {
        if (random.nextDouble() < makerChance) {
            pickQuoter();
        } else {
            pickRetail();
        }
    }

    /** A market maker and one of its pairs. Returns false if this sender has none. */
    boolean pickQuoter() {
        pair = makerPairs[random.nextInt(TABLE_SIZE)];
        return pickMaker();
    }

    /** Keeps the pair. Returns false, and keeps the account too, if this sender has no market maker. */
    boolean pickMaker() {
        if (makers.length > 0) {
            account = makers[random.nextInt(makers.length)];
        }
        return makers.length > 0;
    }

    void pickRetail() {
        do {
            account = random.nextLong(range.first(), range.last() + 1);
            account += range.residue() - account % range.modulus();
        } while (!range.contains(account)
                || population.role(account) != Role.RETAIL
                || (onePair && population.homePair(account) != 0));
        boolean busiest = onePair || (listing && random.nextDouble() < LISTED_SHARE);
        pair = busiest ? 0 : population.heldPair(account, random.nextInt() >>> 1);
    }

    /** Moves a retail pick to its account's home pair, which for a quarter of them is the busiest. */
    void goHome() {
        pair = population.homePair(account);
    }

    /** What an order on the picked pair costs. */
    long cost(long ticks, long lots) {
        return population.listing().pairs().get(pair).cost(ticks, lots);
    }

    /** After the busiest pair, the one of rank n gets a share in proportion to 1/n. */
    private void fillByZipf(int pairs) {
        double sum = IntStream.range(1, pairs).mapToDouble(p -> 1.0 / (p + 1)).sum();
        double covered = BUSIEST_SHARE;
        int next = 0;
        for (int i = 0; i < TABLE_SIZE; i++) {
            while (next < pairs - 1 && i + 0.5 > covered * TABLE_SIZE) {
                next++;
                covered += (1 - BUSIEST_SHARE) / (next + 1) / sum;
            }
            makerPairs[i] = next;
        }
    }
}
