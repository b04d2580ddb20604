package kestrel.bench.fleet;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.bench.load.Load;
import kestrel.bench.load.LoadPlan;
import kestrel.bench.load.Origin;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.checker.spread.Recording;
import kestrel.cluster.Progress;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/** One machine's share of a run's load. It stops when the run ends, or when its director is lost. */
public final class Generator {
    private final Target target;
    private final Address director;
    private final String secret;
    private final Membership membership;
    private final Origin origin;
    private final List<Recording> recordings = new CopyOnWriteArrayList<>();
    private @Nullable Load load;
    private Supplier<List<Journey>> journeys = List::of;
    private @Nullable RecordLines lines;

    private Generator(Target target, Address director, String secret, Membership membership) {
        this.target = target;
        this.director = director;
        this.secret = secret;
        this.membership = membership;
        origin = new Origin(target.listing().pairs().size());
    }

    /** Waits for the director to listen, and serves one run. */
    public static void serve(Target target, Address director) {
        String secret = target.folder().spec().secret().get().newest();
        try (Membership membership = new Membership(director, secret, Member.Job.GENERATOR)) {
            Generator generator = new Generator(target, director, secret, membership);
            try {
                membership.serve(generator::obey, () -> generator.recordings.forEach(Recording::throwIfFailed));
            } finally {
                generator.stop();
            }
        }
    }

    private void stop() {
        if (load != null) {
            load.close();
        }
        recordings.forEach(Recording::close);
        if (lines != null) {
            lines.close();
        }
    }

    private void obey(Command command, Decoder question, Encoder answer) {
        long offsetNanos = membership.offsetNanos();
        switch (command) {
            case PREPARE -> {
                LoadPlan plan = LoadPlan.read(question, target.listing());
                int firstThread = question.count();
                int threads = question.count();
                ApiEndpoints endpoints = target.entrance(question.code(ApiKind.values()));
                startRecordings(CheckPlan.read(question, director), firstThread, threads);
                load = new Load(plan, firstThread, threads, target::clientOptions, endpoints, origin);
            }
            case CONNECT -> load().awaitConnections();
            case CANCEL ->
                load().cancel(question.list(in -> new OpenOrder(
                        in.varint(), in.varint(), in.count(), Side.BUY, new OrderState("", 0, 0, 0, 0), 0)));
            case TELL_ORIGIN -> origin.write(answer);
            case RECORD -> {
                origin.include(question);
                load().recordInto(recordings.stream().map(Recording::history).iterator()::next);
            }
            case PLACE_DEEP_ORDERS -> load().placeDeepOrders();
            case START -> load().start(question.i64() - offsetNanos, question.i64() - offsetNanos, question.flag());
            case RAMP_UP -> load().rampUp(Duration.ofNanos(question.i64()));
            case RECORD_JOURNEYS -> journeys = load().recordJourneys();
            case TELL_JOURNEYS -> answer.list(journeys.get(), (journey, to) -> journey.write(to, offsetNanos));
            case STOP_AT -> load().stopAt(question.i64() - offsetNanos);
            case FINISH_SCHEDULE -> answer.flag(load().finishSchedule(Duration.ofNanos(question.i64())));
            case DRAIN -> answer.flag(load().drain());
            case RESULTS -> answer.i64(load().results());
            case REFUSALS -> answer.i64(load().refusals());
            case RECENT_GAP -> answer.i64(load().takeRecentGapNanos());
            case IN_FLIGHT -> answer.i64(load().inFlight());
            case SUMMARY -> {
                Summary own = load().summary();
                Progress.say("its own longest gap was " + own.longestGapNanos / 1_000_000 + " ms, with " + own.refused
                        + " refusals");
                own.write(answer);
            }
            case END_RECORD -> recordings.forEach(Recording::end);
            case DISCONNECT -> load().disconnect();
            case TELL_TRADED -> {
                load().forEachTradedFixOrder(order -> answer.flag(true).varint(order));
                answer.flag(false);
            }
            default -> throw new IllegalArgumentException("a generator cannot " + command);
        }
    }

    /** They stay empty until the traffic is about to start. Meanwhile they let the checker take in the funding. */
    private void startRecordings(CheckPlan plan, int firstThread, int threads) {
        lines = new RecordLines(plan, secret);
        for (int number = firstThread; number < firstThread + threads; number++) {
            Recording recording =
                    lines.newRecording(number, threads, () -> System.nanoTime() + membership.offsetNanos());
            recordings.add(recording);
            recording.startSending(lines);
        }
    }

    private Load load() {
        return Objects.requireNonNull(load);
    }
}
