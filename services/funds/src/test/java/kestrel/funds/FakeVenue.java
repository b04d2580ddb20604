package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import kestrel.funds.balances.Balances;
import kestrel.matching.MatchingMachine;
import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RetireBatch;
import kestrel.settlement.SettlementMachine;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;
import kestrel.state.RetiredBatches.Retirements;
import org.jspecify.annotations.Nullable;

/** Funds groups, real shards and real settlement, each of which moves only when a test says so. */
final class FakeVenue {
    static final int USD = 0;
    static final int BTC = 1;
    static final int ETH = 2;
    static final int SHARDS = 2;
    /** On shard 0, without fees. A lot is one unit, and costs one unit for each tick. */
    static final int BTC_USD = 0;
    /** On shard 1, with fees. A lot is ten units, and costs one unit for each tick. */
    static final int ETH_USD = 1;

    static final Key OPERATOR = new Key("operator", "", Key.Access.OPERATE, 0, Long.MAX_VALUE);

    record Entry(long stamp, Encoder bytes) {
        Decoder read() {
            return new Decoder().wrap(bytes);
        }
    }

    record Batch(long stamp, List<byte[]> slices) {}

    final Listing listing;
    final List<FakeGroup> groups = new ArrayList<>();
    final List<FakeClient> clients = new ArrayList<>();
    final List<Batch> batches = new ArrayList<>();
    final List<List<Entry>> shardLogs = new ArrayList<>();
    final List<Memory> shardMemories = new ArrayList<>();
    final SettlementMachine settlement = new SettlementMachine(new Memory(), SHARDS);
    boolean settlementStopped;

    private final List<MatchingMachine> shards = new ArrayList<>();
    private final List<Entry> ledger = new ArrayList<>();
    private final int[] batchesMatched = new int[SHARDS];
    private final int[] entriesSettled = new int[SHARDS];
    private int batchesSettled;
    private long stamp;
    private long nowNanos;

    FakeVenue(int partitions, Limits limits) {
        this(partitions, limits, Rulebook.LATEST);
    }

    FakeVenue(int partitions, Limits limits, Rulebook active) {
        this(
                partitions,
                limits,
                List.of(
                        new Pair(BTC_USD, "BTC-USD", BTC, USD, 1, 1, 0, 0, 1000, 0),
                        new Pair(ETH_USD, "ETH-USD", ETH, USD, 10, 1, 10, 25, 1000, 1),
                        new Pair(2, "ETH-BTC", ETH, BTC, 3, 1, 0, 10_000, 1000, 0)),
                active);
    }

    FakeVenue(int partitions, Limits limits, List<Pair> pairs) {
        this(partitions, limits, pairs, Rulebook.LATEST);
    }

    private FakeVenue(int partitions, Limits limits, List<Pair> pairs, Rulebook active) {
        listing = new Listing(
                partitions,
                SHARDS,
                List.of(new Asset(USD, "USD", 2), new Asset(BTC, "BTC", 8), new Asset(ETH, "ETH", 8)),
                pairs);
        for (int shard = 0; shard < SHARDS; shard++) {
            shardMemories.add(new Memory());
            shards.add(new MatchingMachine(shardMemories.getLast()));
            shardLogs.add(new ArrayList<>());
        }
        for (int partition = 0; partition < partitions; partition++) {
            groups.add(new FakeGroup(partition, SHARDS, limits));
            groups.getLast().ledger = this::findRetired;
            groups.getLast().leadership.configure(venue(1, listing).withRulebook(active));
            seal(partition);
        }
    }

    /** Finds no more than it is asked for, as a ledger may that has got just so far. */
    private void findRetired(RetireBatch.Digest id, long throughStamp, Consumer<@Nullable Retirements> answer) {
        List<RetireBatch> found = new ArrayList<>();
        for (Entry entry : ledger) {
            new LedgerReader().wrap(entry.read()).visit(entry.stamp, (_, kind, record) -> {
                if (kind == LedgerRecord.OPERATION
                        && entry.stamp <= throughStamp
                        && record.operated().operation() instanceof RetireBatch move
                        && !move.recalled()
                        && move.id().equals(id)) {
                    found.add(move);
                }
            });
        }
        answer.accept(batches.get(batchesSettled - 1).stamp >= throughStamp ? new Retirements(found, false) : null);
    }

    /** As the ledger has them. */
    List<Operation> operations() {
        List<Operation> found = new ArrayList<>();
        ledger.forEach(entry -> new LedgerReader().wrap(entry.read()).visit(entry.stamp, (_, kind, record) -> {
            if (kind == LedgerRecord.OPERATION) {
                found.add(record.operated().operation());
            }
        }));
        return found;
    }

    static Venue venue(long version, Listing listing) {
        return new Venue(version, listing, List.of(OPERATOR), new Placement(List.of()));
    }

    /** Lets the leader work, and commits its batch if it asks for that. */
    void turn(int partition) {
        FakeGroup group = groups.get(partition);
        boolean more = true;
        while (more) {
            more = group.leadership.work(nowNanos);
        }
        if (group.wantsSeal()) {
            seal(partition);
        }
        if (group.visitWitness()) {
            turn(partition);
        }
    }

    void seal(int partition) {
        stamp = Stamp.next(stamp, nowNanos / 1000, partition);
        batches.add(new Batch(stamp, groups.get(partition).seal(stamp, reply -> {
            Decoder in = Decoder.of(reply);
            clients.get((int) in.varint()).receive(in);
        })));
    }

    void match(int shard) {
        while (batchesMatched[shard] < batches.size()) {
            Batch batch = batches.get(batchesMatched[shard]++);
            byte[] slice = batch.slices.get(shard);
            apply(shards.get(shard), Stamp.partition(batch.stamp), batch.stamp, slice, shardLogs.get(shard));
        }
    }

    void settle() {
        for (int limit = Arrays.stream(batchesMatched).min().orElseThrow(); batchesSettled < limit; batchesSettled++) {
            Batch batch = batches.get(batchesSettled);
            apply(settlement, SHARDS, batch.stamp, batch.slices.get(SHARDS), ledger);
            for (int shard = 0; shard < SHARDS; shard++) {
                List<Entry> log = shardLogs.get(shard);
                if (entriesSettled[shard] < log.size() && log.get(entriesSettled[shard]).stamp == batch.stamp) {
                    apply(
                            settlement,
                            shard,
                            batch.stamp,
                            log.get(entriesSettled[shard]++).bytes.toArray(),
                            ledger);
                }
            }
        }
    }

    void feedResults(int partition, int shard, int maxEntries) {
        FakeGroup group = groups.get(partition);
        List<Entry> log = shardLogs.get(shard);
        for (int fed = 0; fed < maxEntries && group.cursors[shard] < log.size(); fed++) {
            Entry entry = log.get(group.cursors[shard]++);
            group.feed(reducer -> reducer.results(shard, entry.stamp, entry.read()));
        }
        if (group.cursors[shard] == log.size() && batchesMatched[shard] > 0) {
            group.leadership.onShardProgress(shard, batches.get(batchesMatched[shard] - 1).stamp);
        }
    }

    void feedLedger(int partition) {
        FakeGroup group = groups.get(partition);
        group.feed(reducer -> {
            for (; group.cursors[SHARDS] < ledger.size(); group.cursors[SHARDS]++) {
                Entry entry = ledger.get(group.cursors[SHARDS]);
                int lane = new LedgerReader().wrap(entry.read()).lane();
                if (lane != SHARDS && group.machine().appliedStamp(lane) < entry.stamp) {
                    return;
                }
                reducer.ledger(entry.stamp, entry.read());
            }
        });
    }

    /** Runs everything that is alive until nothing more happens. No time passes. */
    void run() {
        for (int before = -1; before != batches.size(); ) {
            before = batches.size();
            for (int partition = 0; partition < groups.size(); partition++) {
                turn(partition);
                for (int shard = 0; shard < SHARDS; shard++) {
                    if (groups.get(partition).isShardLive(shard)) {
                        match(shard);
                        feedResults(partition, shard, Integer.MAX_VALUE);
                    }
                }
                if (!settlementStopped) {
                    settle();
                }
                feedLedger(partition);
                turn(partition);
            }
        }
    }

    void advanceMillis(long millis) {
        nowNanos += millis * 1_000_000;
        groups.forEach(group -> group.micros = nowNanos / 1000);
    }

    /** Lets every wait time out, with only the leaders running. */
    void outlastWaits() {
        for (long waited = 0; waited <= Limits.DEFAULT.waitNanos(); waited += 20_000_000) {
            advanceMillis(20);
            for (int partition = 0; partition < groups.size(); partition++) {
                turn(partition);
            }
        }
    }

    Balance balance(long account, int asset) {
        return balances().stream()
                .filter(row -> row.account() == account && row.asset() == asset)
                .findAny()
                .orElse(new Balance(account, asset, 0, 0, 0));
    }

    List<Balance> balances() {
        List<Balance> rows = new ArrayList<>();
        groups.forEach(group -> group.machine().forEachBalance(rows::add));
        return rows;
    }

    /** Drains the venue, and checks funds against its followers, the books and settlement. */
    void assertConsistent() {
        settlementStopped = false;
        groups.forEach(group -> group.deadShards.clear());
        run();
        groups.forEach(FakeGroup::assertCopiesEqual);
        List<OpenOrder> booked = new ArrayList<>();
        shards.forEach(shard -> shard.forEachOrder(order -> booked.add(new OpenOrder(
                order.account(),
                order.clientOrderId(),
                order.pair(),
                order.side(),
                new OrderState("", order.price(), order.total(), order.total() - order.open(), 0, order.conditions()),
                0,
                0,
                order.level()))));
        List<OpenOrder> open = new ArrayList<>();
        groups.forEach(group -> group.machine().forEachOpenOrder(open::add));
        // Compared in any order, thousands of them take minutes.
        Comparator<OpenOrder> byPlace = Comparator.comparingLong(OpenOrder::account)
                .thenComparingLong(OpenOrder::clientOrderId)
                .thenComparingInt(OpenOrder::pair)
                .thenComparing(OpenOrder::side)
                .thenComparing(OpenOrder::level)
                .thenComparingLong(order -> order.state().price());
        open.sort(byPlace);
        booked.sort(byPlace);
        assertThat(open)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
                        "expiresAt", "firstTradeSeq", "state.label", "state.filledValue")
                .containsExactlyElementsOf(booked);

        long[] held =
                new long[groups.getFirst().machine().state().listing().assets().size()];
        for (Balance row : balances()) {
            long locked = lockedBy(booked, row);
            long free = settlement.total(row.account(), row.asset()) - locked;
            assertThat(free).isNotNegative();
            assertThat(row).isEqualTo(new Balance(row.account(), row.asset(), free, locked, 0));
            Balances table =
                    groups.get(listing.partitionOf(row.account())).machine().state().balances;
            assertThat(table.withdrawable(table.find(row.account(), row.asset())))
                    .isEqualTo(free);
            held[row.asset()] += row.total();
        }
        for (Asset asset : listing.assets()) {
            long deposited = groups.stream()
                    .mapToLong(group -> group.machine().netDeposits(asset.id()))
                    .sum();
            assertThat(held[asset.id()]).isEqualTo(deposited).isEqualTo(settlement.netDeposits(asset.id()));
        }
    }

    private long lockedBy(List<OpenOrder> orders, Balance balance) {
        long locked = 0;
        for (OpenOrder order : orders) {
            Pair pair = listing.pairs().get(order.pair());
            if (order.account() == balance.account() && pair.paidAsset(order.side()) == balance.asset()) {
                locked += pair.paid(order.side(), order.price(), order.quantity());
            }
        }
        return locked;
    }

    private static void apply(DerivedMachine machine, int source, long stamp, byte[] in, List<Entry> log) {
        Encoder out = new Encoder();
        if (in.length > 0) {
            machine.apply(source, stamp, Decoder.of(in), out);
        }
        if (!out.isEmpty()) {
            log.add(new Entry(stamp, out));
        }
    }
}
