package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.replication.Replica;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is cut from its followers, and orders keep coming. */
@Tag("slow")
class UndoBoundTest extends FixScene {
    private static final int UNDO_BYTES = 8192;
    private static final int ORDERS = 500;

    private final List<Event> events = new ArrayList<>();
    private final Host traderHost = world.host("trader");
    private final Client trader = traderHost.start(
            platform -> new Client(platform, cluster.blueprint.clientOptions(1), report -> events.add(report.event)));

    UndoBoundTest() {
        super(TUNING.with(Setting.UNDO_BYTES, UNDO_BYTES));
    }

    /** The longer cut deposes it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2000})
    void itStopsDecidingAtTheBoundAndNoOrderIsRefused(int moreMillis) {
        run(1000);
        Machine leader =
                machines(Role.FUNDS).stream().filter(Machine::leads).findFirst().orElseThrow();
        machines(Role.FUNDS).stream()
                .filter(other -> !other.equals(leader))
                .forEach(other -> world.network().cutBothWays(leader.host, other.host));

        for (int id = 1; id <= ORDERS; id++) {
            Request order = new Request().limit(4, id, 0, Side.BUY, TimeInForce.GTC, 1, 1);
            traderHost.post(() -> assertThat(trader.offer(order, 0)).isTrue());
            run(1);
        }
        assertThat(heldForUndo(leader)).isBetween((long) UNDO_BYTES, 2L * UNDO_BYTES);

        run(moreMillis);
        world.network().healAll();
        await(() -> trader.outstanding() == 0 && cluster.isLive());
        assertThat(events)
                .filteredOn(event -> event != Event.ACCEPTED)
                .hasSize(ORDERS)
                .containsOnly(Event.RESTING);
        assertThat(leader.leads()).isEqualTo(moreMillis == 0);
    }

    private static long heldForUndo(Machine member) {
        Replica<?> replica = (Replica<?>) member.sources().iterator().next();
        return Objects.requireNonNull(replica.state()).memory().undoLog().bytes();
    }
}
