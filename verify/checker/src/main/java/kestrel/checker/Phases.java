package kestrel.checker;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Checks a pair's auctions and breaker pauses. It follows whether the pair trades continuously or collects orders, and
 * judges whether each change had its cause and came in time.
 */
final class Phases {
    private static final long NO_TICK = -1;

    private record Deed(Phase phase, long reference) {}

    private final Pair pair;
    private final Workspace workspace;
    final RecentTrades recent;
    private final Map<Long, PhaseStep> heard = new HashMap<>();

    /** What the operator asked for, less what only the operator can have caused. Judged last: any thread may record either. */
    private final Map<Deed, Long> unspent = new LinkedHashMap<>();

    /** {@link Phase#UNCROSS} stands for continuous trading. */
    private Phase phase = Phase.UNCROSS;

    /** The price at which an order has just stopped, until the breaker is told to have tripped. Otherwise zero. */
    private long stoppedAt;

    /** The latest time that the venue has given an event of the pair. Whatever comes next began no earlier. */
    private long latestMicros;

    private long pauseEndsMicros;
    private long earliestUncrossTick = NO_TICK;
    private boolean rejectedForAuction;

    Phases(Pair pair, Workspace workspace) {
        this.pair = pair;
        this.workspace = workspace;
        recent = new RecentTrades(pair.guards().breaker());
    }

    boolean collects() {
        return phase != Phase.UNCROSS;
    }

    boolean everChanged() {
        return !heard.isEmpty();
    }

    void operatorAsked(Phase asked, long reference) {
        unspent.merge(new Deed(asked, reference), 1L, Long::sum);
    }

    /** Every client hears each step, and all must hear the same. */
    boolean isNew(long pairSeq, PhaseStep step) {
        PhaseStep first = heard.putIfAbsent(pairSeq, step);
        if (first != null && !first.equals(step)) {
            violation(Promise.PAIR_SEQUENCE, "pair_seq " + pairSeq + " was told as " + first + " and as " + step);
        }
        return first == null;
    }

    void rejectedForAuction(Request request) {
        rejectedForAuction = true;
        if (request.hasTrigger()
                || (request.action != Action.IOC && request.action != Action.FOK && request.action != Action.MARKET)) {
            violation(Promise.JUSTIFIED_REJECTION, request + " was rejected by an auction, which takes its kind");
        }
    }

    void traded(long price, long venueMicros) {
        recent.traded(price, venueMicros);
        latestMicros = venueMicros;
    }

    /** An order in pieces may stop before the time of its next event, so the stop is judged once the pause gives its time. */
    void trip(long price) {
        phase = Phase.BREAKER;
        stoppedAt = price;
    }

    /** An expiry time has ended an order at this price, perhaps after it had tripped the breaker and was waiting to join. */
    void mayHaveTripped(long price) {
        stoppedAt = price;
    }

    void before(Request request) {
        requireTripTold();
        // Any request but a cancel may have begun in an earlier piece than its first event.
        long beganMicros = request.action == Action.CANCEL ? request.venueMicros : latestMicros;
        if (phase == Phase.BREAKER && request.action != Action.REMOVAL && beganMicros >= pauseEndsMicros) {
            violation(Promise.BREAKER, request + " found the pause still on, after its end at " + pauseEndsMicros);
        }
    }

    /** An uncross can move money at any moment after the last request before it was sent, so the sweep waits there. */
    void after(Request request) {
        latestMicros = stoppedAt == 0 ? Math.max(latestMicros, request.venueMicros) : latestMicros;
        if (collects() && request.sentTick > earliestUncrossTick) {
            releaseTick();
            earliestUncrossTick = request.sentTick;
            workspace.hold(earliestUncrossTick);
        }
    }

    long earliestUncrossTick() {
        return earliestUncrossTick;
    }

    /** Call it once an uncross has made its trades. */
    void take(long pairSeq, PhaseStep step) {
        Phase next = step.phase();
        if (next == Phase.RELISTED || next == Phase.DELISTED) {
            requireTripTold();
            phase = Phase.UNCROSS;
            pauseEndsMicros = 0;
            releaseTick();
            return;
        }
        if (next == Phase.BREAKER && phase == Phase.SUSPENDED) {
            if (step.endsAtMicros() != pauseEndsMicros || step.venueMicros() >= pauseEndsMicros) {
                violation(Promise.BREAKER, "pair_seq " + pairSeq + " is " + step + ", but no such pause was suspended");
            }
        } else if (next == Phase.BREAKER) {
            judgeTrip(pairSeq, step);
            stoppedAt = 0;
            pauseEndsMicros = step.endsAtMicros();
        } else if (next != Phase.UNCROSS || phase != Phase.BREAKER || step.venueMicros() < pauseEndsMicros) {
            unspent.merge(new Deed(next, next == Phase.REFERENCE ? step.price() : 0), -1L, Long::sum);
        }
        requireTripTold();
        if (!collects() && (next == Phase.UNCROSS || next == Phase.SUSPENDED)) {
            violation(Promise.AUCTIONS, "pair_seq " + pairSeq + " is " + step + ", but the pair was not collecting");
        }
        latestMicros = step.venueMicros();
        pauseEndsMicros = next == Phase.AUCTION || next == Phase.UNCROSS ? 0 : pauseEndsMicros;
        phase = next == Phase.REFERENCE ? phase : next;
        if (!collects()) {
            releaseTick();
        }
    }

    void finish() {
        requireTripTold();
        releaseTick();
        unspent.forEach((deed, count) -> {
            if (count < 0) {
                violation(Promise.AUCTIONS, deed + " came " + -count + " times more than the operator asked for it");
            }
        });
        if (rejectedForAuction && heard.isEmpty() && !unspent.containsKey(new Deed(Phase.AUCTION, 0))) {
            violation(Promise.JUSTIFIED_REJECTION, "an order was rejected by an auction, but there was none");
        }
    }

    private void judgeTrip(long pairSeq, PhaseStep step) {
        long trippedMicros = step.endsAtMicros() - pair.guards().breaker().pauseMicros();
        if (trippedMicros < latestMicros || trippedMicros > step.venueMicros()) {
            violation(Promise.BREAKER, "pair_seq " + pairSeq + " is " + step + ", whose pause has the wrong length");
        } else if (stoppedAt == 0 || recent.allow(stoppedAt, 0, trippedMicros)) {
            violation(Promise.BREAKER, "pair_seq " + pairSeq + " is " + step + " where the rules give no trip");
        }
    }

    private void requireTripTold() {
        if (stoppedAt != 0 && collects()) {
            violation(Promise.BREAKER, "an order stopped at " + stoppedAt + ", but the next pair_seq was no trip");
            phase = Phase.UNCROSS;
        }
        stoppedAt = 0;
    }

    private void releaseTick() {
        if (earliestUncrossTick != NO_TICK) {
            workspace.release(earliestUncrossTick);
            earliestUncrossTick = NO_TICK;
        }
    }

    private void violation(Promise promise, String message) {
        workspace.violation(promise, pair.id(), message);
    }
}
