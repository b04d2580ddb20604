package kestrel.apis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A user event, with which a saturated gateway looks among one thread's connections for some to send to a gateway that has come back.
 * Only those that were opened before its return can go, so none is sent away twice. See journal/fair-turns.md.
 */
public final class Shedding {
    /** One in so many goes at a time, since the other gateway's code is cold, and its load shows only later. */
    private static final int PART = 8;

    private static final int MOST = 128;

    private record Offer(long ageNanos, Runnable leave) {}

    private final long leastAgeNanos;
    private final List<Offer> offers = new ArrayList<>();

    Shedding(long leastAgeNanos) {
        this.leastAgeNanos = leastAgeNanos;
    }

    /** For a connection whose client can go on elsewhere and lose nothing. {@code leave} should drain it, as for a stop. */
    public void offer(long ageNanos, Runnable leave) {
        if (ageNanos > leastAgeNanos) {
            offers.add(new Offer(ageNanos, leave));
        }
    }

    /** The youngest go first, since they came when the other gateway was lost. */
    void finish() {
        offers.stream()
                .sorted(Comparator.comparingLong(Offer::ageNanos))
                .limit(Math.min(MOST, Math.ceilDiv(offers.size(), PART)))
                .forEach(offer -> offer.leave.run());
    }
}
