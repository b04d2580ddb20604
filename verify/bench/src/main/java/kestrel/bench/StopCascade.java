package kestrel.bench;

import java.time.Duration;
import java.util.SplittableRandom;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/** Lays sell stops over falling bids, so that each one's trade triggers later ones, and times the cascade that one sell sets off. */
record StopCascade(SideWorkload show, long seed) {
    private static final long MOST_STOPS = 20_000;
    private static final long TOP_TICKS = 10_000;
    private static final int BIDS_PER_LEVEL = 10;
    private static final int MOST_LOTS = 9;
    /** So many share a stop price, which the last trade of those before them reaches. */
    private static final int STOPS_PER_WAVE = 64;

    /** Places them for a third of the time, at no more than the run's rate. */
    void hold(Duration time) {
        double seconds = time.toMillis() / 3000.0;
        long stops = Math.clamp((long) (show.run.rate() * seconds / 2), 1, MOST_STOPS);
        show.fund(2 * stops, 3 * MOST_LOTS, TOP_TICKS + 1);
        // An earlier run has left the last trade below the stops.
        show.send(1, 0, "resting", _ -> limit(0, TOP_TICKS + 1, 1));
        show.send(1, 0, "filled", _ -> limit(1, TOP_TICKS + 1, 1));

        long perSecond = (long) (2 * stops / seconds);
        show.send(stops + 1, perSecond, "resting", bid -> limit(2 * bid, ticks(bid), lots(bid)));
        show.send(stops, perSecond, "waiting", this::stop);
        show.time("cascade_ms", () -> show.send(1, 0, "filled", _ -> limit(1, TOP_TICKS, lots(0))));

        long entered = show.guest.fills() / 2 - 2;
        show.run.figure("cascade_stops", entered);
        if (entered != stops) {
            show.run.violation(stops + " stops made " + entered + " trades, and not one each");
        }
    }

    private Request stop(long index) {
        SplittableRandom random = new SplittableRandom(seed - 1 - index);
        long seller = 2 * index + 1;
        Request order = random.nextBoolean()
                ? limit(seller, ticks(index + 1), lots(index + 1))
                : new Request().market(show.account(seller), 0, show.pair.id(), Side.SELL, lots(index + 1), 0);
        return order.withStop(ticks(index - index % STOPS_PER_WAVE));
    }

    private Request limit(long index, long ticks, long lots) {
        return new Request()
                .limit(show.account(index), 0, show.pair.id(), SideWorkload.side(index), TimeInForce.GTC, ticks, lots);
    }

    private static long ticks(long bid) {
        return TOP_TICKS - bid / BIDS_PER_LEVEL;
    }

    private long lots(long bid) {
        return 1L + new SplittableRandom(seed + bid).nextInt(MOST_LOTS);
    }
}
