package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A crowd sends at once what takes funds many seconds, since its disks are slow and it may decide little ahead of them. */
@Tag("slow")
class LongBacklogTest extends FixScene {
    private static final int CROWD = 120;
    private static final int ORDERS_EACH = 600;
    private static final long FIRST_CROWDS_ACCOUNT = 10;
    private static final long RESTING = 1;
    private static final long LATE = 2;
    private static final long CANCEL = 3;

    private final Member trader = new Member(0, Accounts.range(2, 3));
    private final List<Member> crowd = IntStream.rangeClosed(1, CROWD)
            .mapToObj(index -> new Member(index, Accounts.none()))
            .toList();

    LongBacklogTest() {
        super(TUNING.with(Setting.UNDO_BYTES, 16 << 10)
                .with(Setting.CANCEL_BACKLOG_BYTES, 4096)
                .with(Setting.FAILURE_TIMEOUT_MS, 5000)
                .with(Setting.SLOW_MARGIN_MS, 5000));
        await(() -> trader.client.isReady() && crowd.stream().allMatch(member -> member.client.isReady()));
        trader.offer(new Request().limit(2, RESTING, 0, Side.BUY, TimeInForce.GTC, 1, 1));
        run(1000);
    }

    @Test
    void everyRequestIsSentOnceHoweverLongItWaits() {
        long before = forwarded();
        flood();

        run(7000);
        ann.send(buy("LATE", 1, 1, 1));
        assertThat(crowd).filteredOn(member -> member.accepted.isEmpty()).isNotEmpty();
        awaitCrowd();

        assertThat(forwarded() - before).isEqualTo(CROWD * ORDERS_EACH + 1);
        ann.expectOnly("150=0|11=LATE");
    }

    @Test
    void eachNewLeaderOrConnectionCostsOneMoreCopyAtMost() {
        long before = forwarded();
        flood();

        leader().stop(false, Duration.ofSeconds(1));
        awaitCrowd();

        long moves =
                crowd.stream().mapToLong(member -> member.client.reconnects()).sum();
        assertThat(forwarded() - before).isLessThanOrEqualTo((2 * CROWD + moves) * ORDERS_EACH);
    }

    @Test
    void aCancelGoesFirstHoweverLongItsConnectionHasWaited() {
        flood();
        trader.offer(order(3, LATE));
        run(5000);

        trader.offer(new Request().cancel(2, CANCEL, 0, RESTING));
        run(1500);

        assertThat(trader.accepted).containsExactlyInAnyOrder(RESTING, CANCEL);
    }

    @Test
    void whatComesBehindALongQueueWaitsAtItsSenders() {
        flood();
        run(2000);
        // A gateway reads one message before it pauses a connection.
        flood();
        long before = forwarded();

        flood();
        run(3000);

        assertThat(forwarded()).isEqualTo(before);
    }

    @Test
    void aFixSessionTakesOnLittleWhileItsStoreIsSlow() {
        machines(Role.FUNDS).forEach(member -> member.host.disk().writeTakes(Duration.ofMillis(700)));
        ann.send(buy("FIRST", 1, 1, 1)).expect("150=0");
        long before = forwarded();

        IntStream.range(0, 2000).forEach(id -> ann.send(buy("ORDER-" + id, 1, 1, 1)));
        run(600);

        assertThat(forwarded() - before).isBetween(1L, 500L);
        machines(Role.FUNDS).forEach(member -> member.host.disk().writeTakes(Duration.ZERO));
        await(() -> forwarded() - before == 2000);
    }

    private void flood() {
        machines(Role.FUNDS).forEach(member -> member.host.disk().syncTakesUpTo(Duration.ofMillis(500)));
        RandomGenerator ids = world.newRandom();
        for (Member member : crowd) {
            for (int i = 0; i < ORDERS_EACH; i++) {
                // A round takes so many bytes, and requests that are alike have few.
                member.offer(order(ids.nextLong(FIRST_CROWDS_ACCOUNT, ACCOUNTS), ids.nextLong(1, Long.MAX_VALUE)));
            }
        }
        run(200);
    }

    private void awaitCrowd() {
        await(() -> crowd.stream().allMatch(member -> member.accepted.size() == ORDERS_EACH));
    }

    private long forwarded() {
        return machines(Role.GATEWAY).stream()
                .mapToLong(gateway -> gateway.vital(Vital.GATEWAY_REQUESTS_TOTAL))
                .sum();
    }

    private static Request order(long account, long id) {
        return new Request().limit(account, id, 0, Side.BUY, TimeInForce.IOC, 1, 1);
    }

    private final class Member {
        final Host host;
        final Client client;
        final Set<Long> accepted = new HashSet<>();

        Member(int index, Accounts followed) {
            host = world.host("member-" + index);
            client = host.start(platform ->
                    new Client(platform, cluster.blueprint.clientOptions(index).accounts(followed), report -> {
                        if (report.event == Event.ACCEPTED) {
                            accepted.add(report.clientOrderId);
                        }
                    }));
        }

        void offer(Request request) {
            host.post(() -> assertThat(client.offer(request, 0)).isTrue());
        }
    }
}
