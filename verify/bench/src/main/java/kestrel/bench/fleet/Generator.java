package kestrel.bench.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.bench.load.Load;
import kestrel.bench.load.LoadPlan;
import kestrel.bench.load.Origin;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.checker.Recording;
import kestrel.cluster.CommandException;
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
    private static final Duration REDIAL = Duration.ofMillis(200);
    private static final Duration SPILL_GAP = Duration.ofMillis(50);

    private final Target target;
    private final Origin origin;
    private final List<Recording> recordings = new CopyOnWriteArrayList<>();
    private @Nullable Load load;
    private Supplier<List<Journey>> journeys = List::of;
    private int firstThread;
    private volatile boolean hasEnded;

    /** The director's clock less this machine's. */
    private volatile long offsetNanos;

    private Generator(Target target) {
        this.target = target;
        origin = new Origin(target.listing().pairs().size());
    }

    /** Waits for the director to listen, and serves one run. */
    public static void serve(Target target, Address director) {
        Generator generator = new Generator(target);
        String secret = target.folder().spec().secret().get().newest();
        String name = UUID.randomUUID().toString();
        try (Line control = dial(director, secret, name);
                Line record = dial(director, secret, name)) {
            Progress.say("joined the run at " + director);
            control.patience(Duration.ZERO);
            record.patience(Fleet.GATHERING.plus(Fleet.SILENCE));
            Thread.ofPlatform().name("record").daemon().start(() -> generator.serveRecord(record, control));
            Thread.ofPlatform().name("spill").daemon().start(() -> generator.spillRecord(control));
            control.serve(generator::obey);
        } catch (IOException e) {
            throw new CommandException("lost the bench at " + director + ": " + e, e);
        } finally {
            if (generator.load != null) {
                generator.load.close();
            }
            generator.hasEnded = true;
        }
    }

    private static Line dial(Address director, String secret, String name) throws IOException {
        long deadline = System.nanoTime() + Fleet.GATHERING.toNanos();
        while (true) {
            try {
                Line line = Line.greet(new Socket(director.host(), director.port()), secret, false);
                line.send(new Encoder().text(name));
                return line;
            } catch (ConnectException e) {
                if (System.nanoTime() > deadline) {
                    throw e;
                }
                LockSupport.parkNanos(REDIAL.toNanos());
            }
        }
    }

    private void serveRecord(Line record, Line control) {
        try {
            record.serve((command, question, answer) -> {
                if (command == Command.CLOCK) {
                    offsetNanos = question.i64();
                    answer.i64(System.nanoTime());
                    shortenPatience(record);
                } else {
                    recordings.get(question.count()).take((chunk, length) -> answer.raw(chunk, 0, length));
                }
            });
        } catch (IOException _) {
            control.close();
        }
    }

    private void spillRecord(Line control) {
        try {
            while (!hasEnded) {
                if (recordings.stream().filter(Recording::spill).count() == 0) {
                    LockSupport.parkNanos(SPILL_GAP.toNanos());
                }
            }
        } catch (UncheckedIOException e) {
            Progress.say(String.valueOf(e.getMessage()));
            control.close();
        } finally {
            recordings.forEach(Recording::close);
        }
    }

    private static void shortenPatience(Line record) {
        try {
            record.patience(Fleet.SILENCE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void obey(Command command, Decoder question, Encoder answer) {
        switch (command) {
            case CONNECT -> {
                LoadPlan plan = LoadPlan.read(question, target.listing());
                firstThread = question.count();
                int threads = question.count();
                ApiEndpoints endpoints = target.entrance(question.code(ApiKind.values()));
                load = new Load(plan, firstThread, threads, target::clientOptions, endpoints, origin);
                load.awaitConnections();
            }
            case CANCEL ->
                load().cancel(question.list(in -> new OpenOrder(
                        in.varint(), in.varint(), in.count(), Side.BUY, new OrderState("", 0, 0, 0, 0), 0)));
            case TELL_ORIGIN -> origin.write(answer);
            case RECORD -> {
                origin.include(question);
                long epochNanos = question.i64();
                load().recordInto(() -> newRecording(epochNanos).history());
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
            case CLOCK, TAKE_CHUNK, LEAVE -> {}
        }
    }

    private Recording newRecording(long epochNanos) {
        Recording recording = new Recording(
                firstThread + recordings.size(),
                () -> (System.nanoTime() + offsetNanos - epochNanos) / 1000,
                Runtime.getRuntime().maxMemory() / 4,
                Path.of(System.getProperty("java.io.tmpdir")));
        recordings.add(recording);
        return recording;
    }

    private Load load() {
        return Objects.requireNonNull(load);
    }
}
