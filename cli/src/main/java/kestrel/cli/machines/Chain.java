package kestrel.cli.machines;

import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import kestrel.funds.FundsMachine;
import kestrel.matching.MatchingMachine;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.settlement.SettlementMachine;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import kestrel.state.Leadership;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/** A funds leader, a follower, the shards and settlement, which take turns on one thread. */
final class Chain implements LeaderContext {
    enum Stage {
        DECIDING,
        FEEDBACK,
        FOLLOWER,
        MATCHING,
        SETTLEMENT,
        /** Decoding feedback, which a leader does on its loop. */
        REDUCING
    }

    final long[] spentNanos = new long[Stage.values().length];

    /** Of every reply, and every byte of every log. */
    final CRC32C digest = new CRC32C();

    long denied;

    private final int shardCount;
    private final FundsMachine leader = new FundsMachine(new Memory(), 0);
    private final FundsMachine follower = new FundsMachine(new Memory(), 0);
    private final MatchingMachine[] shards;
    private final SettlementMachine settlement;
    private final Encoder body = new Encoder();
    private final Encoder replies = new Encoder();
    private final Encoder effects = new Encoder();
    private final Encoder[] slices;
    private final Encoder[] results;
    private final Encoder[] trades;
    private final Encoder[] ledger;
    private final Decoder[] sliceViews;
    private final Decoder in = new Decoder();
    private final Leadership leadership;
    private final FeedbackReducer reducer;
    private final ReplicatedMachine.Batch sealed = new ReplicatedMachine.Batch() {
        @Override
        public Decoder body() {
            return in.wrap(body);
        }

        @Override
        public Decoder slice(int lane) {
            return sliceViews[lane].wrap(slices[lane]);
        }
    };

    private long micros = 1_800_000_000_000_000L;
    private long stamp;
    private long lapNanos;

    Chain(Venue venue) {
        Listing listing = venue.listing();
        shardCount = listing.shards();
        shards = Stream.generate(() -> new MatchingMachine(new Memory()))
                .limit(shardCount)
                .toArray(MatchingMachine[]::new);
        settlement = new SettlementMachine(new Memory(), shardCount);
        slices = encoders(listing.lanes());
        results = encoders(listing.lanes());
        trades = encoders(listing.lanes());
        ledger = encoders(listing.lanes());
        sliceViews = Stream.generate(Decoder::new).limit(listing.lanes()).toArray(Decoder[]::new);
        leadership = leader.lead(this);
        leadership.configure(venue);
        reducer = leader.newReducer();
    }

    /** Takes one batch through every machine, and its feedback into the next. The time is the traffic's own. */
    void run(List<Encoder> messages, long nowNanos) {
        lapNanos = System.nanoTime();
        for (Encoder message : messages) {
            leadership.onMessage(0, in.wrap(message));
        }
        for (boolean more = true; more; ) {
            more = leadership.work(nowNanos);
        }
        stamp = Stamp.next(stamp, micros += 100, 0);
        leadership.seal(stamp);
        lap(Stage.DECIDING);
        follower.apply(stamp, sealed);
        lap(Stage.FOLLOWER);
        match();
        lap(Stage.MATCHING);
        settle();
        lap(Stage.SETTLEMENT);
        reduce();
        lap(Stage.REDUCING);
        forgetBatch();
        lapNanos = System.nanoTime();
        leadership.onFeedback(in.wrap(effects));
        lap(Stage.FEEDBACK);
    }

    /** Ends the run, and fails unless the follower has the leader's balances. */
    void compareCopies() {
        follower.apply(Stamp.next(stamp, micros, 0), sealed);
        Invariant.check(digestOfBalances(leader) == digestOfBalances(follower), "the follower equals the leader");
    }

    private void match() {
        for (int shard = 0; shard < shardCount; shard++) {
            if (!slices[shard].isEmpty()) {
                shards[shard].apply(0, stamp, in.wrap(slices[shard]), results[shard]);
                trades[shard].raw(shards[shard].lastTrades().bytes());
            }
        }
    }

    private void settle() {
        settle(shardCount, slices[shardCount]);
        for (int shard = 0; shard < shardCount; shard++) {
            settle(shard, trades[shard]);
        }
        settlement.finishRun();
    }

    private void settle(int lane, Encoder entry) {
        if (!entry.isEmpty()) {
            settlement.applyInRun(lane, stamp, in.wrap(entry), ledger[lane]);
        }
    }

    private void reduce() {
        for (int shard = 0; shard < shardCount; shard++) {
            if (!results[shard].isEmpty()) {
                reducer.results(shard, stamp, in.wrap(results[shard]));
            }
        }
        for (Encoder entry : ledger) {
            if (!entry.isEmpty()) {
                reducer.ledger(stamp, in.wrap(entry));
            }
        }
        effects.clear().raw(reducer.finish());
    }

    private void forgetBatch() {
        for (Encoder[] part : List.of(new Encoder[] {body, replies}, slices, results, trades, ledger)) {
            for (Encoder bytes : part) {
                digest.update(bytes.array(), 0, bytes.size());
                bytes.clear();
            }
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

    private static Encoder[] encoders(int count) {
        return Stream.generate(Encoder::new).limit(count).toArray(Encoder[]::new);
    }

    @Override
    public Encoder body() {
        return body;
    }

    @Override
    public Encoder slice(int lane) {
        return slices[lane];
    }

    @Override
    public void reply(int origin, Encoder message) {
        replies.blob(message);
    }

    @Override
    public void onDenied(Reason reason) {
        denied++;
    }

    @Override
    public void requestSeal() {}

    @Override
    public void requestWatermark() {}

    @Override
    public long micros() {
        return micros;
    }

    @Override
    public long stampFloor() {
        return stamp;
    }

    @Override
    public ReportCursor resultsCursor() {
        return new ReportCursor(shardCount);
    }

    @Override
    public boolean isShardLive(int shard) {
        return true;
    }

    @Override
    public @Nullable Reason pressure() {
        return null;
    }
}
