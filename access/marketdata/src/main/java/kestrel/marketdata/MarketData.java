package kestrel.marketdata;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Print;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's market data. It has a thread and links of its own, but only while it is in use. Any thread may call it;
 * futures complete, and subscribers are woken, on its thread, which they must not hold up. A future that fails does so
 * with a {@link MarketDataException}.
 */
public final class MarketData implements AutoCloseable {
    public static final int RECENT_TRADES = Market.RECENT_TRADES;

    private final Supplier<ClusterSpec> spec;
    private final String gateway;
    private final Consumer<Throwable> onFailure;
    private final LongUnaryOperator booksBytes;
    private final Feed.Source source = new Feed.Source() {
        @Override
        public void start(Feed feed) {
            post(publisher -> publisher.start(feed));
        }

        @Override
        public void stop(Feed feed) {
            post(publisher -> publisher.stop(feed));
        }
    };
    private final Queues queues = new Queues();
    private @Nullable Run run;
    private boolean closed;

    /** A failure of its thread stops the process. */
    public MarketData(ClusterSpec spec, String gateway) {
        this(() -> spec, gateway, failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
    }

    /** {@code spec} is asked whenever the thread starts. */
    public MarketData(Supplier<ClusterSpec> spec, String gateway, Consumer<Throwable> onFailure) {
        this(spec, gateway, onFailure, MemoryBudget::booksBytes);
    }

    /** {@code booksBytes} is given the size of the heap. */
    MarketData(
            Supplier<ClusterSpec> spec, String gateway, Consumer<Throwable> onFailure, LongUnaryOperator booksBytes) {
        this.booksBytes = booksBytes;
        this.spec = spec;
        this.gateway = gateway;
        this.onFailure = onFailure;
    }

    /** At most {@code levels} of each side. */
    public CompletableFuture<Depth> depth(int pair, int levels) {
        CompletableFuture<Depth> answer = new CompletableFuture<>();
        post(publisher -> publisher.askDepth(pair, levels, answer));
        return answer;
    }

    /** The latest trades that this gateway has seen, oldest first. */
    public CompletableFuture<List<Print>> trades(int pair) {
        CompletableFuture<List<Print>> answer = new CompletableFuture<>();
        post(publisher -> publisher.askTrades(pair, answer));
        return answer;
    }

    /** {@code wake} runs when the feed has its first item, and whenever it has one after a poll that found none. */
    public Feed subscribe(int pair, Runnable wake) {
        return subscribe(pair, false, wake);
    }

    /** {@code withOrders} adds the book order by order. */
    public Feed subscribe(int pair, boolean withOrders, Runnable wake) {
        Feed feed = new Feed(pair, withOrders, wake, source, queues);
        source.start(feed);
        return feed;
    }

    @Override
    public void close() {
        Run last;
        synchronized (this) {
            closed = true;
            last = run;
            run = null;
        }
        if (last != null) {
            last.thread.close();
        }
    }

    private synchronized void post(Consumer<Publisher> task) {
        if (closed) {
            return;
        }
        if (run == null) {
            run = new Run();
        }
        run.post(task);
    }

    /** The thread, from its start until it finds nothing to do. */
    private final class Run {
        final LoopThread thread;
        /** Guarded by the {@link MarketData}. */
        private long posted;

        // Only the thread uses these two.
        private long handled;
        private @Nullable Publisher publisher;

        Run() {
            thread = LoopThread.start("market-data", EventLoop.Options.defaults(), loop -> {
                publisher = new Publisher(loop, spec.get(), gateway, queues, booksBytes, () -> stopIfIdle(loop));
                return publisher;
            });
            var _ = thread.ended().exceptionally(failure -> {
                onFailure.accept(failure);
                return null;
            });
        }

        void post(Consumer<Publisher> task) {
            posted++;
            thread.post(() -> {
                handled++;
                task.accept(Objects.requireNonNull(publisher));
            });
        }

        private void stopIfIdle(EventLoop loop) {
            synchronized (MarketData.this) {
                if (handled == posted && equals(run)) {
                    run = null;
                    loop.stop();
                }
            }
        }
    }
}
