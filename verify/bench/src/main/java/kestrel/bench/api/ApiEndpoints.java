package kestrel.bench.api;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLException;
import kestrel.client.Markets;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.platform.Tls;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.runtime.Pem;
import kestrel.runtime.Transport;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Where, and with which key, a run's clients reach their API. Safe from any thread. */
public final class ApiEndpoints {
    private static final int IDS_PER_MICROSECOND = 4;

    public final Credential key;

    final Markets markets;
    final Long2ObjectHashMap<Pair> pairsByWord;
    private final ApiKind api;
    private final List<ClOrdIds> fixSessions;
    private final Map<Address, SilenceWatch.Pulse> pulses;
    private final List<ProcessSpec> gateways;
    private final @Nullable SslContext tls;

    public ApiEndpoints(ApiKind api, ClusterFolder folder, List<ProcessSpec> gateways, Listing listing) {
        this.api = api;
        fixSessions = new CopyOnWriteArrayList<>();
        pulses = new ConcurrentHashMap<>();
        this.gateways = gateways;
        key = folder.operator();
        markets = new Markets(listing);
        pairsByWord = JsonScanner.byWord(listing.latestPairs(), Pair::name);
        tls = api == ApiKind.BINARY ? null : trusting(folder.spec().tls());
    }

    private ApiEndpoints(ApiEndpoints other, Credential key) {
        this.key = key;
        api = other.api;
        fixSessions = other.fixSessions;
        pulses = other.pulses;
        gateways = other.gateways;
        markets = other.markets;
        pairsByWord = other.pairsByWord;
        tls = other.tls;
    }

    public ApiEndpoints with(Credential otherKey) {
        return new ApiEndpoints(this, otherKey);
    }

    /** The weight of each of {@link #apis} in the traffic. */
    public List<Long> shares() {
        return api.shares();
    }

    public List<ApiKind> apis() {
        return api.each();
    }

    /** APIs remember client order ids, so a run through one starts its own above those of any earlier run. */
    public long firstId() {
        return api == ApiKind.BINARY
                ? 0
                : TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) * IDS_PER_MICROSECOND;
    }

    /** Call it once the sessions have ended. */
    public void forEachTradedFixOrder(LongConsumer action) {
        fixSessions.forEach(session -> session.forEachTraded(action));
    }

    ClOrdIds newFixSession() {
        ClOrdIds session = new ClOrdIds();
        fixSessions.add(session);
        return session;
    }

    SilenceWatch.Pulse pulseOf(Address gateway) {
        return pulses.computeIfAbsent(gateway, _ -> new SilenceWatch.Pulse());
    }

    /** One of the endpoints of each gateway that has it. */
    List<Address> addresses(Function<Endpoints, @Nullable Address> endpoint) {
        List<Address> addresses = gateways.stream()
                .map(gateway -> endpoint.apply(gateway.endpoints()))
                .filter(Objects::nonNull)
                .toList();
        if (addresses.isEmpty()) {
            throw new CommandException("no gateway of the cluster file has that API");
        }
        return addresses;
    }

    /** Starts to connect on the client's thread, with TLS if the cluster has it. A failure closes the channel. */
    ChannelFuture dial(ClientContext clientContext, Address address, ChannelHandler... handlers) {
        Channel channel = Transport.best().newSocket();
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        if (tls != null) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
        }
        channel.pipeline().addLast(handlers);
        var _ = clientContext.loop().netty().register(channel);
        return channel.connect(new InetSocketAddress(address.host(), address.port()))
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        var _ = channel.close();
                    }
                });
    }

    String authorization() {
        return "Bearer " + key.id() + ":" + key.secret();
    }

    private static @Nullable SslContext trusting(@Nullable Tls cluster) {
        try {
            return cluster == null || cluster.authority() == null
                    ? null
                    : SslContextBuilder.forClient()
                            .trustManager(Pem.certificates(cluster.authority()))
                            .build();
        } catch (SSLException e) {
            throw new CommandException("cannot set up TLS: " + e.getMessage(), e);
        }
    }
}
