package kestrel.cli.warm.driver;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.bench.Bench;
import kestrel.bench.Settings;
import kestrel.bench.Target;
import kestrel.bench.workload.Message;
import kestrel.cli.input.OrderRow;
import kestrel.cli.send.FileRun;
import kestrel.cli.warm.Compilers;
import kestrel.cli.warm.WarmUp;
import kestrel.cli.warm.WarmUpPlan;
import kestrel.client.BlockingClient;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import org.jspecify.annotations.Nullable;

/** Runs {@code send} or {@code bench} against a throwaway cluster, so that their own cold code is not timed. */
public final class SenderWarmUp {
    private static final long RATE = 80_000;
    private static final Duration LIMIT = Duration.ofSeconds(8);
    /** Runs are short and many, so that the compiler also sees how one starts. */
    private static final Duration RUN = Duration.ofMillis(600);

    private static final int LEAST_RUNS = 3;

    /** A shorter or slower file would spend longer warming up than it could gain. */
    private static final long LEAST_ROWS = 300_000;

    private static final double LEAST_ROWS_A_SECOND = 20_000;

    private SenderWarmUp() {}

    public static void ofBench(ClusterFolder real, Settings settings) {
        WarmUp.asClient(real, folder -> {
            Progress.say("warming up the senders");
            try (Cluster cluster = new Cluster(folder)) {
                Target target = new Target(cluster);
                Settings small = settings.scaledDown(WarmUpPlan.ACCOUNTS, RATE);
                untilCompiled(() -> Bench.rehearse(target, small, RUN));
            }
        });
    }

    /** The same rows, of which the last is followed by a wait for the warm-up. That begins while they are being read. */
    public static FileRun.Rows ofSend(ClusterFolder real, FileRun run, boolean reports, FileRun.Rows rows) {
        return action -> {
            FileWatch watch =
                    new FileWatch(run.speed(), () -> WarmUp.asClient(real, folder -> send(folder, run, reports)));
            try {
                rows.forEach(action.andThen(watch));
            } finally {
                watch.awaitWarmUp();
            }
        };
    }

    private static void send(ClusterFolder folder, FileRun real, boolean reports) {
        Progress.say("warming up the sender");
        var options = folder.clientOptions(folder.operator(), 0).accounts(Accounts.none());
        try (BlockingClient client = BlockingClient.connect(options, LIMIT, _ -> {})) {
            Listing listing = client.markets().listing();
            MixedDay day = new MixedDay(listing, RATE);
            client.transfer(day.deposits(), _ -> {});
            int connections = Math.min(real.connections(), Runtime.getRuntime().availableProcessors());
            FileRun run = new FileRun(1, connections, LIMIT, i -> folder.clientOptions(folder.trader(), i));
            Path file = reports ? folder.path().resolve("reports.csv") : null;
            untilCompiled(() -> run.send(action -> write(day, action), listing, file, false));
        }
    }

    private static void write(MixedDay day, Consumer<OrderRow> action) {
        Message message = new Message();
        OrderRow row = new OrderRow();
        for (long startNanos = day.dueNanos(); day.dueNanos() - startNanos < RUN.toNanos(); ) {
            row.timeMicros = (day.dueNanos() - startNanos) / 1000;
            day.next(message);
            if (message.kind != Message.Kind.READ) {
                row.request.copyFrom(message.request);
                action.accept(row);
            }
        }
    }

    private static void untilCompiled(Runnable run) {
        long endNanos = System.nanoTime() + LIMIT.toNanos();
        Compilers compilers = Compilers.of(ProcessHandle.current().pid());
        for (int runs = 1; System.nanoTime() - endNanos < 0; runs++) {
            run.run();
            if (compilers.activity(System.nanoTime()) != Compilers.Activity.BUSY && runs >= LEAST_RUNS) {
                return;
            }
        }
    }

    /** Starts the warm-up once a file has shown itself to be long and dense. */
    private static final class FileWatch implements Consumer<OrderRow> {
        private final double speed;
        private final Runnable warmUp;
        private @Nullable CompletableFuture<Void> warmed;
        private long rows;
        private long firstMicros;

        FileWatch(double speed, Runnable warmUp) {
            this.speed = speed;
            this.warmUp = warmUp;
        }

        @Override
        public void accept(OrderRow row) {
            firstMicros = rows++ == 0 ? row.timeMicros : firstMicros;
            if (rows == LEAST_ROWS
                    && Double.isFinite(speed)
                    && (row.timeMicros - firstMicros) / 1e6 / speed <= LEAST_ROWS / LEAST_ROWS_A_SECOND) {
                warmed = CompletableFuture.runAsync(warmUp, Thread.ofPlatform().daemon()::start);
            }
        }

        void awaitWarmUp() {
            if (warmed != null) {
                warmed.join();
                // What reading and warming up left behind would otherwise be collected in the timed part.
                System.gc();
            }
        }
    }
}
