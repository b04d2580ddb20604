package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

/** A twin makes any leaf of the ledger's index again that it looks for in vain. So those that stay deleted show what it did not read. */
class OldVenueTest extends FixScene {
    private static final long QUIET = 20;
    private static final int LEAVES = 64;

    private final SimDisk archive = cluster.archives().getFirst();
    private long trades;

    OldVenueTest() {
        super(TUNING.with(Setting.SEGMENT_BYTES, 512).with(Setting.SNAPSHOT_INTERVAL_MS, 200));
    }

    @Test
    void neitherAStartNorAReversalNorAQuietAccountsReadsGoThroughTheLedgersPast() {
        trade(QUIET, 1);
        while (files("ledger-index", ".index").size() <= LEAVES) {
            trade(21, 30);
        }
        run(12_000);
        List<String> past = files("ledger-index", ".index").subList(8, LEAVES);
        past.forEach(archive::deleteFromOutside);

        for (Machine twin : machines(Role.SETTLEMENT)) {
            twin.stop(false, Duration.ofMillis(100));
            run(200);
            await(() -> cluster.isLive());
        }
        run(2000);
        reverse(1);

        List<Fill> fills = ask(client -> client.fills(QUIET, 100));
        assertThat(fills).singleElement().matches(Fill::reversed);
        assertThat(ask(client -> client.closedOrders(QUIET, Request.ALL_PAIRS, 100, FillsMark.NEWEST))
                        .rows())
                .map(ClosedOrder::clientOrderId)
                .containsExactly(1L);
        run(2000);
        assertThat(files("ledger-index", ".index")).doesNotContainAnyElementsOf(past);
        assertThat(files("shard-0-index", ".merged2")).isNotEmpty();
    }

    private void trade(long seller, int count) {
        Request[] orders = new Request[2 * count];
        for (int i = 0; i < count; i++) {
            orders[2 * i] = new Request().limit(seller, ++trades, 0, Side.SELL, TimeInForce.GTC, 1, 1);
            orders[2 * i + 1] = new Request().limit(22, trades, 0, Side.BUY, TimeInForce.GTC, 1, 1);
        }
        fromDesk(orders);
        run(20);
    }

    private List<String> files(String folder, String suffix) {
        return archive.files(folder).stream()
                .filter(path -> path.endsWith(suffix))
                .toList();
    }
}
