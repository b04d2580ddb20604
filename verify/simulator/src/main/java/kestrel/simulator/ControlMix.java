package kestrel.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.observer.Statements;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;

/** Adds options to one trader's requests, and mixes in mass cancels and repeats. */
final class ControlMix {
    private static final int RECENT = 16;
    private static final long SHARED_EXPIRY_MICROS = 50_000;

    private final RandomGenerator random;
    private final RequestMix mix;
    private final boolean sharesExpiries;

    /** The latest requests marked once. */
    private final List<Request> marked = new ArrayList<>();

    private final Set<Long> accepted = new HashSet<>();
    private final ArrayDeque<Request> next = new ArrayDeque<>();

    ControlMix(RandomGenerator random, RequestMix mix, boolean sharesExpiries) {
        this.sharesExpiries = sharesExpiries;
        this.random = random;
        this.mix = mix;
    }

    Request next(long wallMicros) {
        if (!next.isEmpty()) {
            return next.remove();
        }
        if (random.nextInt(12) == 0 && !marked.isEmpty()) {
            return repeat(Dice.pick(random, marked));
        }
        Request request = mix.next();
        loseSome(request.with(options(request, wallMicros)));
        if (random.nextInt(40) == 0) {
            Request massCancel = new Request()
                    .massCancel(request.account, mix.nextId(), random.nextBoolean() ? request.pair : Request.ALL_PAIRS);
            next.add(loseSome(massCancel.with(options(massCancel, wallMicros))));
        }
        return request;
    }

    void heard(Report report) {
        if (report.event == Event.ACCEPTED) {
            accepted.add(report.clientOrderId);
        }
    }

    /** Asks one thing about an account, or about a request. An answer that never comes proves nothing. */
    void ask(Statements statements, Client client, long account, int pairs) {
        int roll = random.nextInt(3);
        if (roll == 0 && !marked.isEmpty()) {
            Request request = Dice.pick(random, marked);
            var _ = statements.askFate(client, request.account, request.clientOrderId);
        } else if (roll == 1) {
            var _ = statements.askFills(client, account);
        } else {
            var _ = statements.askOpenOrders(client, account, random.nextInt(Request.ALL_PAIRS, pairs));
        }
    }

    /** Its first sending is lost, or so slow that it comes as a repeat. */
    private Request loseSome(Request request) {
        request.resent = request.once() && random.nextInt(10) == 0;
        return request;
    }

    private Request repeat(Request first) {
        Request copy = new Request().copyFrom(first);
        copy.resent = random.nextBoolean();
        if (accepted.contains(first.clientOrderId) && first.action == Action.NEW && random.nextInt(4) == 0) {
            copy.quantity++;
        }
        return copy;
    }

    private RequestOptions options(Request request, long wallMicros) {
        RequestOptions options = RequestOptions.NONE;
        if (random.nextInt(3) == 0) {
            options = options.withLabel(
                    "L".repeat(random.nextInt(RequestOptions.MAX_LABEL_CHARS - 5)) + request.clientOrderId % 100_000);
        }
        if (random.nextInt(8) == 0) {
            options = options.withValidUntil(wallMicros + random.nextInt(-5_000, 100_000));
        }
        if (request.action == Action.NEW && random.nextBoolean()) {
            options = options.withSelfTrade(Dice.pick(random, List.of(SelfTrade.values())));
        }
        if (request.action == Action.NEW && request.mayStayOpen() && random.nextInt(4) == 0) {
            options =
                    options.withExpiry(wallMicros + random.nextInt(-20_000, random.nextBoolean() ? 50_000 : 1_000_000));
        }
        if (sharesExpiries && request.action == Action.NEW && request.mayStayOpen() && random.nextBoolean()) {
            options = options.withExpiry(
                    (wallMicros / SHARED_EXPIRY_MICROS + random.nextInt(1, 8)) * SHARED_EXPIRY_MICROS);
        }
        if (random.nextInt(3) > 0 || !mix.reserve(request.clientOrderId)) {
            return options;
        }
        marked.add(request);
        if (marked.size() > RECENT) {
            marked.removeFirst();
        }
        return options.withOnce();
    }
}
