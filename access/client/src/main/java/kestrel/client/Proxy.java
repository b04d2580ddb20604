package kestrel.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import kestrel.platform.Platform;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Cancel on disconnect for a {@link Client} that a FIX or WebSocket server runs on behalf of a firm. That such a client
 * is alive, or has heard of something, says nothing about the firm at the other end of the connection.
 *
 * <p>So it renews timers only while the firm has lately been heard. After a timer has fired, it lifts the {@link Fence}
 * only at an order which the firm sent after it had heard of the firing, and of the refusal of every earlier order. The
 * firm shows what it has heard by answering numbered questions.
 */
public final class Proxy {
    private final Client client;
    private final Platform platform;
    private final Attachments partitions;
    private final List<Attachment> attachments;
    private final Timers timers;
    private final LongConsumer ask;
    private final CompletableFuture<Void> whenFirmMaySend = new CompletableFuture<>();
    private long question;
    private long asked;
    private long answered;
    private @Nullable Runnable retry;

    Proxy(Client client, Platform platform, Attachments partitions, Timers timers, LongConsumer ask) {
        this.client = client;
        this.platform = platform;
        this.partitions = partitions;
        attachments = partitions.all;
        this.timers = timers;
        this.ask = ask;
        timers.renewUntil(Long.MIN_VALUE);
        timers.restartOnlyWhenTold(this::askAgain);
    }

    /**
     * Completes once this client has the session in every partition, or its ranks there. From then on, a later client that takes the
     * session over keeps it. The firm must not be able to send requests sooner, or a connection that it has since replaced could still
     * win the session.
     */
    public CompletableFuture<Void> whenFirmMaySend() {
        return whenFirmMaySend.copy();
    }

    /** The firm has shown that it still uses this connection. That counts only after {@link #whenFirmMaySend}. */
    public void onPresent() {
        if (whenFirmMaySend.isDone() && partitions.release()) {
            client.wake();
        }
    }

    /** The shortest timeout among the timers that the client renews, or {@code Long.MAX_VALUE}. */
    public long shortestTimeoutNanos() {
        return timers.shortestRenewedNanos();
    }

    /** The firm has sent something, and counts as alive for this long. */
    public void onHeard(long forNanos) {
        if (timers.renewUntil(platform.nanos() + forNanos)) {
            client.wake();
        }
    }

    /** The latest, or zero before the first. */
    public long question() {
        return asked;
    }

    /** Call it in the order of the firm's messages: after every request that came before the answer has been offered. */
    public void onAnswer(long answeredQuestion) {
        if (answeredQuestion <= asked && answeredQuestion > answered) {
            answered = answeredQuestion;
            timers.allowRestarts();
            client.wake();
        }
    }

    /** As {@link Client#offer}. A copy is a request that the firm says it may have sent before. */
    public boolean offer(Request request, long tag, boolean isCopy) {
        return client.offer(request, tag, isCopy);
    }

    /** Runs the task once, in the client's next step. Not all that lets it take a request again is told to its listener. */
    public void whenOfferMaySucceed(Runnable task) {
        retry = task;
    }

    /** The question that a new fence waits for. One that was there before the firm could send needs none. */
    long onFenced() {
        return whenFirmMaySend.isDone() ? ++question : 0;
    }

    /** What was heard of the firm may have lain in a socket since before its timer fired. Only an answer shows that it lives. */
    private void askAgain() {
        if (answered == question) {
            question++;
            client.wake();
        }
    }

    void onNumbered(@Nullable Fence fence, Request request, boolean isCopy) {
        if (fence != null
                && !fence.isLifted()
                && !request.cancels()
                && !request.isRetry()
                && fence.meet(request, isCopy, answered)) {
            timers.allowRestarts();
        }
    }

    void step() {
        if (!whenFirmMaySend.isDone()
                && (client.isReady()
                        || client.isRanked()
                        || (!attachments.isEmpty() && attachments.stream().allMatch(Attachment::isStarted)))) {
            whenFirmMaySend.complete(null);
        }
        for (int i = 0; i < attachments.size(); i++) {
            Fence fence = attachments.get(i).fence();
            if (fence != null && fence.takeQuestion(question + 1)) {
                question++;
            }
        }
        if (asked < question) {
            asked = question;
            ask.accept(question);
        }
        Runnable due = retry;
        if (due != null) {
            retry = null;
            due.run();
        }
    }
}
