package kestrel.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import kestrel.protocol.client.GatewayMessage.Dedicated;

/** The order in which a client lists the gateways, as docs/partitions.md advises firms to. */
final class GatewayOrder {
    private GatewayOrder() {}

    /**
     * Those that are dedicated to its partition come first, so that the clients spread evenly. Neighbours in the cluster file lie in
     * different zones, and the clients of one gateway differ in their second, so that they spread when it is lost.
     *
     * @param client its partition, plus a multiple of the number of partitions
     */
    static <T> List<T> of(List<T> gateways, int partitions, int client) {
        List<T> order = new ArrayList<>();
        List<T> others = new ArrayList<>();
        for (int i = 0; i < gateways.size(); i++) {
            boolean isOwn = Dedicated.partitionOf(i, gateways.size(), partitions) == client % partitions;
            (isOwn ? order : others).add(gateways.get(i));
        }
        if (!order.isEmpty()) {
            int inPartition = client / partitions;
            Collections.rotate(order, -inPartition);
            Collections.rotate(order.subList(1, order.size()), -(inPartition / order.size()));
        }
        Collections.rotate(others, -client);
        order.addAll(others);
        return order;
    }
}
