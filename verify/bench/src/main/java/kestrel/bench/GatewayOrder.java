package kestrel.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Which gateways a client lists, and in what order, as docs/partitions.md advises firms to. */
final class GatewayOrder {
    private GatewayOrder() {}

    /**
     * Where each partition can have two gateways or more, its clients list only those. Neighbours in the cluster file lie in
     * different zones, and the clients of one gateway differ in their second, so that they spread when it is lost.
     *
     * @param client its partition, plus a multiple of the number of partitions
     */
    static <T> List<T> of(List<T> gateways, int partitions, int client) {
        List<T> order = new ArrayList<>(gateways);
        int each = gateways.size() / partitions;
        if (partitions == 1 || each < 2 || gateways.size() % partitions != 0) {
            Collections.rotate(order, -client);
            return order;
        }
        int first = client % partitions * each;
        int inPartition = client / partitions;
        List<T> own = order.subList(first, first + each);
        Collections.rotate(own, -inPartition);
        Collections.rotate(own.subList(1, each), -(inPartition / each));
        return own;
    }
}
