package kestrel.web;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.doors.Login;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.client.Accounts;

/**
 * The one session through which a thread's HTTP requests of one key go. It takes answers and no reports, so a key with
 * many accounts costs the gateway nothing for their other traffic.
 */
final class KeySession implements ReportListener {
    private record Asked(Request request, String pairName, Exchange exchange) {}

    private final Shift shift;
    private final Client client;
    private final Map<Long, Asked> waiting = new HashMap<>();
    /** Requests that came while the client was logging on: at most one for each connection. */
    private final List<Asked> early = new ArrayList<>();

    private long lastTag;
    private long usedNanos;

    KeySession(Shift shift, Login login) {
        this.shift = shift;
        client = shift.loop.connect(
                shift.loop
                        .doors()
                        .clientOptions(login)
                        .accounts(Accounts.none())
                        .shared(),
                this);
        var _ = client.whenReady().thenRun(() -> {
            early.forEach(one -> send(one.request, one.pairName, one.exchange));
            early.clear();
        });
    }

    Client client() {
        usedNanos = shift.nanos();
        return client;
    }

    boolean hasStopped() {
        return client.failure() != null;
    }

    void send(Request request, String pairName, Exchange exchange) {
        usedNanos = shift.nanos();
        if (exchange.isAnswered()) {
            return;
        }
        if (!client.isReady()) {
            early.add(new Asked(request, pairName, exchange));
        } else if (client.offer(request, ++lastTag)) {
            waiting.put(lastTag, new Asked(request, pairName, exchange));
        } else {
            exchange.fail(HttpError.of(Reason.OVERLOADED, "too many of the key's requests are waiting"));
        }
    }

    /** Returns whether the session has stopped. */
    boolean check(long nowNanos) {
        early.removeIf(one -> one.exchange.isAnswered());
        if (nowNanos - usedNanos > Limits.IDLE_NANOS) {
            client.endSession();
        }
        return hasStopped();
    }

    @Override
    public void onReport(Report answer) {
        Asked asked = waiting.remove(answer.tag);
        if (asked != null) {
            Exchange exchange = asked.exchange;
            exchange.attempt(() -> {
                HttpError error = Reports.errorOf(answer);
                Json out = shift.json().object();
                if (UnlistedPair.isCode(answer.pair)) {
                    Requests.writeUnlisted(answer, asked.pairName, shift.markets(), out);
                } else {
                    Reports.write(answer, shift.markets(), out);
                }
                exchange.answer(
                        error == null ? 200 : error.status(), (error == null ? out : out.error(error)).endObject());
            });
        }
    }

    @Override
    public void onFailure(ClientException failure) {
        early.forEach(one -> one.exchange.fail(failure));
        early.clear();
    }
}
