package kestrel.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of one cancel-on-disconnect timer, which runs in funds: the state that the client wants, and the
 * state that it last heard of. Starts and stops are sent one at a time. Renewals go by the clock, and wait neither for
 * those nor for their own answers, which may be behind many reports.
 */
final class Timer {
    private static final int RENEWALS_PER_TIMEOUT = 4;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long RESTART_GAP_NANOS = 250 * NANOS_PER_MILLI;

    /** The longest timeout has run out by then. */
    private static final long UNUSED_NANOS = 2 * AccountCall.Timer.MAX_MILLIS * NANOS_PER_MILLI;

    final long account;

    private final long name;
    private final Timers owner;
    private @Nullable TimerState known;
    private CompletableFuture<Boolean> lastChange;
    private Timers.@Nullable Asked renewal;
    private Timers.@Nullable Asked start;

    /** Zero unless it is renewed from here. */
    private long renewedMillis;
    /** Whether the session was told that its orders are guarded. The timer is then started again whenever it has ended. */
    private boolean guards;
    /** Whether the last change that was asked for ends that. */
    private boolean isLeaving;
    /** Whether this client has started it, so that a firing fences this session. */
    private boolean isOwn;
    /** Whether the firm has answered a question since the timer was last seen running. */
    private boolean mayRestart;

    /** Whether the last call failed. One from before a fence may have timed out in the silence, and does not count. */
    private boolean isRefused;
    /** How many fences the session has heard of, and how many of them before a call that found the timer running. */
    private long fences;

    private long fencesOutlived;
    private long dueNanos;

    Timer(long account, long name, Timers owner, CompletableFuture<?> whenReady) {
        lastChange = whenReady.thenApply(_ -> false);
        this.account = account;
        this.name = name;
        this.owner = owner;
    }

    /** Zero stops it. The result is whether it was running. */
    CompletableFuture<Boolean> set(long millis, boolean renewed, long askedNanos) {
        isLeaving = !renewed || millis == 0;
        return inTurn(() -> {
            if (renewed && !guards) {
                // One that an earlier connection left must not fire while the start waits for the key's rate.
                renewedMillis = millis;
                wake();
            }
            TimerState before = known;
            return ask(Step.RENEW, 0, askedNanos)
                    .answer()
                    .thenCompose(found -> found.applied() && isOwn && found.timeoutMillis() == millis
                            ? completedFuture(true)
                            : change(found, millis, askedNanos)
                                    .thenApply(unbroken -> unbroken && hasRunSince(before, found)))
                    .thenApply(wasRunning -> {
                        renewedMillis = renewed ? millis : 0;
                        guards = renewedMillis != 0;
                        dueNanos = guards || millis == 0 ? 0 : askedNanos + UNUSED_NANOS;
                        return wasRunning;
                    })
                    .whenComplete((_, failure) -> {
                        if (!guards && failure != null && !isPutOff(failure)) {
                            renewedMillis = 0;
                        }
                    });
        });
    }

    /** For when the session has started or stopped it by generation, and so looks after it. */
    void release() {
        renewedMillis = 0;
        guards = false;
    }

    boolean goesOnGuarding() {
        return guards && !isLeaving;
    }

    /** A fence does not say which timer has fired. */
    void onFenced() {
        fences++;
        renewal = null;
        isRefused = false;
        wake();
    }

    void allowRestart() {
        mayRestart = true;
        wake();
    }

    Timers.Guard guard() {
        if (!guards || isSurelyRunning()) {
            return Timers.Guard.RUNNING;
        }
        return (isRefused || owner.isPutOff(start) || owner.isPutOff(renewal))
                ? Timers.Guard.MISSING
                : Timers.Guard.STARTING;
    }

    /** Or {@code Long.MAX_VALUE}, unless it guards the session. */
    long guardNanos() {
        return guards ? renewedMillis * NANOS_PER_MILLI : Long.MAX_VALUE;
    }

    boolean isSpent(long nowNanos) {
        return lastChange.isDone()
                && (renewedMillis == 0 ? nowNanos >= dueNanos : !guards && (known == null || !known.isRunning()));
    }

    /** Returns when it next has something to do. */
    long step(long nowNanos) {
        if (renewedMillis == 0) {
            return lastChange.isDone() ? dueNanos : Long.MAX_VALUE;
        }
        if (nowNanos < dueNanos) {
            return dueNanos;
        }
        long millis =
                known != null && known.isRunning() ? Math.min(renewedMillis, known.timeoutMillis()) : renewedMillis;
        dueNanos = nowNanos
                + Math.clamp(millis, AccountCall.Timer.MIN_MILLIS, AccountCall.Timer.MAX_MILLIS)
                        * NANOS_PER_MILLI
                        / RENEWALS_PER_TIMEOUT;
        if (start != null) {
            // It may have acted, and then only its copies renew the generation that it made.
            owner.sendAgain(start);
        }
        if (known != null && known.isRunning()) {
            renew(known.generation(), nowNanos);
        } else if (guards && lastChange.isDone() && owner.mayRestart(mayRestart)) {
            dueNanos = Math.min(dueNanos, nowNanos + RESTART_GAP_NANOS);
            var _ = inTurn(() -> start(renewedMillis, false, nowNanos).thenApply(TimerState::applied));
        }
        return dueNanos;
    }

    private void renew(long generation, long nowNanos) {
        if (renewal != null && !renewal.answer().isDone() && renewal.generation() == generation) {
            owner.sendAgain(renewal);
        } else {
            renewal = ask(Step.RENEW, 0, nowNanos);
        }
    }

    /** The result is whether it ran, in the generation that was found, until the change. */
    private CompletableFuture<Boolean> change(TimerState found, long millis, long askedNanos) {
        if (millis == 0 && !found.isRunning()) {
            return completedFuture(false);
        }
        long named = generation();
        return (millis == 0 ? ask(Step.STOP, 0, askedNanos).answer() : start(millis, owner.waitsForRate(), askedNanos))
                .thenCompose(after -> after.applied()
                        ? completedFuture(found.isRunning() && named == found.generation())
                        : change(after, millis, askedNanos)
                                .thenApply(unbroken -> unbroken && hasRunSince(found, after)));
    }

    private static boolean isPutOff(Throwable failure) {
        return failure.getCause() instanceof ClientException cause
                && (cause.timedOut() || cause.reason() == Reason.RATE_LIMITED);
    }

    /** Each firing and each stop takes a generation, so there was none between two that follow each other and both run. */
    private static boolean hasRunSince(@Nullable TimerState before, TimerState now) {
        return before == null || (before.isRunning() && now.generation() - before.generation() <= 1);
    }

    private CompletableFuture<TimerState> start(long millis, boolean waitsForRate, long askedNanos) {
        start = ask(Step.START, millis, waitsForRate, askedNanos);
        return start.answer().thenApply(after -> {
            isOwn |= after.applied();
            return after;
        });
    }

    private Timers.Asked ask(Step step, long millis, long askedNanos) {
        return ask(step, millis, true, askedNanos);
    }

    private Timers.Asked ask(Step step, long millis, boolean waitsForRate, long askedNanos) {
        long fencesBefore = fences;
        Timers.Asked asked = owner.ask(step, account, name, generation(), millis, waitsForRate, askedNanos);
        return new Timers.Asked(
                asked.callId(), asked.generation(), asked.answer().whenComplete((state, failure) -> {
                    isRefused = failure != null && fencesBefore == fences;
                    if (failure == null) {
                        learn(state, fencesBefore);
                    }
                }));
    }

    private void learn(TimerState state, long fencesBefore) {
        if (state.generation() < generation()) {
            return;
        }
        boolean isNews = known == null || state.generation() > known.generation() || state.state() != known.state();
        known = state;
        if (state.isRunning()) {
            fencesOutlived = Math.max(fencesOutlived, fencesBefore);
            mayRestart &= !isSurelyRunning();
        }
        if (isNews) {
            wake();
        }
    }

    private boolean isSurelyRunning() {
        return known != null && known.isRunning() && fencesOutlived == fences;
    }

    private long generation() {
        return known == null ? 0 : known.generation();
    }

    private void wake() {
        if (renewedMillis != 0) {
            dueNanos = 0;
            owner.wake();
        }
    }

    private CompletableFuture<Boolean> inTurn(Supplier<CompletableFuture<Boolean>> change) {
        lastChange = lastChange.exceptionally(_ -> false).thenCompose(_ -> change.get());
        return lastChange.whenComplete((_, _) -> owner.wake());
    }
}
