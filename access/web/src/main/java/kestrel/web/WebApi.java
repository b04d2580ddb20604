package kestrel.web;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kestrel.apis.ApiLoop;
import kestrel.apis.ApiServer;
import kestrel.apis.ApiServers;
import kestrel.platform.ConnectionShares;

/** A gateway's HTTP and WebSocket API. */
public final class WebApi implements ApiServer {
    private final List<Route> routes;
    private final Prices prices;
    private final ConnectionShares shares;
    private final LedgerPages ledger;
    private final MarketPolls marketPolls;
    private final Map<ApiLoop, ThreadContext> threads = new ConcurrentHashMap<>();

    /** {@code more} are served beside the trading API, which has {@code /openapi.json} and {@code /v1/}. */
    public WebApi(ApiServers apis, LedgerSource source, List<Route> more) {
        shares = new ConnectionShares(MAX_CONNECTIONS, apis.memory()::filesForKeys);
        prices = new Prices(apis.marketData());
        ledger = new LedgerPages(apis.site().spec().secret(), source);
        marketPolls = new MarketPolls(ledger);
        routes = Stream.concat(Api.routes().stream(), more.stream()).toList();
    }

    @Override
    public boolean answersWithoutVenue() {
        return true;
    }

    @Override
    public void accept(Channel channel, ApiLoop loop) {
        ThreadContext thread = threads.computeIfAbsent(
                loop, _ -> new ThreadContext(loop, routes, prices, ledger, marketPolls, channel.eventLoop()));
        new HttpConnection(thread, shares, channel).start();
    }
}
