package kestrel.cli.machines;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TextIds;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;

/**
 * Sends {@code bench}'s traffic through one build's {@link Chain}. {@link MachineTimes} loads it once for each build, so it
 * offers only the JDK's interfaces.
 */
public final class Rig implements IntFunction<long[]>, Supplier<String> {
    private static final Key KEY = new Key("operator", "", Key.Access.OPERATE, 0, Long.MAX_VALUE);
    private static final int PAIRS = 400;
    private static final int SHARDS = 40;
    private static final int SENDERS = 4;
    private static final int DEPOSITS_PER_BATCH = 3900;
    private static final long STORE_WRITER = 1;
    /** A store is trimmed by so much whenever it holds twice that. */
    private static final long TRIMMED_BYTES = 4 << 20;

    private final Conditions conditions;
    private final Chain chain;
    private final List<Sender> senders = new ArrayList<>();
    private final Message next = new Message();

    private record Sender(Traffic traffic, List<Session> sessions) {}

    private static final class Session {
        final int id;
        final RequestRun run = new RequestRun();
        Encoder message = new Encoder();
        int roomInMessage;
        long number;
        long storedUpTo;
        long storeStart;
        long storeEnd;

        Session(int id) {
            this.id = id;
        }
    }

    public Rig(String workloadName, long accounts, long seed, String api) {
        conditions = Conditions.parse(api);
        Workload workload = Workload.parse(workloadName);
        Listing listing = ListingFiles.standard(PAIRS, 1, SHARDS);
        Venue venue = new Venue(1, listing, List.of(KEY), new Placement(List.of()));
        chain = new Chain(venue, conditions);
        Population people = new Population(listing, accounts, PAIRS);
        List<Call.Transfers.Row> rows = new ArrayList<>();
        for (long account = 1; account <= accounts; account++) {
            people.holdings(
                    account, workload, (to, asset, units) -> rows.add(new Call.Transfers.Row(to, asset, units)));
            if (rows.size() > DEPOSITS_PER_BATCH || account == accounts) {
                call(0, new Call.Transfers(account, "funding-" + account, "", 0, List.copyOf(rows)));
                rows.clear();
            }
        }
        TrafficPlan plan = new TrafficPlan(workload, conditions.rate(), seed, 0);
        int each = Math.max(1, conditions.sessions() / SENDERS);
        for (int i = 0; i < SENDERS; i++) {
            List<Session> sessions = IntStream.rangeClosed(i * each + 1, (i + 1) * each)
                    .mapToObj(Session::new)
                    .toList();
            senders.add(new Sender(new Traffic(people, people.accounts().part(i, SENDERS), plan), sessions));
            for (Session session : sessions) {
                call(session.id, new Call.Attach(session.id, 1, false));
                if (conditions.storedBytes() > 0) {
                    call(session.id, new SessionStoreCall.Open(1, session.id, STORE_WRITER, venue.digestOfKeys(), 0));
                }
            }
        }
    }

    /** Runs {@link MachineTimes#TURN} requests in batches of this size, and gives the nanoseconds that each stage took. */
    @Override
    public long[] apply(int batchSize) {
        for (int sent = 0; sent < MachineTimes.TURN; sent += batchSize) {
            runBatch(Math.min(batchSize, MachineTimes.TURN - sent));
        }
        return chain.endTurn();
    }

    /** Ends the run, and says what it wrote. */
    @Override
    public String get() {
        return conditions.api() + ", " + chain.finish();
    }

    private void runBatch(int size) {
        List<Encoder> messages = new ArrayList<>();
        List<Session> heard = new ArrayList<>();
        long nowNanos = 0;
        for (int i = 0; i < size; i++) {
            Sender first = senders.getFirst();
            for (Sender other : senders) {
                first = other.traffic.dueNanos() < first.traffic.dueNanos() ? other : first;
            }
            nowNanos = first.traffic.dueNanos();
            first.traffic.next(next);
            Session from = first.sessions.get((int) (next.request.account % first.sessions.size()));
            if (from.roomInMessage == 0) {
                if (conditions.storedBytes() > 0) {
                    messages.add(nextBlock(from));
                }
                from.roomInMessage = conditions.run();
                from.message = Envelope.write(from.id, KEY, new Encoder());
                messages.add(from.message);
                heard.add(from);
                // The rig has every answer by now, but those that wait for results.
                long unanswered = Math.ceilDiv(MachineTimes.TURN, first.sessions.size());
                from.run.start(from.id, 1, Math.max(0, from.number - unanswered), from.message);
            }
            if (next.kind != Message.Kind.READ) {
                next.request.number = ++from.number;
                from.roomInMessage--;
                from.run.write(asSentThroughApi(next.request), from.message);
            }
        }
        heard.forEach(session -> session.roomInMessage = 0);
        chain.runBatch(messages.stream().map(Encoder::toArray).toList(), nowNanos);
    }

    /** What the session stores for the requests since its last block. Funds never reads it, so zeros will do. */
    private Encoder nextBlock(Session session) {
        int length =
                (int) (session.number - session.storedUpTo) * conditions.storedBytes() & -SessionStoreCall.ALIGNMENT;
        session.storeStart += session.storeEnd - session.storeStart >= 2 * TRIMMED_BYTES ? TRIMMED_BYTES : 0;
        Encoder message = Envelope.write(session.id, KEY, new Encoder());
        new SessionStoreCall.Append(
                        session.number + 2,
                        session.id,
                        STORE_WRITER,
                        session.storeEnd,
                        true,
                        session.storeStart,
                        false,
                        0,
                        Decoder.of(new byte[length]))
                .write(message);
        session.storedUpTo = session.number;
        session.storeEnd += length;
        return message;
    }

    private Request asSentThroughApi(Request request) {
        return switch (conditions.api()) {
            case "binary" -> request;
            case "websocket" -> request.with(RequestOptions.NONE.withOnce());
            case "fix-numbers" -> asFix(request, Long.toString(request.clientOrderId));
            case "fix" -> asFixWithTextIds(request);
            default ->
                throw new IllegalArgumentException("API must list some of binary, websocket, fix and fix-numbers");
        };
    }

    private static Request asFix(Request request, String clOrdId) {
        return request.with(RequestOptions.NONE.withOnce().withLabel(clOrdId))
                .withOrigin(Integer.MIN_VALUE + (int) request.number)
                .withSequence(request.action == Action.REPLACE ? request.number : 0);
    }

    private static Request asFixWithTextIds(Request request) {
        String clOrdId = textOf(request.clientOrderId);
        String order = textOf(request.order());
        request.clientOrderId = TextIds.narrow(TextIds.hash(clOrdId));
        asFix(request, clOrdId).withNameCheck(TextIds.checkOf(order));
        if (request.action != Action.NEW) {
            request.target = TextIds.narrow(TextIds.hash(order));
            request.withTargetName(order);
        }
        return request;
    }

    private static String textOf(long id) {
        return "ORD-20270109-" + (10_000_000 + id);
    }

    private void call(int connection, Call call) {
        Encoder message = Envelope.write(connection, KEY, new Encoder());
        call.write(message);
        chain.runBatch(List.of(message.toArray()), 0);
        chain.endTurn();
    }
}
