package kestrel.cli.send;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import kestrel.bench.Summary;
import kestrel.cli.input.OrderFile;
import kestrel.cli.output.CsvOutput;
import kestrel.client.ClientOptions;
import kestrel.protocol.Listing;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * How to send a file of orders.
 *
 * @param patience how long requests may wait, with none of them answered, before the sender gives up
 */
public record FileRun(double speed, int connections, Duration patience, IntFunction<ClientOptions> options) {
    /** Checks the whole file, sends it, and returns once every event that it caused has been written. */
    public Summary send(Path file, Listing listing, @Nullable Path reportsFile) {
        try (OrderSpool spool = new OrderSpool()) {
            LongHashSet accounts = new LongHashSet();
            OrderFile.read(file, listing, row -> {
                spool.add(row);
                accounts.add(row.request.account);
            });
            spool.rewind();
            CompletableFuture<Sender> sender = new CompletableFuture<>();
            try (CsvOutput out = reportsFile == null ? null : CsvOutput.toFile(reportsFile, ReportFile.HEADER);
                    LoopThread loop = LoopThread.start("send", EventLoop.Options.defaults(), platform -> {
                        ReportFile reports = out == null ? null : new ReportFile(out, listing);
                        sender.complete(new Sender(platform, this, listing, spool, accounts::contains, reports));
                        return sender.join();
                    })) {
                return loop.await(sender.join().result());
            }
        }
    }
}
