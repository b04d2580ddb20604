package kestrel.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Checks market maker protection on one pair: that a maker's quotes are pulled exactly when its fills in the window
 * reach its limit, and that each such trip is reported in its turn.
 */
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

    /** Its amounts are in units of the base asset. */
    static final class Maker {
        private final ArrayDeque<Fill> window = new ArrayDeque<>();

        /** From each {@code protect} that has tripped to the next. */
        private final List<Sends> trips = new ArrayList<>();

        /** The quotes that were rejected for a trip. */
        private final List<Sends> rejected = new ArrayList<>();

        long protectedAt;
        long limit;
        long windowMicros;
        long filled;
        int pullsByValue;

        boolean isTripped() {
            return !trips.isEmpty() && trips.getLast().last == Long.MAX_VALUE;
        }
    }

    private final Pair pair;
    private final Workspace workspace;
    private final Ladders ladders;
    private final Reports reports;
    /** By {@code pair_seq}, what has yet to run. */
    private final Long2ObjectHashMap<Request> upcoming;

    private final Long2ObjectHashMap<Maker> makers;

    /** Accounts that have tripped, whose ladders stand until a {@code fok} or an uncross has finished. */
    private final List<Long> due = new ArrayList<>();

    private final List<Long> dueByValue = new ArrayList<>();

    private final ArrayDeque<Trip> untold = new ArrayDeque<>();
    /** Those of the limits by value, which may be told in any order among the others. */
    private final List<Trip> untoldByValue = new ArrayList<>();

    MakerProtection(Pair pair, Workspace workspace, Ladders ladders, Reports reports, Lineage lineage) {
        this.reports = reports;
        upcoming = lineage.upcoming;
        makers = lineage.makers;
        this.pair = pair;
        this.workspace = workspace;
        this.ladders = ladders;
    }

    void protect(Request request) {
        if (request.quoteOutcome != QuoteOutcome.APPLIED || (request.locked | request.lockedBase) != 0) {
            violation(request + " ended " + request.quoteOutcome + ", or locked money");
        }
        ladders.expect(Event.Kind.QUOTED, request);
        if (request.byValue) {
            workspace.valueLimits.set(request, pair);
            return;
        }
        Maker maker = maker(request.account);
        maker.limit = Math.min(request.quantity, Long.MAX_VALUE / pair.basePerLot()) * pair.basePerLot();
        maker.windowMicros = request.windowMicros;
        maker.window.clear();
        maker.filled = 0;
        if (maker.isTripped()) {
            maker.trips.set(maker.trips.size() - 1, new Sends(maker.protectedAt, request.lastSend));
        }
        maker.protectedAt = request.firstSend;
    }

    /** Whether a quote must end for a trip. Each limit by value trips once, and only a later one ends that. */
    boolean stops(Request quote) {
        Maker maker = maker(quote.account);
        if (maker.isTripped() || !workspace.valueLimits.concerns(quote.account, pair)) {
            return maker.isTripped();
        }
        if (quote.quoteOutcome == QuoteOutcome.PROTECTION_TRIPPED) {
            workspace.valueLimits.tripped(quote.account, pair, quote.resultTick);
            return true;
        }
        return maker.pullsByValue > 0
                && maker.pullsByValue >= workspace.valueLimits.countSentBy(quote.account, pair, quote.resultTick);
    }

    void levelFilled(Request cause, long account, long price, long lots, long venueMicros) {
        long quantity = Money.base(pair, lots);
        if (workspace.valueLimits.concerns(account, pair)) {
            countValue(cause, account, Money.quote(pair, price, lots), venueMicros);
        }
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

    boolean isDueByValue() {
        return !dueByValue.isEmpty();
    }

    /** A pull that follows the taker may be for other pairs' fills. Then the ladder stood, and its next level may be what stopped the taker. */
    void spareIfTheyStop(Request taker, Side side, LongPredicate beyondBreaker, LongPredicate beyondCollar) {
        Request next = upcoming.get(taker.pairSeq + 1);
        boolean trips = next != null && next.step != null;
        dueByValue.removeIf(account -> ladders.of(account).orders.stream()
                .map(ladders::levelOf)
                .filter(level -> level.side() != side)
                .limit(1)
                .anyMatch(level -> (trips && beyondBreaker.test(level.price()))
                        || (taker.endsAtCollar && beyondCollar.test(level.price()))));
    }

    /** Takes the ladders that have tripped off the book. */
    void pullDue(Request cause) {
        for (int i = 0; i < due.size(); i++) {
            workspace.hold(cause.sentTick);
            untold.add(new Trip(due.get(i), new ArrayList<>(ladders.removeAll(due.get(i))), cause.sentTick));
        }
        due.clear();
        while (!dueByValue.isEmpty()) {
            long account = dueByValue.removeLast();
            untoldByValue.add(new Trip(account, new ArrayList<>(ladders.removeAll(account)), cause.sentTick));
        }
    }

    void told(Request pull) {
        if (untold.isEmpty() || untold.element().account != pull.account) {
            violation("pair_seq " + pull.pairSeq + " pulls the ladder of account " + pull.account
                    + ", where the rules give no such trip");
            return;
        }
        Trip trip = untold.remove();
        ladders.expect(Event.Kind.PULLED, pull);
        untoldByValue.stream().filter(other -> other.account == pull.account).forEach(other -> {
            trip.levels.addAll(other.levels);
            other.levels.clear();
        });
        ladders.cancel(pull, trip.levels, trip.possibleTick);
        workspace.release(trip.possibleTick);
    }

    /** Whichever of an account's pulls comes first has its levels. */
    void toldByValue(Request pull) {
        List<Ladders.Ended> levels = new ArrayList<>(ladders.removeAll(pull.account));
        Stream.concat(untoldByValue.stream(), untold.stream())
                .filter(trip -> trip.account == pull.account)
                .forEach(trip -> {
                    levels.addAll(trip.levels);
                    trip.levels.clear();
                });
        untoldByValue.removeIf(trip -> trip.levels.isEmpty());
        maker(pull.account).pullsByValue++;
        workspace.valueLimits.tripped(pull.account, pair, pull.resultTick);
        ladders.expect(Event.Kind.PULLED, pull);
        ladders.cancel(pull, levels, ladders.of(pull.account).origin.sentTick);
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
            boolean hasValueLimit = workspace.valueLimits.concerns(account, pair);
            if (hasValueLimit && ladders.hasLevels(account)) {
                workspace.valueLimits.leftStanding(account, pair);
            }
            if (maker.rejected.stream().anyMatch(quote -> maker.trips.stream().noneMatch(quote::overlaps))) {
                if (hasValueLimit) {
                    workspace.valueLimits.tripped(account, pair, Long.MAX_VALUE);
                } else {
                    violation("a quote of account " + account + " was rejected, but its last protect never tripped");
                }
            }
        });
    }

    /** A ladder whose pull follows the request must have left the book with its last fill. */
    private void countValue(Request cause, long account, long units, long venueMicros) {
        Event fill = reports.nextReported(account);
        boolean tripped = isPulledByValueAfter(cause, account);
        workspace.valueLimits.filled(
                account, pair, units, venueMicros, cause.sentTick, fill == null ? workspace.now() : fill.tick, tripped);
        if (tripped && !reports.meetsMoreLevels(account)) {
            dueByValue.add(account);
        }
    }

    private boolean isPulledByValueAfter(Request cause, long account) {
        for (Request next = upcoming.get(cause.pairSeq + 1);
                next != null && isAftermath(next);
                next = upcoming.get(next.pairSeq + 1)) {
            if (next.cause == Removal.VALUE_LIMIT && next.account == account) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAftermath(Request next) {
        return next.step != null
                ? next.step.phase() == Phase.BREAKER
                : next.action == Action.REMOVAL
                        && (next.cause == Removal.PROTECTION || next.cause == Removal.VALUE_LIMIT);
    }

    private Maker maker(long account) {
        return makers.computeIfAbsent(account, (long _) -> new Maker());
    }

    private void violation(String message) {
        workspace.violation(Promise.MAKER_PROTECTION, pair.id(), message);
    }
}
