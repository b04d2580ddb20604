package kestrel.metrics;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import org.jspecify.annotations.Nullable;

/** What a process's metrics port answers. The loop only hands over its figures; all else happens on the caller's thread. */
public final class Monitor {
    /** Longer than any pause that a healthy process makes, and shorter than the usual timeouts of those who ask. */
    public static final Duration PATIENCE = Duration.ofMillis(900);

    /** An answer to a GET. */
    record Page(int status, String contentType, String body) {
        static Page text(int status, String line) {
            return new Page(status, "text/plain; charset=utf-8", line + "\n");
        }
    }

    private final Executor loop;
    private final Supplier<Vitals> source;
    private final Duration patience;
    private final Supplier<@Nullable Instant> certificatesEnd;
    private @Nullable CompletableFuture<Vitals> asked;

    /** The source is called only through {@code loop}. */
    public Monitor(
            Executor loop, Supplier<Vitals> source, Duration patience, Supplier<@Nullable Instant> certificatesEnd) {
        this.loop = loop;
        this.source = source;
        this.patience = patience;
        this.certificatesEnd = certificatesEnd;
    }

    Page get(String path) throws IOException {
        return switch (path) {
            case "/metrics" -> new Page(200, Exposition.CONTENT_TYPE, Exposition.of(vitals(), certificatesEnd.get()));
            case "/health" -> vitals() == null ? stuck() : Page.text(200, "ok");
            case "/ready" -> readiness(vitals());
            default -> Page.text(404, "this port serves /metrics, /health and /ready");
        };
    }

    private static Page readiness(@Nullable Vitals vitals) {
        if (vitals == null) {
            return stuck();
        }
        if (vitals.sum(Vital.READY) > 0) {
            return Page.text(200, "ready");
        }
        return Page.text(
                503,
                vitals.sum(Vital.LIVE) > 0
                        ? "degraded, stopping, or no funds leader is reached"
                        : "starting or catching up");
    }

    private static Page stuck() {
        return Page.text(503, "the process's loop does not answer");
    }

    private @Nullable Vitals vitals() {
        try {
            return ask().get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return null;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return null;
        } catch (ExecutionException e) {
            throw new IllegalStateException("the process could not gather its figures", e.getCause());
        }
    }

    /** Callers share a question that is still open, so a stuck loop is never given more than one. */
    private synchronized CompletableFuture<Vitals> ask() {
        if (asked == null || asked.isDone()) {
            asked = CompletableFuture.supplyAsync(source, loop);
        }
        return asked;
    }
}
