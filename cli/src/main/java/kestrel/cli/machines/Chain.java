package kestrel.cli.machines;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import kestrel.funds.FundsMachine;
import kestrel.matching.MatchingMachine;
import kestrel.platform.SpareThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.runtime.RealSpareThread;
import kestrel.settlement.SettlementMachine;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;

/**
 * A microbenchmark of funds, the shards and settlement on one thread, with no I/O. In a cluster each has a core's cache
 * to itself, which funds depends on. So an untimed pilot leader drives the shards and settlement first, and the leader
 * and the follower that are timed then each go through a whole turn's batches.
 */
final class Chain {
    enum Stage {
        DECIDING,
        FEEDBACK,
        FOLLOWER,
        MATCHING,
        SETTLEMENT,
        /** Decoding feedback, which a leader does on its loop. */
        REDUCING
    }

    /** What went into one batch and came of it. */
    @SuppressWarnings("ArrayRecordComponent") // Steps are never compared.
    private record Step(
            List<byte[]> messages, long nowNanos, long stamp, Decoder body, List<Decoder> slices, byte[] effects)
            implements ReplicatedMachine.Batch {
        @Override
        public Decoder slice(int lane) {
            return slices.get(lane);
        }
    }

    private static final int LINE_BYTES = 64;

    private final boolean isInSnapshot;
    /** What other threads would use between batches. */
    private final byte[] othersMemory;

    private final Leader pilot;
    private final Leader leader;
    private final FundsMachine follower = new FundsMachine(new Memory(), 0);
    private final List<MatchingMachine> shards;
    private final SettlementMachine settlement;
    private final FeedbackReducer reducer;
    private final List<Encoder> results;
    private final List<Encoder> trades;
    private final List<Encoder> ledger;
    private final Decoder in = new Decoder();
    private final List<Step> steps = new ArrayList<>();

    /** Of every reply, and every byte of every log. */
    private final CRC32C digest = new CRC32C();

    private long[] spentNanos = new long[Stage.values().length];
    private long lapNanos;
    private long fundsLogBytes;
    private long shardLogBytes;

    Chain(Venue venue, Conditions conditions) {
        isInSnapshot = conditions.isInSnapshot();
        othersMemory = new byte[conditions.evictedKib() << 10];
        int shardCount = venue.listing().shards();
        pilot = new Leader(venue, conditions.uncommitted());
        leader = new Leader(venue, conditions.uncommitted());
        if (conditions.hasSpareThread()) {
            SpareThread spareThread = new RealSpareThread("spare", () -> false);
            leader.machine.useSpareThread(spareThread::offer, spareThread::await);
            follower.useSpareThread(spareThread::offer, spareThread::await);
        }
        shards = Stream.generate(() -> new MatchingMachine(new Memory()))
                .limit(shardCount)
                .toList();
        settlement = new SettlementMachine(new Memory(), shardCount);
        reducer = pilot.machine.newReducer();
        results = Stream.generate(Encoder::new).limit(shardCount).toList();
        trades = Stream.generate(Encoder::new).limit(shardCount).toList();
        ledger = Stream.generate(Encoder::new).limit(shardCount + 1L).toList();
    }

    void runBatch(List<byte[]> messages, long nowNanos) {
        pilot.decide(messages, nowNanos);
        lapNanos = System.nanoTime();
        match();
        lap(Stage.MATCHING);
        settle();
        lap(Stage.SETTLEMENT);
        Decoder reduced = reduce();
        lap(Stage.REDUCING);
        byte[] effects = new Encoder(0).raw(reduced).toArray();
        List<Decoder> slices =
                pilot.slices.stream().map(slice -> Decoder.of(slice.toArray())).toList();
        steps.add(new Step(messages, nowNanos, pilot.stamp, Decoder.of(pilot.body.toArray()), slices, effects));
        fundsLogBytes += pilot.body.size()
                + pilot.slices.stream()
                        .limit(shards.size())
                        .mapToLong(Encoder::size)
                        .sum();
        shardLogBytes += results.stream().mapToLong(Encoder::size).sum();
        for (List<Encoder> part : List.of(List.of(pilot.body, pilot.replies), pilot.slices, results, trades, ledger)) {
            for (Encoder bytes : part) {
                digest.update(bytes.array(), 0, bytes.size());
                bytes.clear();
            }
        }
        pilot.feed(effects);
    }

    /** Returns the nanoseconds that each stage took in this turn. */
    long[] endTurn() {
        if (isInSnapshot) {
            leader.beginSnapshot();
        }
        lapNanos = System.nanoTime();
        for (Step step : steps) {
            evictCaches();
            leader.decide(step.messages, step.nowNanos);
            lap(Stage.DECIDING);
            leader.feed(step.effects);
            lap(Stage.FEEDBACK);
        }
        for (Step step : steps) {
            evictCaches();
            follower.apply(step.stamp, step);
            lap(Stage.FOLLOWER);
        }
        steps.clear();
        long[] spent = spentNanos;
        spentNanos = new long[spent.length];
        return spent;
    }

    /** Says what was written. It fails unless the three copies of funds have the same balances. */
    String finish() {
        // The follower lacks the feedback of the open batch, so this goes on until there is none.
        do {
            runBatch(List.of(), 0);
        } while (!pilot.body.isEmpty());
        endTurn();
        long copies = Stream.of(pilot.machine, leader.machine, follower)
                .map(Chain::digestOfBalances)
                .distinct()
                .count();
        Invariant.check(copies == 1, "all copies of funds are equal");
        return "digest %08x, %d denied, %d MB in the funds log, %d in the shards' logs"
                .formatted(digest.getValue(), pilot.denied, fundsLogBytes / 1_000_000, shardLogBytes / 1_000_000);
    }

    private void match() {
        for (int shard = 0; shard < shards.size(); shard++) {
            if (!pilot.slice(shard).isEmpty()) {
                shards.get(shard).apply(0, pilot.stamp, in.wrap(pilot.slice(shard)), results.get(shard));
                trades.get(shard).raw(shards.get(shard).lastTrades().bytes());
            }
        }
    }

    private void settle() {
        settle(shards.size(), pilot.slice(shards.size()));
        for (int shard = 0; shard < shards.size(); shard++) {
            settle(shard, trades.get(shard));
        }
        settlement.finishRun();
    }

    private void settle(int lane, Encoder entry) {
        if (!entry.isEmpty()) {
            settlement.applyInRun(lane, pilot.stamp, in.wrap(entry), ledger.get(lane));
        }
    }

    private Decoder reduce() {
        for (int shard = 0; shard < shards.size(); shard++) {
            if (!results.get(shard).isEmpty()) {
                reducer.results(shard, pilot.stamp, in.wrap(results.get(shard)));
            }
        }
        for (Encoder entry : ledger) {
            if (!entry.isEmpty()) {
                reducer.ledger(pilot.stamp, in.wrap(entry));
            }
        }
        return reducer.finish();
    }

    /** Takes no stage's time. */
    private void evictCaches() {
        if (othersMemory.length > 0) {
            for (int at = 0; at < othersMemory.length; at += LINE_BYTES) {
                othersMemory[at]++;
            }
            lapNanos = System.nanoTime();
        }
    }

    private void lap(Stage stage) {
        long now = System.nanoTime();
        spentNanos[stage.ordinal()] += now - lapNanos;
        lapNanos = now;
    }

    private static long digestOfBalances(FundsMachine machine) {
        long[] hash = {0};
        machine.forEachBalance(balance -> hash[0] = 31 * hash[0] + balance.hashCode());
        return hash[0];
    }
}
