package kestrel.bench.workload;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import kestrel.bench.workload.Message.Kind;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/**
 * Generates one sender's part of a simulated market crash, which comes every 25 seconds. For the first 14, small bids
 * gather below the market. Then all quotes are pulled, and for the last ten, waves of market sells sweep those bids on
 * every pair at once. In the panic variant the bids crowd the busiest pair, a wave comes only every half second, and
 * small sells follow each.
 */
final class Crash {
    /** How far ordinary bids retreat, to be below all the small ones. */
    static final int RETREAT_TICKS = 500;

    private static final long WAVE_NANOS = 100_000_000;
    private static final int GATHERING_WAVES = 140;
    private static final int SELLING_WAVES = 100;
    private static final int CYCLE_WAVES = 250;
    /** Gives five trades for every six messages while the selling lasts. */
    private static final double BID_SHARE = 5.0 / 6 * SELLING_WAVES / GATHERING_WAVES;

    private static final int WAVES_PER_PANIC = 5;
    /** Of each sender, behind each wave. */
    static final int PANIC_SELLS = 250;

    private static final int NEAREST_TICKS = 100;
    private static final int LEVELS = 300;

    private final boolean panics;
    private final Traders traders;
    private final SplittableRandom random;
    private final LongSupplier ids;
    /** By pair: the small bids that no sell has been sent for. */
    private final long[] bids;
    /** By pair: an account that holds its base asset. */
    private final long[] holders;

    private long wave;
    private boolean pulled;

    Crash(boolean panics, Traders traders, int pairs, SplittableRandom random, LongSupplier ids) {
        this.panics = panics;
        this.traders = traders;
        this.random = random;
        this.ids = ids;
        bids = new long[pairs];
        holders = new long[pairs];
    }

    /** Whether the quotes have gone, and the market has not yet recovered. */
    boolean isUnderWay() {
        return wave % CYCLE_WAVES >= GATHERING_WAVES;
    }

    /** Whether the next message must cancel one of the sender's open orders. */
    boolean isPulling(int openOrders) {
        pulled = isUnderWay() && (pulled || openOrders == 0);
        return isUnderWay() && !pulled;
    }

    /** Writes a small bid, a wave of sells or nothing. Returns true for a wave, which is due all at one instant. */
    boolean write(Script script, long dueNanos) {
        long before = wave;
        wave = dueNanos / WAVE_NANOS;
        long wavesLeft = CYCLE_WAVES - wave % CYCLE_WAVES;
        if (wave != before && wavesLeft <= SELLING_WAVES && (!panics || wavesLeft % WAVES_PER_PANIC == 0)) {
            if (panics) {
                long panicsLeft = wavesLeft / WAVES_PER_PANIC;
                // Larger and smaller ones in turn.
                sell(script, panicsLeft % 2 == 0 ? 13 : 10, 10 * panicsLeft);
                sellInPanic(script);
            } else {
                sell(script, 1, wavesLeft);
            }
            return true;
        }
        if (!isUnderWay() && random.nextDouble() < BID_SHARE) {
            bid(script.add(Kind.REQUEST));
        }
        return false;
    }

    private void bid(Request request) {
        traders.pickRetail();
        if (panics) {
            traders.goHome();
        }
        bids[traders.pair]++;
        holders[traders.pair] = traders.account;
        long price = Traffic.price(Side.BUY, NEAREST_TICKS + random.nextInt(LEVELS));
        request.limit(traders.account, ids.getAsLong(), traders.pair, Side.BUY, TimeInForce.GTC, price, 1);
    }

    private void sellInPanic(Script script) {
        for (int i = 0; i < PANIC_SELLS; i++) {
            traders.pickRetail();
            if (bids[traders.pair] > 0) {
                bids[traders.pair]--;
                script.add(Kind.REQUEST).market(traders.account, ids.getAsLong(), traders.pair, Side.SELL, 1, 0);
            }
        }
    }

    /** For so many parts of each pair's bids. */
    private void sell(Script script, long parts, long ofParts) {
        for (int pair = 0; pair < bids.length; pair++) {
            long lots = bids[pair] * parts / ofParts;
            if (lots > 0) {
                bids[pair] -= lots;
                long seller = traders.pickMaker() ? traders.account : holders[pair];
                script.add(Kind.REQUEST).market(seller, ids.getAsLong(), pair, Side.SELL, lots, 0);
            }
        }
    }
}
