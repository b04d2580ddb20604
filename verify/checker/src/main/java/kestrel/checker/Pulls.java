package kestrel.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks mass cancels and cancel on disconnect for one account and pair, both ways: each removal must have such a cause
 * in flight, and once one has completed, no order sent before it may still be on the book.
 */
final class Pulls {
    /** A mass cancel that was done at this tick, or with no id a timer that had lapsed, so that no order sent before it can still be on the book. */
    private record Cutoff(long id, long firstSend, long doneTick) {}

    private final Pair pair;
    private final Workspace workspace;
    private final Long2ObjectHashMap<List<Request>> open = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Cutoff> cutoffs = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Cutoff> lapses = new Long2ObjectHashMap<>();

    Pulls(Pair pair, Workspace workspace) {
        this.pair = pair;
        this.workspace = workspace;
    }

    void add(Request pull) {
        open.computeIfAbsent(pull.account, (long account) -> new ArrayList<>()).add(pull);
    }

    /** Oldest first. */
    ArrayDeque<Request> massCancels(long account, long id, Request.State state) {
        ArrayDeque<Request> found = new ArrayDeque<>(0);
        for (Request pull : open.getOrDefault(account, List.of())) {
            if (pull.action == Action.MASS_CANCEL && pull.id == id && pull.state == state) {
                found.add(pull);
            }
        }
        return found;
    }

    /** Timers have no names here, so the newest goes, and the time from which one may fire stays the earliest. */
    void timerStopped(long account) {
        List<Request> pulls = open.getOrDefault(account, List.of());
        pulls.reversed().stream()
                .filter(pull -> pull.action == Action.TIMER)
                .findFirst()
                .ifPresent(this::remove);
    }

    void timerLapsed(long account, long nextSend) {
        lapses.put(account, new Cutoff(0, nextSend, workspace.now()));
    }

    void done(Event event) {
        Request massCancel =
                massCancels(event.account, event.id, Request.State.ACCEPTED).peekFirst();
        if (massCancel == null || event.outcome != Outcome.APPLIED) {
            violation(Promise.ONE_OUTCOME, event + " has no pair_seq, but does not apply an accepted mass cancel");
            return;
        }
        Cutoff earlier = cutoffs.get(event.account);
        if (earlier == null || earlier.firstSend < massCancel.firstSend) {
            cutoffs.put(event.account, new Cutoff(massCancel.id, massCancel.firstSend, event.tick));
        }
        remove(massCancel);
    }

    /** Gives a removal the earliest start, and the latest place among the sends, that its possible causes allow. */
    void explain(Request removal) {
        Action wanted = removal.cause == Removal.TIMER ? Action.TIMER : Action.MASS_CANCEL;
        removal.lastSend = -1;
        for (Request pull : open.getOrDefault(removal.account, List.of())) {
            if (pull.action == wanted && (wanted == Action.TIMER || pull.state == Request.State.ACCEPTED)) {
                removal.sentTick = Math.min(removal.sentTick, pull.sentTick);
                removal.lastSend = Math.max(removal.lastSend, wanted == Action.TIMER ? Long.MAX_VALUE : pull.lastSend);
            }
        }
    }

    /** An order was still on the book for something that started at this tick. */
    void checkStillOpen(long account, long id, long lastSend, long tick) {
        check(cutoffs.isEmpty() ? null : cutoffs.get(account), account, id, lastSend, tick);
        check(lapses.isEmpty() ? null : lapses.get(account), account, id, lastSend, tick);
    }

    private void check(@Nullable Cutoff cutoff, long account, long id, long lastSend, long tick) {
        if (cutoff != null && lastSend < cutoff.firstSend && tick > cutoff.doneTick) {
            violation(
                    cutoff.id == 0 ? Promise.TIMER_COMPLETE : Promise.MASS_CANCEL_COMPLETE,
                    "account " + account + " order " + id + " outlived "
                            + (cutoff.id == 0 ? "its timer" : "mass cancel " + cutoff.id));
        }
    }

    void remove(Request pull) {
        List<Request> pulls = open.get(pull.account);
        if (pulls != null && pulls.remove(pull) && pulls.isEmpty()) {
            open.remove(pull.account);
        }
        workspace.release(pull.sentTick);
    }

    List<Request> all() {
        return open.values().stream().flatMap(List::stream).toList();
    }

    private void violation(Promise promise, String message) {
        workspace.violation(promise, pair.id(), message);
    }
}
