package kestrel.bench;

import java.time.Duration;
import java.util.SplittableRandom;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;

/**
 * The auction of a benchmark: fills one pair's book with crossing orders while other traffic runs, opens the pair, and
 * reports how long the uncross took.
 */
record Auctioneer(SideWorkload show, long seed) {
    private static final long MOST_ORDERS = 1_000_000;
    private static final long MIDDLE_TICKS = 10_000;
    private static final int LEVELS = 500;
    private static final int MOST_LOTS = 9;

    /** Collects for a third of the time, at no more than the run's rate, and then opens the pair. */
    void hold(Duration time) {
        double seconds = time.toMillis() / 3000.0;
        long orders = Math.clamp((long) (show.run.rate() * seconds), 2, MOST_ORDERS);
        show.fund(orders, MOST_LOTS, MIDDLE_TICKS + LEVELS);
        show.await("an auction", show.guest.operate(new SetPairState(show.pair.id(), PairState.AUCTION)));
        show.send(orders, (long) (orders / seconds), "resting", this::order);
        show.run.figure("auction_orders", orders);

        // With a reference, the price does not depend on what an earlier run left.
        var opening = new WithReference(new SetPairState(show.pair.id(), PairState.OPEN), MIDDLE_TICKS);
        show.time("uncross_ms", () -> show.await("the opening", show.guest.operate(opening)));
        show.run.figure("uncross_trades", show.guest.fills() / 2);
    }

    /** Every bid crosses every offer. */
    private Request order(long index) {
        SplittableRandom random = new SplittableRandom(seed + index);
        Side side = SideWorkload.side(index);
        long ticks = MIDDLE_TICKS + (side == Side.BUY ? 1 : -1) * random.nextLong(LEVELS);
        return new Request()
                .limit(
                        show.account(index),
                        0,
                        show.pair.id(),
                        side,
                        TimeInForce.GTC,
                        ticks,
                        1 + random.nextInt(MOST_LOTS));
    }
}
