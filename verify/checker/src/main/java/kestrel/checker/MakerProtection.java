package kestrel.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** The makers' protection on one pair: when it must trip, and that each trip is told in its turn. */
final class MakerProtection {
    private record Fill(long venueMicros, long quantity) {}

    /** A ladder that has left the book, and has yet to be reported. Its money may be free from the tick on. */
    private record Trip(long account, List<Ladders.Ended> levels, long possibleTick) {}

    /** A stretch of the pair's sends. A request that was sent several times may have been decided at any of them. */
    private record Sends(long first, long last) {
        boolean overlaps(Sends other) {
            return first < other.last && other.first < last;
        }
    }

    private static final class Maker {
        final ArrayDeque<Fill> window = new ArrayDeque<>();

        /** From each {@code protect} that has tripped to the next. */
        final List<Sends> trips = new ArrayList<>();

        /** The quotes that were rejected for a trip. */
        final List<Sends> rejected = new ArrayList<>();

        long protectedAt;
        long limit;
        long windowMicros;
        long filled;

        boolean isTripped() {
            return !trips.isEmpty() && trips.getLast().last == Long.MAX_VALUE;
        }
    }

    private final Pair pair;
    private final Workspace workspace;
    private final Ladders ladders;
    private final Long2ObjectHashMap<Maker> makers = new Long2ObjectHashMap<>();

    /** Accounts that have tripped, whose ladders stand until a {@code fok} or an uncross has finished. */
    private final List<Long> due = new ArrayList<>();

    private final ArrayDeque<Trip> untold = new ArrayDeque<>();

    MakerProtection(Pair pair, Workspace workspace, Ladders ladders) {
        this.pair = pair;
        this.workspace = workspace;
        this.ladders = ladders;
    }

    void protect(Request request) {
        if (request.quoteOutcome != QuoteOutcome.APPLIED || (request.locked | request.lockedBase) != 0) {
            violation(request + " ended " + request.quoteOutcome + ", or locked money");
        }
        Maker maker = maker(request.account);
        maker.limit = request.quantity;
        maker.windowMicros = request.windowMicros;
        maker.window.clear();
        maker.filled = 0;
        if (maker.isTripped()) {
            maker.trips.set(maker.trips.size() - 1, new Sends(maker.protectedAt, request.lastSend));
        }
        maker.protectedAt = request.firstSend;

        ladders.expect(Event.Kind.QUOTED, request);
    }

    boolean isTripped(long account) {
        return maker(account).isTripped();
    }

    void levelFilled(long account, long quantity, long venueMicros) {
        Maker maker = maker(account);
        if (maker.limit == 0 || maker.isTripped()) {
            return;
        }
        while (!maker.window.isEmpty() && venueMicros - maker.window.element().venueMicros >= maker.windowMicros) {
            maker.filled -= maker.window.remove().quantity;
        }
        if (quantity >= maker.limit - maker.filled) {
            maker.trips.add(new Sends(maker.protectedAt, Long.MAX_VALUE));
            due.add(account);
        } else {
            maker.window.add(new Fill(venueMicros, quantity));
            maker.filled += quantity;
        }
    }

    /** Takes the ladders that have tripped off the book. */
    void pullDue(Request cause) {
        for (int i = 0; i < due.size(); i++) {
            workspace.hold(cause.sentTick);
            untold.add(new Trip(due.get(i), ladders.removeAll(due.get(i)), cause.sentTick));
        }
        due.clear();
    }

    void told(Request pull) {
        if (untold.isEmpty() || untold.element().account != pull.account) {
            violation("pair_seq " + pull.pairSeq + " pulls the ladder of account " + pull.account
                    + ", where the rules give no such trip");
            return;
        }
        Trip trip = untold.remove();
        ladders.expect(Event.Kind.PULLED, pull);
        ladders.cancel(pull, trip.levels, trip.possibleTick);
        workspace.release(trip.possibleTick);
    }

    /** Only the breaker's trip may come between a request and the pulls that it caused. */
    void requireAllTold() {
        while (!untold.isEmpty()) {
            Trip trip = untold.remove();
            violation("the protection of account " + trip.account + " tripped, but no pull followed");
            workspace.release(trip.possibleTick);
        }
    }

    /** Judged last, since the rejection may be heard before the trip. */
    void rejected(Request quote) {
        maker(quote.account).rejected.add(new Sends(quote.firstSend, quote.lastSend));
    }

    void finish() {
        requireAllTold();
        makers.forEach((account, maker) -> {
            if (maker.rejected.stream().anyMatch(quote -> maker.trips.stream().noneMatch(quote::overlaps))) {
                violation("a quote of account " + account + " was rejected, but its last protect never tripped");
            }
        });
    }

    private Maker maker(long account) {
        return makers.computeIfAbsent(account, (long _) -> new Maker());
    }

    private void violation(String message) {
        workspace.violation(Promise.MAKER_PROTECTION, pair.id(), message);
    }
}
