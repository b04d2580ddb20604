package kestrel.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The order in which a client lists the gateways, as docs/partitions.md advises firms to. */
final class GatewayOrder {
    private GatewayOrder() {}

    /**
     * Where the gateways divide among the partitions, a partition's own come first. Neighbours in the cluster file lie in
     * different zones, and the clients of one gateway differ in their second, so that its loss doubles no other's load.
     *
     * @param client its partition, plus a multiple of the number of partitions
     */
    static <T> List<T> of(List<T> gateways, int partitions, int client) {
        List<T> order = new ArrayList<>(gateways);
        if (partitions == 1 || gateways.size() % partitions != 0) {
            Collections.rotate(order, -client);
            return order;
        }
        int each = gateways.size() / partitions;
        int inPartition = client / partitions;
        Collections.rotate(order, -(client % partitions) * each);
        Collections.rotate(order.subList(0, each), -inPartition);
        Collections.rotate(order.subList(1, each), -(inPartition / each));
        return order;
    }
}
