package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway that is cut from a log is passed over, unless no other is better. */
class LogReachabilityTest {
    private static final int LANE = FakeVenue.SHARDS;

    private final Rig rig = new Rig();
    private final Rig.User user = rig.connect(Rig.options());

    @Test
    void aGatewayThatAloneLacksAShardSaysSoUntilItIsBack() {
        rig.backends[0].lostShards.add(1);
        rig.run(2000);

        assertThat(rig.gateways[0].isOutdone()).isTrue();
        assertThat(rig.gateways[0].isCutFrom(1)).isTrue();
        assertThat(rig.gateways[0].isCutFrom(0)).isFalse();
        rig.backends[0].lostShards.clear();
        rig.run(500);
        assertThat(rig.gateways[0].isOutdone()).isFalse();
        assertThat(rig.gateways[0].isCutFrom(1)).isFalse();
    }

    @Test
    void itsClientsLeaveIfThatIsTheTransferLane() {
        rig.backends[0].lostShards.add(LANE);
        rig.run(3000);

        assertThat(user.client.describe()).isEqualTo("connected to gateway-1:1");
    }

    @Test
    void orTheLedger() {
        rig.backends[0].ledgerCut = true;
        rig.run(3000);

        assertThat(user.client.describe()).isEqualTo("connected to gateway-1:1");
    }

    @Test
    void whatEveryGatewayLacksCountsAgainstNone() {
        for (FakeBackend backend : rig.backends) {
            backend.lostShards.add(LANE);
            backend.ledgerCut = true;
        }
        rig.run(3000);

        assertThat(rig.gateways).noneMatch(gateway -> gateway.isOutdone() || gateway.isCutFrom(LANE));
        assertThat(user.client.describe()).isEqualTo("connected to gateway-0:1");
    }

    @Test
    void clientsDoNotChaseTheLowestCountOfShardsThatComeAndGoEverywhere() {
        for (int turn = 0; turn < 20; turn++) {
            rig.backends[turn % 2].lostShards.addAll(List.of(0, 1, 2));
            rig.backends[1 - turn % 2].lostShards.add(0);
            rig.backends[1 - turn % 2].lostShards.retainAll(List.of(0));
            rig.run(700);
        }

        assertThat(user.client.reconnects()).isZero();
    }

    @Test
    void butTheyLeaveAGatewayThatSteadilyLacksMoreThanAnother() {
        rig.backends[0].lostShards.addAll(List.of(0, 1, 2));
        rig.backends[1].lostShards.add(0);
        rig.run(3000);

        assertThat(user.client.describe()).startsWith("connected to gateway-1:1");
    }

    @Test
    void gatewaysThatLackDifferentShardsBothStayReady() {
        rig.backends[0].lostShards.add(0);
        rig.backends[1].lostShards.add(1);
        rig.run(3000);

        assertThat(rig.gateways).noneMatch(Gateway::isOutdone);
        assertThat(rig.gateways[1].isCutFrom(1)).isTrue();
    }
}
