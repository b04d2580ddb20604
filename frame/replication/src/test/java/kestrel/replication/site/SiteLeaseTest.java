package kestrel.replication.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Mesh;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.Trio;
import kestrel.replication.consensus.Group;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

/** One member, whose venue is of the first history and has a standby that is silent. */
class SiteLeaseTest {
    private static final Sites PAIR = Sites.FIRST.paired(7, "witness", 10_000).attachedAt(1);
    private static final Venue VENUE = new Venue(
                    1,
                    new Listing(1, 1, List.of(), List.of()),
                    List.of(),
                    new Placement(List.of(List.of("b"), List.of("b"), List.of("c"))))
            .withSites(PAIR);
    private static final long TURN_NANOS = 50_000_000;

    private final Trio trio = new Trio();
    private final SimDisk disk = trio.host("a").disk();
    private final WitnessFiles witness = new WitnessFiles(disk, PAIR.pairing(), "test");
    private int turnsRefused;
    private boolean ended;
    private long commit;
    private long commitStamp;
    private long standbyHas;

    SiteLeaseTest() {
        var _ = witness.begin();
    }

    @Test
    void aVerdictEndsTheSiteThatLoggedThePair() {
        witness.endBothSites();

        start(History.UNKNOWN);

        assertThat(ended).isTrue();
    }

    @Test
    void aRestoredVenueThatReplaysThePairNeedsNoLeaseAndTakesNoVerdict() {
        witness.endBothSites();

        start(179_000_000_012_345L);

        assertThat(ended).isFalse();
        assertThat(turnsRefused).isZero();
    }

    @Test
    void readsThatHangDoNotCostTheLease() {
        start(History.UNKNOWN);
        turnsRefused = 0;

        disk.listingTakes(Duration.ofSeconds(30));
        trio.runSeconds(3);
        disk.listingTakes(Duration.ZERO);
        trio.runSeconds(30);

        assertThat(turnsRefused).isZero();
    }

    @Test
    void aMemberThatRestartsStillKnowsHowFarTheStandbyHadTheLog() {
        commitStamp = 500;
        start(History.UNKNOWN);
        trio.host("a").kill();

        commit = 100;
        commitStamp = 600;
        start(History.UNKNOWN);

        assertThat(standbyHas).isEqualTo(500);
    }

    private void start(long history) {
        trio.host("a").start(platform -> {
            Group group = new Group(new Host(new Mesh(platform, Trio.SPEC, "a"), disk), 0);
            SiteLease lease = new SiteLease(group, new SiteSpec(_ -> disk, history, null));
            return nowNanos -> {
                turnsRefused += lease.admits(VENUE, commit, commitStamp, nowNanos) ? 0 : 1;
                standbyHas = lease.standbyHas(0).stamp();
                ended = lease.hasEnded();
                return nowNanos + TURN_NANOS;
            };
        });
        trio.runSeconds(2);
    }
}
