package kestrel.cli.gateway;

import java.util.function.Consumer;
import kestrel.cluster.ClusterFolder;
import kestrel.console.WebConsole;
import kestrel.doors.Doors;
import kestrel.fix.FixDoor;
import kestrel.node.Node;
import kestrel.pipeline.spec.Endpoints;
import kestrel.runtime.EventLoop;
import kestrel.web.WebDoor;

/** The doors that a gateway has beside the binary protocol. */
public final class GatewayDoors {
    private GatewayDoors() {}

    /**
     * A failure of a door's thread stops the gateway's loop, so that no gateway looks live with a dead door.
     *
     * @param onThread runs on each of the doors' threads as it starts
     */
    public static Doors open(
            ClusterFolder folder, String name, EventLoop gateway, Node node, Consumer<EventLoop> onThread) {
        gateway.watchCrowding();
        Doors doors = new Doors(
                new GatewaySite(folder, name),
                node.clientMemory(),
                answer -> gateway.post(() -> node.confirmVenue(answer)),
                answer -> gateway.post(() -> node.confirmDoneChanges(answer)),
                node::holdsLease,
                node::isCutFrom,
                failure -> gateway.post(() -> {
                    throw new IllegalStateException("a door has failed: " + failure, failure);
                }),
                onThread);
        Endpoints endpoints = folder.member(name).endpoints();
        doors.listen(
                "http",
                endpoints.http(),
                Doors.THREADS,
                () -> new WebDoor(doors, new GatewayLedger(doors::spec), WebConsole.routes(doors)));
        doors.listen("fix", endpoints.fix(), Doors.THREADS, () -> new FixDoor());
        node.onVenue(doors::onVenue);
        return doors;
    }
}
