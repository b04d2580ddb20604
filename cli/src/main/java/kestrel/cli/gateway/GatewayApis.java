package kestrel.cli.gateway;

import java.util.function.Consumer;
import kestrel.apis.ApiServers;
import kestrel.cluster.ClusterFolder;
import kestrel.console.WebConsole;
import kestrel.fix.FixApi;
import kestrel.node.Node;
import kestrel.pipeline.spec.Endpoints;
import kestrel.runtime.EventLoop;
import kestrel.web.WebApi;

/** The APIs that a gateway has beside the binary protocol. */
public final class GatewayApis {
    private GatewayApis() {}

    /**
     * A failure of an API's thread stops the gateway's loop, so that no gateway looks live with a dead API.
     *
     * @param onThread runs on each of the APIs' threads as it starts
     */
    public static ApiServers open(
            ClusterFolder folder, String name, EventLoop gateway, Node node, Consumer<EventLoop> onThread) {
        gateway.watchCrowding();
        ApiServers apis = new ApiServers(
                new GatewaySite(folder, name),
                node.clientMemory(),
                answer -> gateway.post(() -> node.confirmVenue(answer)),
                answer -> gateway.post(() -> node.confirmDoneChanges(answer)),
                node::holdsLease,
                node::isCutFrom,
                failure -> gateway.post(() -> {
                    throw new IllegalStateException("an API has failed: " + failure, failure);
                }),
                loop -> {
                    loop.linkTo(gateway);
                    onThread.accept(loop);
                });
        Endpoints endpoints = folder.member(name).endpoints();
        apis.listen(
                "http",
                endpoints.http(),
                ApiServers.THREADS,
                () -> new WebApi(apis, new GatewayLedger(apis::spec), WebConsole.routes(apis)));
        apis.listen("fix", endpoints.fix(), ApiServers.THREADS, () -> new FixApi());
        apis.whileSaturated(() -> gateway.post(() -> node.findRoom(apis::shed)));
        node.onVenue(apis::onVenue);
        node.onDrain(done -> apis.drain(() -> gateway.post(done)));
        return apis;
    }
}
