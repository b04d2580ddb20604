package kestrel.cli.send;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import kestrel.bench.Summary;
import kestrel.cli.input.OrderRow;
import kestrel.client.ClientOptions;
import kestrel.protocol.Listing;
import kestrel.runtime.EventLoop;
import kestrel.runtime.HostTuner;
import kestrel.runtime.LoopThread;
import org.jspecify.annotations.Nullable;

/**
 * How to send a file of orders.
 *
 * @param patience how long requests may wait, with none of them answered, before the sender gives up
 */
public record FileRun(double speed, int connections, Duration patience, IntFunction<ClientOptions> options) {
    /** A sender that waited for a core would count as the cluster's latency. */
    private static final HostTuner TUNER = HostTuner.start(Duration.ofSeconds(1), null, true);

    /** A file of orders, which checks its rows and passes each on. */
    @FunctionalInterface
    public interface Rows {
        void forEach(Consumer<OrderRow> action);
    }

    /** Takes all the rows, then sends them, and returns once every event that they caused has been written. */
    public Summary send(Rows rows, Listing listing, @Nullable Path reportsFile, boolean showsProgress) {
        try (OrderSpool spool = new OrderSpool()) {
            AccountSet accounts = new AccountSet();
            rows.forEach(row -> {
                spool.add(row);
                accounts.add(row.request.account);
            });
            spool.rewind();
            CompletableFuture<Sender> sender = new CompletableFuture<>();
            try (ReportFile reports = reportsFile == null ? null : new ReportFile(reportsFile, listing);
                    LoopThread loop = LoopThread.start("send", EventLoop.Options.defaults(), platform -> {
                        TUNER.favour(platform, false);
                        sender.complete(
                                new Sender(platform, this, listing, spool, accounts::contains, reports, showsProgress));
                        return sender.join();
                    })) {
                return loop.await(sender.join().result());
            }
        }
    }
}
