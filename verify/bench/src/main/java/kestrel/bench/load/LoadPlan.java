package kestrel.bench.load;

import java.util.function.BiFunction;
import kestrel.bench.workload.AccountRange;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Shares;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.client.ClientOptions;
import kestrel.cluster.Credential;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;

/**
 * What is sent, and over how many threads and connections, on all machines together.
 *
 * <p>If the threads divide evenly among the funds partitions, each trades for one partition only, through that
 * partition's share of the gateways. Those then take only its results from the shards.
 *
 * @param spin whether the sending threads keep their cores busy instead of waiting on timers
 * @param hasGuests whether other clients trade for the accounts above the population, and hear their reports
 */
public record LoadPlan(
        Population population, TrafficPlan traffic, int threads, int connections, boolean spin, boolean hasGuests) {
    private static final long HIGH_RATE = 1_000_000;
    private static final long PAUSE_NANOS = 250_000;
    private static final long VERY_HIGH_RATE = 4_000_000;
    private static final long LONG_PAUSE_NANOS = 1_000_000;

    /** At a high rate a sender gathers its messages for this long, or a host's cores would go on tiny packets. The wait is timed. */
    long pauseNanos() {
        return traffic.rate() >= VERY_HIGH_RATE ? LONG_PAUSE_NANOS : traffic.rate() >= HIGH_RATE ? PAUSE_NANOS : 0;
    }

    /** The thread that trades for an account. Accounts above the population, from earlier runs, go to the last ones. */
    public int threadOf(long account) {
        AccountRange all = population.accounts();
        int threadsEach = threads / groups();
        return (int) (account % groups()) * threadsEach + all.partOf(Math.min(account, all.last()), threadsEach);
    }

    public boolean isCrowd() {
        return connections >= CrowdKeys.COUNT;
    }

    AccountRange accountsOf(int thread) {
        int threadsEach = threads / groups();
        return population.accounts().part(thread % threadsEach, threadsEach).only(groups(), thread / threadsEach);
    }

    Connections.Plan connectionsOf(int thread, BiFunction<Credential, Integer, ClientOptions> options) {
        AccountRange range = accountsOf(thread);
        int first = connections * thread / threads;
        int count = connections * (thread + 1) / threads - first;
        boolean openEnded = !hasGuests && range.last() == population.accounts().last();
        return new Connections.Plan(
                options,
                new Shares(population, traffic.workload()),
                range,
                first * groups() + range.residue(),
                count,
                openEnded,
                isCrowd());
    }

    public void write(Encoder out) {
        out.varint(population.accounts().last()).varint(population.pairs());
        out.code(traffic.workload()).varint(traffic.rate()).i64(traffic.seed()).varint(traffic.deepOrders());
        out.varint(threads).varint(connections).flag(spin).flag(hasGuests);
    }

    public static LoadPlan read(Decoder in, Listing listing) {
        return new LoadPlan(
                new Population(listing, in.varint(), in.count()),
                new TrafficPlan(in.code(Workload.values()), in.varint(), in.i64(), in.varint()),
                in.count(),
                in.count(),
                in.flag(),
                in.flag());
    }

    private int groups() {
        int partitions = population.listing().partitions();
        return threads % partitions == 0 ? partitions : 1;
    }
}
