package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import kestrel.client.ClientOptions;
import kestrel.matching.WorkBudget;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Address;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.Breaker;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Protection;
import kestrel.protocol.Venue;

/**
 * The configuration of one simulated run, drawn at random for its {@link Scenario}: the cluster's processes and
 * settings, and the venue's pairs and keys.
 */
record Blueprint(ClusterSpec spec, Venue venue) {
    static final String KEY = "simulator";
    private static final String LIMITED_KEY = "limited";
    static final String SECRET = "simulated";
    private static final int ASSETS = 3;
    /** Cancels pass the leader's queue always, behind a message or two, or at these rates never. */
    private static final List<Integer> CANCEL_BACKLOGS = List.of(0, 64, 1 << 20, 1 << 20);

    static Blueprint draw(Scenario scenario, Allowance allowance, RandomGenerator random) {
        List<ProcessSpec> processes = new ArrayList<>();
        for (int partition = 0; partition < scenario.partitions(); partition++) {
            addMembers(processes, partition);
        }
        List<String> matching = add(processes, "matching", Role.MATCHING, scenario.matchingProcesses(), 0);
        List<String> settlement = add(processes, "settlement", Role.SETTLEMENT, Scenario.SETTLEMENT_PROCESSES, 0);
        add(processes, "gateway", Role.GATEWAY, Scenario.GATEWAYS, 0);
        add(processes, "spare", Role.SPARE, 1 + (int) scenario.tuning().get(Setting.RELAYS), 0);

        if (scenario.partitions() > 1) {
            addMembers(processes, ClusterSpec.ORDER);
        }
        List<List<String>> twins = new ArrayList<>();
        for (int lane = 0; lane <= scenario.shards(); lane++) {
            twins.add(List.copyOf(Upstreams.preferring(matching, 2 * lane).subList(0, 2)));
        }
        twins.add(settlement);
        Key key = new Key(KEY, Key.hash(SECRET), Key.Access.OPERATE, 0, Long.MAX_VALUE);
        Key limited = new Key(LIMITED_KEY, Key.hash(SECRET), Key.Access.TRADE, 1, Long.MAX_VALUE, allowance, false);
        List<Key> keys = allowance.equals(Allowance.UNLIMITED) ? List.of(key) : List.of(key, limited);
        long id = random.nextLong();
        Tuning tuning = scenario.tuning()
                .with(Setting.CANCEL_BACKLOG_BYTES, Dice.pick(new SplittableRandom(~id), CANCEL_BACKLOGS));
        return new Blueprint(
                new ClusterSpec(id, SECRET, processes, tuning),
                new Venue(1, drawListing(scenario, random), keys, new Placement(twins)));
    }

    static void addMembers(List<ProcessSpec> processes, int group) {
        add(processes, ServiceNames.funds(group), Role.FUNDS, ClusterSpec.MEMBERS, group);
    }

    /** Gives half of the pairs guards that the traffic runs into. It draws from a stream of its own. */
    Blueprint withProtection() {
        RandomGenerator random = new SplittableRandom(spec.id());
        Listing listing = listing();
        for (Pair pair : listing().pairs()) {
            if (random.nextBoolean()) {
                listing = listing.with(pair.withProtection(new Protection(
                        Dice.pick(random, List.of(0, 50, 200, 400)),
                        Dice.pick(random, List.of(0L, pair.cost(RequestMix.MIDDLE_TICKS, 2))),
                        Dice.pick(random, List.of(0L, RequestMix.MOST_LOTS - 1)))));
            }
        }
        return new Blueprint(spec, venue.withListing(listing));
    }

    /** Gives most pairs a breaker that is narrower than the traffic's prices. It draws from a stream of its own. */
    Blueprint withBreakers() {
        RandomGenerator random = new SplittableRandom(Long.reverse(spec.id()));
        Listing listing = listing();
        for (Pair pair : listing().pairs()) {
            if (random.nextInt(4) > 0) {
                listing = listing.with(pair.withProtection(pair.protection()
                        .with(new Breaker(
                                Dice.pick(random, List.of(100, 300, 600)),
                                Dice.pick(random, List.of(1, 50, 60_000)),
                                Dice.pick(random, List.of(1, 40, 400))))));
            }
        }
        return new Blueprint(spec, venue.withListing(listing));
    }

    /** Each process still has a simulated machine to itself, so that faults can strike it alone. */
    Blueprint onOneHost() {
        return new Blueprint(new ClusterSpec(spec.id(), SECRET, onOneHost(spec.processes()), spec.tuning()), venue);
    }

    /** The zones are "0", "1" and "2", by the number that ends each process's name. */
    Blueprint inThreeZones() {
        List<ProcessSpec> zoned = spec.processes().stream()
                .map(process -> {
                    int number = Integer.parseInt(process.name().replaceAll(".*-", ""));
                    return process.movedTo(process.address(), String.valueOf(number % 3));
                })
                .toList();
        return new Blueprint(new ClusterSpec(spec.id(), SECRET, zoned, spec.tuning()), venue);
    }

    static List<ProcessSpec> onOneHost(List<ProcessSpec> processes) {
        return IntStream.range(0, processes.size())
                .mapToObj(i -> processes.get(i).movedTo(new Address("host", 1 + 2 * i), "host"))
                .toList();
    }

    /** In half of the runs, a few trades or expiries are more than one entry may hold, as a giant sweep's are. */
    int tradesPerEntry() {
        return switch (Math.floorMod(spec.id(), 4)) {
            case 0 -> 1;
            case 1 -> 4;
            default -> WorkBudget.TRADES_PER_ENTRY;
        };
    }

    Listing listing() {
        return venue.listing();
    }

    ClientOptions clientOptions(int firstGateway) {
        return clientOptions(firstGateway, KEY);
    }

    /** With the key that has limits, if there is one. */
    ClientOptions traderOptions(int firstGateway) {
        return clientOptions(firstGateway, venue.keys().getLast().id());
    }

    ClientOptions clientOptions(int firstGateway, String keyId) {
        List<Address> gateways = spec.processes().stream()
                .filter(process -> process.role() == Role.GATEWAY)
                .map(process -> Objects.requireNonNull(process.clientAddress()))
                .toList();
        int first = firstGateway % gateways.size();
        return new ClientOptions(List.of(gateways.get(first), gateways.get(1 - first)), keyId, SECRET)
                .callTimeout(Duration.ofSeconds(5));
    }

    static List<String> add(List<ProcessSpec> processes, String prefix, Role role, int count, int partition) {
        List<String> names =
                IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
        for (String name : names) {
            Address clients = role == Role.GATEWAY ? new Address(name, 2) : null;
            processes.add(new ProcessSpec(name, role, new Address(name, 1), partition, clients));
        }
        return names;
    }

    /** The pairs share a few assets, so that what one frees or earns is soon wanted on another shard. */
    private static Listing drawListing(Scenario scenario, RandomGenerator random) {
        List<Asset> assets = IntStream.range(0, ASSETS)
                .mapToObj(id -> new Asset(id, "A" + id, Asset.DEFAULT_DECIMALS))
                .toList();
        List<Pair> pairs = new ArrayList<>();
        for (int id = 0; id < scenario.pairs(); id++) {
            int base = random.nextInt(ASSETS);
            int quote = (base + random.nextInt(1, ASSETS)) % ASSETS;
            List<Integer> fees = List.of(0, 7, 250);
            pairs.add(new Pair(
                    id,
                    "P" + id,
                    base,
                    quote,
                    RequestMix.MIDDLE_TICKS * Dice.pick(random, List.of(1L, 2L)),
                    random.nextInt(1, 3),
                    Dice.pick(random, fees),
                    Dice.pick(random, fees),
                    Dice.pick(random, List.of(100, Pair.DEFAULT_MARKET_BAND_BPS)),
                    id % scenario.shards()));
        }
        return new Listing(scenario.partitions(), scenario.shards(), assets, pairs);
    }
}
