package kestrel.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import kestrel.platform.Agent;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;
import org.jspecify.annotations.Nullable;

/** A client's timers that cancel an account's orders. It keeps those running that stand for the client's life. */
final class Timers {
    /** How it stands with the timers that guard a session's orders. The worst comes last. */
    enum Guard {
        RUNNING,
        /** Funds is being asked whether they run, or to start them again. */
        STARTING,
        /** That has been refused, or the firm has gone silent. */
        MISSING
    }

    record Asked(long callId, long generation, CompletableFuture<TimerState> answer) {}

    private record Id(long account, long name) {}

    private final Calls calls;
    private final LongToIntFunction partitionOf;
    private final CompletableFuture<?> whenReady;
    private final long session;
    private final boolean waitsForRate;
    private final Runnable wakeClient;
    private final Map<Id, Timer> timers = new LinkedHashMap<>();
    /** By account, how many calls are open that would be the first to guard it. */
    private final Map<Long, Integer> arming = new HashMap<>();

    private long dueNanos = Agent.IDLE;
    private long renewedUntilNanos = Long.MAX_VALUE;
    private boolean hasLapsed;
    private @Nullable Runnable askFirm;

    /** {@code session} is the one that a firing fences, or zero. */
    Timers(
            Calls calls,
            LongToIntFunction partitionOf,
            CompletableFuture<?> whenReady,
            long session,
            boolean waitsForRate,
            Runnable wakeClient) {
        this.whenReady = whenReady;
        this.calls = calls;
        this.partitionOf = partitionOf;
        this.session = session;
        this.waitsForRate = waitsForRate;
        this.wakeClient = wakeClient;
    }

    CompletableFuture<Boolean> set(long account, long name, Duration timeout, boolean renewed, long askedNanos) {
        // Rounding must not turn a short timeout into the zero that stops a timer.
        long millis = timeout.isZero()
                ? 0
                : timeout.compareTo(Duration.ofDays(1)) > 0 || !timeout.isPositive()
                        ? Long.MAX_VALUE
                        : Math.max(1, timeout.toMillis());
        Timer timer = timers.computeIfAbsent(new Id(account, name), _ -> new Timer(account, name, this, whenReady));
        if (!renewed || millis == 0 || timer.goesOnGuarding()) {
            return timer.set(millis, renewed, askedNanos);
        }
        arming.merge(account, 1, Integer::sum);
        return timer.set(millis, true, askedNanos)
                .whenComplete((_, _) -> arming.computeIfPresent(account, (_, open) -> open == 1 ? null : open - 1));
    }

    /** One call as it is, for a firm that keeps track of generations itself. */
    CompletableFuture<TimerState> pass(
            Step step, long account, long name, long generation, long millis, long nowNanos) {
        return ask(step, account, name, generation, millis, false, nowNanos)
                .answer()
                .thenApply(after -> {
                    Timer timer = timers.get(new Id(account, name));
                    if (timer != null && step != Step.RENEW && after.applied()) {
                        timer.release();
                    }
                    return after;
                });
    }

    /** Whether it is an order that would overtake the start of the timer that is to guard it. */
    boolean holdsBack(Request request) {
        return !arming.isEmpty()
                && arming.containsKey(request.account)
                && (request.action == Action.NEW || request.placesLevels());
    }

    /** Whether orders may be held back until this partition answers. */
    boolean isArmingIn(int partition) {
        return arming.keySet().stream().anyMatch(account -> partitionOf.applyAsInt(account) == partition);
    }

    Guard guardIn(int partition) {
        Guard worst = in(partition).map(Timer::guard).max(Guard::compareTo).orElse(Guard.RUNNING);
        return hasLapsed && worst == Guard.STARTING ? Guard.MISSING : worst;
    }

    void onFenced(int partition) {
        in(partition).forEach(Timer::onFenced);
    }

    /**
     * For a client whose running shows nothing of its firm. A timer that has ended then runs the task, and starts again only
     * after {@link #allowRestarts}.
     */
    void restartOnlyWhenTold(Runnable task) {
        askFirm = task;
    }

    void allowRestarts() {
        timers.values().forEach(Timer::allowRestart);
    }

    long shortestRenewedNanos() {
        return timers.values().stream().mapToLong(Timer::guardNanos).min().orElse(Long.MAX_VALUE);
    }

    /** Renewals wait beyond this time. Returns whether some have been waiting. */
    boolean renewUntil(long nanos) {
        renewedUntilNanos = nanos;
        return hasLapsed;
    }

    long step(long nowNanos) {
        hasLapsed = nowNanos >= dueNanos && nowNanos > renewedUntilNanos;
        if (hasLapsed) {
            return Agent.IDLE;
        }
        if (nowNanos >= dueNanos) {
            dueNanos = Agent.IDLE;
            timers.values().removeIf(timer -> timer.isSpent(nowNanos));
            for (Timer timer : timers.values()) {
                long next = timer.step(nowNanos);
                dueNanos = Math.min(dueNanos, next);
            }
        }
        return dueNanos;
    }

    private Stream<Timer> in(int partition) {
        return timers.values().stream().filter(timer -> partitionOf.applyAsInt(timer.account) == partition);
    }

    // For each timer.

    Asked ask(Step step, long account, long name, long generation, long millis, boolean waits, long askedNanos) {
        long callId = calls.nextId();
        return new Asked(
                callId,
                generation,
                calls.makeForTimer(
                        () -> partitionOf.applyAsInt(account),
                        new AccountCall.Timer(step, callId, account, name, generation, millis, session),
                        waits,
                        askedNanos));
    }

    void sendAgain(Asked asked) {
        calls.sendAgain(asked.callId);
    }

    boolean isPutOff(@Nullable Asked asked) {
        return asked != null && calls.isPutOff(asked.callId);
    }

    boolean waitsForRate() {
        return waitsForRate;
    }

    boolean mayRestart(boolean isAllowed) {
        if (askFirm != null && !isAllowed) {
            askFirm.run();
            return false;
        }
        return true;
    }

    void wake() {
        dueNanos = 0;
        wakeClient.run();
    }
}
