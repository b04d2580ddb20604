package kestrel.funds.results;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.ReportCursor;
import kestrel.state.Invariant;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells when funds has applied all results up to the end of a batch.
 *
 * <p>With one partition every result comes from a request in this log, so a shard is clear once it has answered as
 * many requests as had been sent to it. Those counts are replicated, so they hold across a failover. With several
 * partitions, another's order may trade with ours, and the shard's watermark must have reached the batch's stamp in the order log.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Batches are sealed in the order of their stamps, and a barrier belongs to exactly one batch.
 *   <li>A shard's watermark only rises, so a shard that a wait has passed need not be looked at again.
 *   <li>With several partitions, no shard is clear before the barrier's batch has its place in the order log.
 *   <li>No wait for an account ends while funds has only a part of the results of one of its requests, or of the cascade that one
 *       began.
 * </ul>
 */
public final class Barriers {
    private final FundsState state;
    private final LeaderContext context;
    private long[] watermarks = {};
    /** For each shard whose last entry cut a request short, that request's account. */
    private final Long2LongHashMap midRequest = new Long2LongHashMap(-1);
    /** For each shard amid a cascade, the account whose request began it. That request counts as unanswered until the end. */
    private final Long2LongHashMap midCascade = new Long2LongHashMap(-1);

    private final BitSet stakesInBalances = new BitSet();
    private long openBatch;
    private long sealedStamp = Long.MIN_VALUE;
    private @Nullable Barrier open;

    public Barriers(FundsState state, LeaderContext context) {
        this.state = state;
        this.context = context;
    }

    /** Counts this term's batches. */
    public long openBatch() {
        return openBatch;
    }

    /** The barrier at the end of the open batch. */
    public Barrier current() {
        if (open == null) {
            open = new Barrier(openBatch);
        }
        return open;
    }

    public void onWatermark(int shard, long watermark) {
        if (shard >= watermarks.length) {
            watermarks = Arrays.copyOf(watermarks, shard + 1);
        }
        watermarks[shard] = Math.max(watermarks[shard], watermark);
    }

    /** Where funds stands in each shard's log. A shard that has been away for the whole term has its last entry's stamp. */
    public ReportCursor places() {
        ReportCursor places = context.resultsCursor();
        for (int shard = 0; shard < places.shards(); shard++) {
            // Zero would say that the stamp is not known.
            places.advance(shard, places.position(shard), places.chain(shard), Math.max(1, knownStamp(shard)));
        }
        return places;
    }

    /** The time up to which funds has every shard's results. */
    long heardMicros() {
        long stamp = Long.MAX_VALUE;
        for (int shard = 0; shard < state.listing().shards(); shard++) {
            if (state.listing().partitions() > 1 || state.lanes.backlog(shard) > 0) {
                stamp = Math.min(stamp, knownStamp(shard));
            }
        }
        return Stamp.micros(stamp);
    }

    private long knownStamp(int shard) {
        return Math.max(state.lanes.appliedStamp(shard), shard < watermarks.length ? watermarks[shard] : 0);
    }

    /** Follows a shard's entry. The account is that of the request that the entry cut short, or zero. */
    void onEntry(int shard, long stamp, long cutShortAccount) {
        onWatermark(shard, stamp);
        note(midRequest, shard, cutShortAccount);
    }

    /** The account is zero at the cascade's end. */
    void onCascade(int shard, long account) {
        note(midCascade, shard, account);
    }

    private static void note(Long2LongHashMap accounts, int shard, long account) {
        if (account != 0) {
            accounts.put(shard, account);
        } else if (!accounts.isEmpty()) {
            accounts.remove(shard);
        }
    }

    public boolean isMidRequest(long account) {
        return (!midRequest.isEmpty() && midRequest.containsValue(account))
                || (!midCascade.isEmpty() && midCascade.containsValue(account));
    }

    public boolean isMidRequestOf(Caller caller) {
        return midRequest.values().stream().anyMatch(caller::covers)
                || midCascade.values().stream().anyMatch(caller::covers);
    }

    public void onSeal(long stamp) {
        Invariant.check(stamp > sealedStamp, "batches are sealed in the order of their stamps");
        sealedStamp = stamp;
        openBatch++;
        if (open != null) {
            open.seal(stamp);
            open = null;
        }
    }

    private boolean isAlone() {
        return state.listing().partitions() == 1;
    }

    public final class Barrier {
        public final long batch;
        private final long floor = context.stampFloor();
        private long stamp = Long.MAX_VALUE;
        private long laneStamp = LeaderContext.NOT_ORDERED;
        private long @Nullable [] sent;

        private Barrier(long batch) {
            this.batch = batch;
        }

        /** Waits on the shards where the account has a stake. The fee account has one in all. */
        public Wait waitFor(long account) {
            return new Wait(this, account, 0, state.listing().shards());
        }

        /** For what the account has in a pair, or in all. */
        public Wait waitToRead(long account, int pair) {
            if (pair == Request.ALL_PAIRS) {
                return waitFor(account);
            }
            int shard = state.pair(pair).shard();
            return new Wait(this, Listing.FEE_ACCOUNT, shard, shard + 1);
        }

        public Wait waitToList(Caller caller) {
            return caller.firstAccount() == caller.lastAccount() ? waitFor(caller.firstAccount()) : waitForAll();
        }

        public Wait waitForAll() {
            return waitFor(Listing.FEE_ACCOUNT);
        }

        /**
         * An upper bound on the stamps of all results that any client had received when this barrier was made. Call it only once
         * {@link #waitForAll} is over.
         */
        public long toldStamp() {
            long told = isAlone() ? floor : laneStamp();
            Invariant.check(
                    told != LeaderContext.NOT_ORDERED, "no shard is clear before the barrier's batch is ordered");
            return told;
        }

        private long laneStamp() {
            if (laneStamp == LeaderContext.NOT_ORDERED) {
                laneStamp = context.laneStamp(stamp);
            }
            return laneStamp;
        }

        private void seal(long batchStamp) {
            stamp = batchStamp;
            sent = new long[state.listing().shards()];
            Arrays.setAll(sent, state.lanes::sent);
        }

        private boolean isClear(int shard) {
            // The watermark alone would not do, since a shard that is set aside passes stamps without answering.
            return isAnswered(shard) && (isAlone() || (shard < watermarks.length && watermarks[shard] >= laneStamp()));
        }

        private boolean isAnswered(int shard) {
            return state.lanes.answered(shard) >= (sent == null ? state.lanes.sent(shard) : sent[shard]);
        }

        /** Has the frame do what a blocked waiter needs. */
        private void hasten() {
            context.awaitFeedback();
            if (sent == null) {
                context.requestSeal();
            }
        }
    }

    /** One waiter's way through the shards. A shard that it has passed is not looked at again. */
    public final class Wait {
        private final Barrier barrier;
        private final long account;
        private final int shardLimit;
        private int shard;

        private Wait(Barrier barrier, long account, int firstShard, int shardLimit) {
            this.shard = firstShard;
            this.shardLimit = shardLimit;
            this.barrier = barrier;
            this.account = account;
        }

        public boolean isOver() {
            boolean found = false;
            for (; shard < shardLimit; shard++) {
                if (barrier.isClear(shard)) {
                    continue;
                }
                if (!found && account != Listing.FEE_ACCOUNT) {
                    state.stakes.findInBalances(account, stakesInBalances);
                    found = true;
                }
                if (!found || stakesInBalances.get(shard) || state.stakes.isInTable(account, shard)) {
                    barrier.hasten();
                    return false;
                }
            }
            return !isMidRequest(account);
        }

        /** For a wait that is not over. */
        public boolean isOnDeadShard() {
            return shard < shardLimit && !context.isShardLive(shard);
        }
    }
}
