package kestrel.apis;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import kestrel.client.ClientOptions;
import kestrel.client.Markets;
import kestrel.marketdata.MarketData;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import kestrel.runtime.Pem;
import org.jspecify.annotations.Nullable;

/**
 * The APIs of one gateway. Their ports are bound at once, and turn clients away until the gateway is live, so that they
 * try another. All else, an API's classes and threads included, is left to its first connection. Safe from any thread.
 */
public final class ApiServers implements AutoCloseable {
    /** Threads for each API. Any one of them may carry all of a gateway's traffic, so it may use the cores that the gateway's loop leaves. */
    public static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 6);

    /** To pass a report on takes about 24 times as long as to copy it in the gateway's loop, and the threads share that. */
    private static final int COPY_COST = Math.ceilDiv(24, THREADS);

    record Running(LoopThread thread, ApiLoop loop) {}

    private final Site site;
    private final MemoryBudget memory;
    private final Consumer<Consumer<Boolean>> confirmVenue;
    private final Consumer<Consumer<Boolean>> confirmDoneChanges;
    private final BooleanSupplier holdsLease;
    private final IntPredicate isCutFrom;
    private final Consumer<Throwable> onFailure;
    private final Consumer<EventLoop> onThread;
    private final List<Running> threads = new CopyOnWriteArrayList<>();
    private final Running acceptor;
    private volatile @Nullable Venue venue;
    private volatile @Nullable Directory directory;
    private @Nullable SslContext tls;
    private String presented = "";
    private @Nullable MarketData marketData;

    /**
     * {@code confirmVenue} answers true once {@link #onVenue} has had every version that funds had, and false if funds is
     * out of reach. {@code confirmDoneChanges} is the same for the operators' changes that are done, which any partition can show.
     * {@code onFailure} hears what stopped one of the threads. {@code onThread} runs on each as it starts.
     */
    public ApiServers(
            Site site,
            MemoryBudget memory,
            Consumer<Consumer<Boolean>> confirmVenue,
            Consumer<Consumer<Boolean>> confirmDoneChanges,
            BooleanSupplier holdsLease,
            IntPredicate isCutFrom,
            Consumer<Throwable> onFailure,
            Consumer<EventLoop> onThread) {
        this.onThread = onThread;
        this.confirmVenue = confirmVenue;
        this.confirmDoneChanges = confirmDoneChanges;
        this.holdsLease = holdsLease;
        this.isCutFrom = isCutFrom;
        this.site = site;
        this.memory = memory;
        this.onFailure = onFailure;
        acceptor = startThread("api-accepts");
    }

    /** Binds an API's port, or throws if it is taken. Does nothing without an address. */
    public void listen(String apiName, @Nullable Address address, int threadCount, Supplier<ApiServer> api) {
        if (address != null) {
            Port port = new Port(this, apiName, threadCount, api);
            acceptor.thread.await(acceptor.thread.call(() -> port.bind(address, acceptor.loop)));
        }
    }

    /** The first call opens the APIs. */
    public void onVenue(Venue latest) {
        venue = latest;
    }

    /** The latest keys and listing. There are some once {@link #holdsLease} has been true, and for any connection of most APIs. */
    public Directory directory() {
        Venue latest = Objects.requireNonNull(venue);
        Directory known = directory;
        if (known == null || known.venue().version() != latest.version() || latest.isLaterThan(known.venue())) {
            known = new Directory(latest);
            directory = known;
        }
        return known;
    }

    /**
     * Whether funds has lately vouched for the {@link #directory}. Ask before reading that, for whatever is served on its
     * word alone. What goes through a client is checked by the gateway that the client uses.
     */
    public boolean holdsLease() {
        return hasVenue() && holdsLease.getAsBoolean();
    }

    boolean hasVenue() {
        return venue != null;
    }

    /** Whether other gateways get the pair's events or its reversals, and this one does not. */
    public boolean isCutFrom(int pair) {
        Listing listing = directory().venue().listing();
        return isCutFrom.test(listing.pairs().get(pair).shard()) || isCutFrom.test(listing.transferLane());
    }

    /** The cluster with its processes where they are now, which may be elsewhere than when the gateway started. */
    public ClusterSpec spec() {
        Venue latest = venue;
        return latest == null ? site.spec() : site.spec().with(latest.placement());
    }

    /** For a key that the directory turned down: whether that is final, or the gateway may only have been behind. */
    public CompletableFuture<Boolean> isSurelyBad(String keyId, String secret, ApiLoop on) {
        return ask(confirmVenue, on).thenApply(fresh -> fresh && directory().logIn(keyId, secret) == null);
    }

    /** Whether these markets list every pair that funds has now. It is false if funds cannot be asked. */
    public CompletableFuture<Boolean> hasWholeListing(Markets markets, ApiLoop on) {
        Listing known = markets.listing();
        return ask(confirmVenue, on)
                .thenApply(fresh -> fresh
                        && directory().venue().listing().pairs().size()
                                == known.pairs().size()
                        && directory().venue().listing().assets().size()
                                == known.assets().size());
    }

    /** Whether the directory then has every operator's change that is done. It is false if no partition can be asked. */
    public CompletableFuture<Boolean> catchUp(ApiLoop on) {
        return ask(confirmDoneChanges, on);
    }

    private static CompletableFuture<Boolean> ask(Consumer<Consumer<Boolean>> question, ApiLoop on) {
        CompletableFuture<Boolean> current = new CompletableFuture<>();
        question.accept(fresh -> on.post(() -> current.complete(fresh)));
        return current;
    }

    /** One for all the gateway's APIs. */
    public synchronized MarketData marketData() {
        if (marketData == null) {
            marketData = new MarketData(this::spec, site.name(), onFailure);
        }
        return marketData;
    }

    /** One for all the gateway's APIs, the binary one included. */
    public MemoryBudget memory() {
        return memory;
    }

    public Site site() {
        return site;
    }

    /** The gateway's name in the cluster. */
    public String name() {
        return site.name();
    }

    public ClientOptions clientOptions(Login login) {
        return site.clientOptions(login.key().id(), login.secret())
                .refusesStuckReads()
                .withoutStandby()
                .keepsFirstGateway()
                .copyCost(COPY_COST);
    }

    /** Closes a connection at once. Left to itself, TLS would wait for a slow peer to take its farewell. */
    public static void shut(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().context(SslHandler.class);
        var _ = first == null ? channel.close() : first.close();
    }

    /** Closes the ports, and asks every connection to end. {@code done} runs on any thread, once they all have. */
    public void drain(Runnable done) {
        // Once the acceptor's ports are closed, no thread is started and no connection is dealt.
        var _ = acceptor.loop
                .drain()
                .thenCompose(_ -> CompletableFuture.allOf(threads.stream()
                        .skip(1)
                        .map(running -> running.loop.drain())
                        .toArray(CompletableFuture<?>[]::new)))
                .thenRun(done);
    }

    @Override
    public void close() {
        // By index: until the acceptor, which is first, has ended, a connection may start another thread.
        for (int i = 0; i < threads.size(); i++) {
            Running running = threads.get(i);
            running.thread.call(() -> {
                running.loop.closeChannels();
                return true;
            });
            running.thread.close();
        }
        MarketData used;
        synchronized (this) {
            used = marketData;
        }
        if (used != null) {
            used.close();
        }
    }

    Running startThread(String threadName) {
        CompletableFuture<ApiLoop> made = new CompletableFuture<>();
        LoopThread thread = LoopThread.start(threadName, EventLoop.Options.defaults(), loop -> {
            onThread.accept(loop);
            made.complete(new ApiLoop(this, loop));
            return made.join();
        });
        var _ = thread.ended().whenComplete((_, failure) -> {
            if (failure != null) {
                onFailure.accept(failure);
            }
        });
        Running running = new Running(thread, made.join());
        threads.add(running);
        return running;
    }

    /** Null if the cluster has no TLS. FIX engines often lack TLS 1.3, so 1.2 is allowed too. */
    synchronized @Nullable SslContext tls() {
        String identity = site.identity();
        if (identity != null && !identity.equals(presented)) {
            X509Certificate[] chain = Pem.certificates(identity);
            // Netty cannot use other keys with BoringSSL, or not over TLS 1.2.
            boolean isUsual =
                    List.of("EC", "RSA").contains(chain[0].getPublicKey().getAlgorithm());
            try {
                tls = SslContextBuilder.forServer(Pem.key(identity), chain)
                        .sslProvider(isUsual ? null : SslProvider.JDK)
                        .trustManager(chain)
                        .protocols("TLSv1.3", "TLSv1.2")
                        .build();
                presented = identity;
            } catch (SSLException e) {
                throw new IllegalStateException("cannot set up TLS: " + e.getMessage(), e);
            }
        }
        return tls;
    }
}
