package kestrel.cli.warm.driver;

import java.util.ArrayList;
import java.util.List;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.warm.WarmUpPlan;
import kestrel.client.TransferBatch;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Call.Transfers.Row;

/**
 * The generated orders of a warm-up. They are mostly ordinary, so that the JIT compiler optimises for those, with
 * enough of the other workloads to reach their code too.
 */
final class MixedDay {
    private static final long IDS_EACH = 1L << 24;

    private final Population population;
    private final List<Traffic> streams = new ArrayList<>();
    private Traffic next;

    MixedDay(Listing listing, long rate) {
        population = new Population(listing, WarmUpPlan.ACCOUNTS, RareTraffic.firstPair(listing));
        add(Workload.READS, rate * 7 / 10);
        add(Workload.LISTING, rate * 2 / 10);
        add(Workload.LAST_UNIT, rate / 10);
        next = streams.getFirst();
    }

    TransferBatch deposits() {
        List<Row> rows = new ArrayList<>();
        for (long account = 1; account <= WarmUpPlan.ACCOUNTS; account++) {
            population.holdings(
                    account, Workload.LISTING, (holder, asset, units) -> rows.add(new Row(holder, asset, units)));
        }
        return new TransferBatch("warm-up", rows);
    }

    /** When the next message is due, from the start. */
    long dueNanos() {
        return next.dueNanos();
    }

    void next(Message message) {
        next.next(message);
        for (Traffic stream : streams) {
            next = stream.dueNanos() < next.dueNanos() ? stream : next;
        }
    }

    private void add(Workload workload, long rate) {
        Traffic stream = new Traffic(population, population.accounts(), new TrafficPlan(workload, rate, rate, 0));
        stream.skipIds(streams.size() * IDS_EACH);
        streams.add(stream);
    }
}
