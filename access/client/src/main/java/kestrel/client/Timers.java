package kestrel.client;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Sets the timers that cancel an account's orders, and renews those that stand for this client's life. A timer has one
 * call open at a time, so that a resent call cannot undo a later one.
 */
final class Timers {
    private static final int RENEWALS_PER_TIMEOUT = 4;
    private static final long NANOS_PER_MILLI = 1_000_000;

    @FunctionalInterface
    interface Setter {
        /** The token is zero if nobody waits for the answer. It is not sent once its caller's time, from {@code askedNanos}, is up. */
        CompletableFuture<Boolean> set(
                long account, long name, long timeoutMillis, long token, boolean onlyRenews, long askedNanos);
    }

    private record Id(long account, long name) {}

    private static final class Timer {
        CompletableFuture<Boolean> lastCall = CompletableFuture.completedFuture(false);

        /** Zero unless it is renewed from here. */
        long renewedMillis;

        long dueNanos;

        /** Whether the firm has answered a question since the last renewal. */
        boolean mayStart;
    }

    private final Setter setter;
    private final Map<Id, Timer> timers = new LinkedHashMap<>();
    private long dueNanos = Agent.IDLE;
    private long renewedUntilNanos = Long.MAX_VALUE;
    private boolean hasLapsed;
    private @Nullable Runnable onStopped;

    Timers(Setter setter) {
        this.setter = setter;
    }

    CompletableFuture<Boolean> set(
            long account, long name, Duration timeout, boolean renewed, long token, long askedNanos) {
        // Rounding must not turn a short timeout into the zero that stops a timer.
        long millis = timeout.isZero()
                ? 0
                : timeout.compareTo(Duration.ofDays(1)) > 0 || !timeout.isPositive()
                        ? Long.MAX_VALUE
                        : Math.max(1, timeout.toMillis());
        Id id = new Id(account, name);
        Timer timer = timers.computeIfAbsent(id, _ -> new Timer());
        timer.lastCall = timer.lastCall
                .exceptionally(_ -> false)
                .thenCompose(_ -> setter.set(account, name, millis, token, false, askedNanos))
                .thenApply(wasRunning -> {
                    timer.renewedMillis = renewed ? millis : 0;
                    timer.dueNanos = 0;
                    return wasRunning;
                });
        watch(timer);
        return timer.lastCall.copy();
    }

    /**
     * For a client whose running shows nothing of its firm. A renewal then starts no timer until {@link #renewNow}, and one
     * that finds its timer stopped runs the task.
     */
    void startOnlyWhenTold(Runnable task) {
        onStopped = task;
    }

    void renewNow() {
        timers.values().forEach(timer -> {
            timer.dueNanos = 0;
            timer.mayStart = true;
        });
        dueNanos = 0;
    }

    long shortestRenewedNanos() {
        return timers.values().stream()
                .filter(timer -> timer.renewedMillis != 0)
                .mapToLong(timer -> timer.renewedMillis * NANOS_PER_MILLI)
                .min()
                .orElse(Long.MAX_VALUE);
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
            timers.values().removeIf(timer -> timer.lastCall.isDone() && timer.renewedMillis == 0);
            timers.forEach((id, timer) -> renew(id, timer, nowNanos));
        }
        return dueNanos;
    }

    private void renew(Id id, Timer timer, long nowNanos) {
        if (!timer.lastCall.isDone()) {
            return;
        }
        if (nowNanos >= timer.dueNanos) {
            timer.dueNanos = nowNanos + timer.renewedMillis * NANOS_PER_MILLI / RENEWALS_PER_TIMEOUT;
            Runnable ifStopped = timer.mayStart ? null : onStopped;
            timer.mayStart = false;
            timer.lastCall = setter.set(id.account, id.name, timer.renewedMillis, 0, ifStopped != null, nowNanos);
            var _ = timer.lastCall.thenAccept(wasRunning -> {
                if (!wasRunning && ifStopped != null && !timer.mayStart) {
                    ifStopped.run();
                }
            });
            watch(timer);
        } else {
            dueNanos = Math.min(dueNanos, timer.dueNanos);
        }
    }

    private void watch(Timer timer) {
        var _ = timer.lastCall.whenComplete((_, _) -> dueNanos = Math.min(dueNanos, timer.dueNanos));
    }
}
