package kestrel.web;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;

/**
 * A session that a thread's HTTP requests of one key share. It takes answers and no reports, so a key with
 * many accounts costs the gateway nothing for their other traffic.
 */
final class KeySession implements ReportListener {
    record Asked(Request request, Exchange exchange, long heldBytes, Consumer<Report> onAnswer) {}

    /** No call is sent again once its request has been answered 504. */
    private static final Duration CALL_TIMEOUT = Duration.ofNanos(Limits.ANSWER_NANOS);

    private final ThreadContext thread;
    private final MemoryBudget.Holder holder;
    private final MemoryBudget.Meter meter;
    private final Client client;
    private final Map<Long, Asked> waiting = new HashMap<>();
    /** Requests that came while the client was logging on: at most one for each connection. */
    private final List<Asked> early = new ArrayList<>();

    /** Of the requests that wait. They do so even after their connections have gone. */
    private long askedBytes;

    private long lastTag;
    private long usedNanos;

    /** Throws if the key has its share of the gateway's memory. */
    KeySession(ThreadContext thread, Login login) {
        this.thread = thread;
        MemoryBudget.Holder admitted =
                thread.memory.tryOpen(login.key().id(), thread.clientBytes(), () -> thread.loop.post(this::evict));
        if (admitted == null) {
            throw HttpError.noShare();
        }
        holder = admitted;
        meter = holder.newMeter();
        client = thread.loop.connect(
                thread.loop
                        .apis()
                        .clientOptions(login)
                        .accounts(Accounts.none())
                        .shared()
                        .namesPairs()
                        .refusesReadsBeyondRate()
                        .callTimeout(CALL_TIMEOUT),
                this);
        var _ = client.whenReady().thenRun(() -> {
            takeEarly().forEach(this::send);
        });
    }

    Client client() {
        usedNanos = thread.nanos();
        return client;
    }

    boolean hasStopped() {
        return client.failure() != null;
    }

    void send(Asked asked) {
        Exchange exchange = asked.exchange;
        usedNanos = thread.nanos();
        if (exchange.isAnswered()) {
            return;
        }
        if (holder.isEvicted()) {
            exchange.fail(
                    waiting.values().stream().anyMatch(other -> other.exchange.equals(exchange))
                            ? HttpError.unknown()
                            : HttpError.noMemory());
        } else if (!client.isReady()) {
            early.add(asked);
            count(asked.heldBytes);
        } else if (client.offer(asked.request, ++lastTag)) {
            waiting.put(lastTag, asked);
            count(asked.heldBytes);
        } else {
            refuse(asked);
        }
    }

    /** The exchange may have other requests, which are not refused. */
    private void refuse(Asked asked) {
        Report refusal = new Report()
                .start(Event.REFUSED, asked.request.account, asked.request.clientOrderId, asked.request.pair);
        refusal.reason = client.whyNotTaken(asked.request);
        asked.onAnswer.accept(refusal);
    }

    /** Returns whether the session has stopped. */
    boolean check(long nowNanos) {
        early.stream().filter(one -> one.exchange.isAnswered()).forEach(one -> count(-one.heldBytes));
        early.removeIf(one -> one.exchange.isAnswered());
        if (nowNanos - usedNanos > Limits.IDLE_NANOS) {
            client.endSession();
            holder.close();
        }
        return hasStopped();
    }

    @Override
    public void onReport(Report answer) {
        Asked asked = waiting.remove(answer.tag);
        if (asked != null) {
            count(-asked.heldBytes);
            asked.exchange.attempt(() -> asked.onAnswer.accept(answer));
        }
    }

    @Override
    public void onFailure(ClientException failure) {
        end(failure);
    }

    private void evict() {
        client.close();
        end(HttpError.noMemory());
    }

    /** The cause is the answer only to requests that never left. */
    private void end(RuntimeException cause) {
        holder.close();
        takeEarly().forEach(one -> one.exchange.attempt(() -> one.exchange.fail(cause)));
        waiting.values().forEach(one -> one.exchange.attempt(() -> one.exchange.fail(HttpError.unknown())));
        waiting.clear();
    }

    private List<Asked> takeEarly() {
        List<Asked> taken = List.copyOf(early);
        early.clear();
        taken.forEach(one -> count(-one.heldBytes));
        return taken;
    }

    private void count(long moreBytes) {
        askedBytes += moreBytes;
        var _ = meter.set(askedBytes + client.heldBytes());
    }
}
