package kestrel.cli.machines;

import kestrel.protocol.Action;
import kestrel.protocol.OrderField;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;

/**
 * Sends {@code bench}'s traffic through one build's {@link Chain}. {@link MachineTimes} loads it once for each build, so it
 * offers only the JDK's interfaces, and calls only what release 0.5.0 has too.
 */
public final class Rig implements IntFunction<long[]>, Supplier<String> {
    private static final Key KEY = new Key("operator", "", Key.Access.OPERATE, 0, Long.MAX_VALUE);
    private static final String API = System.getenv().getOrDefault("API", "binary");
private static final int PAIRS = 400;
    private static final int SHARDS = 40;
    private static final int RATE = 300_000;
    private static final int SENDERS = 4;
    private static final int DEPOSITS_PER_BATCH = 3900;

    private final Chain chain;
    private final List<Sender> senders = new ArrayList<>();
    private final List<Encoder> messages = new ArrayList<>();
    private final Message next = new Message();

    private static final class Sender {
        final Traffic traffic;
        final int session;
        final Encoder message = new Encoder();
        final RequestRun run = new RequestRun();
        long number;

        Sender(Traffic traffic, int session) {
            this.traffic = traffic;
            this.session = session;
        }
    }

    public Rig(String workloadName, long accounts, long seed) {
        Workload workload = Workload.parse(workloadName);
        Listing listing = ListingFiles.standard(PAIRS, 1, SHARDS);
        chain = new Chain(new Venue(1, listing, List.of(KEY), new Placement(List.of())));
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
        TrafficPlan plan = new TrafficPlan(workload, RATE, seed, 0);
        for (int i = 0; i < SENDERS; i++) {
            senders.add(new Sender(new Traffic(people, people.accounts().part(i, SENDERS), plan), i + 1));
            call(i + 1, new Call.Attach(i + 1, 1, false));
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
        return chain.finish();
    }

    private void runBatch(int size) {
        messages.clear();
        long nowNanos = 0;
        for (int i = 0; i < size; i++) {
            Sender first = senders.getFirst();
            for (Sender other : senders) {
                first = other.traffic.dueNanos() < first.traffic.dueNanos() ? other : first;
            }
            if (!messages.contains(first.message)) {
                messages.add(Envelope.write(first.session, KEY, first.message.clear()));
                // The rig has every answer by now, but those that wait for results.
                first.run.start(first.session, 1, Math.max(0, first.number - MachineTimes.TURN), first.message);
            }
            nowNanos = first.traffic.dueNanos();
            first.traffic.next(next);
            if (next.kind != Message.Kind.READ) {
                next.request.number = ++first.number;
                first.run.write(asSentThroughApi(next.request), first.message);
            }
        }
        chain.runBatch(messages.stream().map(Encoder::toArray).toList(), nowNanos);
    }

    /** A FIX session's stored messages are left out. */
private static Request asSentThroughApi(Request request) {
return switch (API) {
case "binary" -> request;
case "websocket" -> request.with(RequestOptions.NONE.withOnce());
case "fix" -> request.with(RequestOptions.NONE.withOnce().withLabel(Long.toString(request.clientOrderId))).with(OrderField.ORIGIN, (1L << 31) + request.number).with(OrderField.SEQUENCE, request.action == Action.REPLACE ? request.number : 0);
default -> throw new IllegalArgumentException("API must be binary, websocket or fix");
}; }

private void call(int connection, Call call) {
        Encoder message = Envelope.write(connection, KEY, new Encoder());
        call.write(message);
        chain.runBatch(List.of(message.toArray()), 0);
        chain.endTurn();
    }
}
