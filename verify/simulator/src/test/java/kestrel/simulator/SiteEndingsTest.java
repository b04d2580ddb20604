package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Sites;
import kestrel.protocol.Sites.Stage;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteRequest.Kind;
import kestrel.replication.site.SiteStatus;
import kestrel.replication.site.SiteStatus.Part;
import kestrel.replication.site.WitnessFiles;
import kestrel.simulator.WitnessMount.State;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stories in which a pair of sites is ended by force. {@link TwoSites} checks throughout that only one of them confirms. */
@Tag("slow")
class SiteEndingsTest {
    private static final int RUNS = 4;

    @Test
    void aForcedDetachThatFailedLeavesNothingBehind() {
        play(sites -> {
            failToAbandon(sites);
            sites.seize();
        });
    }

    @Test
    void theLeaseOfAForcedDetachThatFailedRunsOut() {
        play(sites -> {
            failToAbandon(sites);
            isolate(sites);
            assertThat(sites.first.leads()).isFalse();
        });
    }

    @Test
    void aForcedDetachTellsAWitnessThatIsInReach() {
        play(sites -> {
            sites.storm.cutSites();
            abandon(sites);
            sites.storm.loseWitness(sites.first);
            requireNoPromotion(sites);
        });
    }

    @Test
    void aForcedDetachTellsAWitnessThatComesBack() {
        play(sites -> {
            isolate(sites);
            abandon(sites);
            sites.first.setWitness(State.MOUNTED);
            sites.runFor(sites.lease);
            requireNoPromotion(sites);
        });
    }

    @Test
    void aSiteThatHasReadOfAPromotionCannotBeRevivedByForce() {
        play(sites -> {
            sites.storm.cutSites();
            sites.insist(sites.standby, Kind.SEIZE, sites::isPromoted);
            restartWithoutWitness(sites, sites.first);
            sites.first.ask(new SiteRequest(Kind.ABANDON, sites.pair), _ -> {});
            requireEnded(sites);
        });
    }

    @Test
    void oneMemberThatReadsOfARestoreEndsADetachedSiteForGood() {
        play(sites -> {
            sites.storm.cutSites();
            sites.insist(sites.first, Kind.DETACH, () -> sites.isAt(Stage.DETACHED));
            sites.storm.loseWitness(sites.first);
            WitnessMount mount = sites.first.mountOf(sites.first.members().getLast());
            mount.state = State.MOUNTED;
            new WitnessFiles(mount, sites.pair.pairing(), "restore").endBothSites();
            sites.runFor(sites.lease);
            restartWithoutWitness(sites, sites.first);
            requireEnded(sites);
        });
    }

    @Test
    void aPromotedSiteThatRestartsWithNoLeaseCanBeDetached() {
        play(sites -> {
            SimSite promoted = sites.standby;
            sites.insist(promoted, Kind.HAND_OVER, sites::isPromoted);
            // Attached from the start, to a standby that never answers.
            Sites next = Sites.promoted(1, 0, List.of())
                    .paired(9, "witness", sites.lease.toMillis())
                    .attachedAt(1);
            insist(sites, promoted, new SiteRequest(Kind.PAIR, next), Stage.ATTACHED);
            // The fence then holds each member until its state is loaded.
            promoted.loseArchive();
            restartWithoutWitness(sites, promoted);
            insist(sites, promoted, new SiteRequest(Kind.ABANDON, next), Stage.ALONE);
        });
    }

    private static void isolate(TwoSites sites) {
        sites.storm.cutSites();
        sites.storm.loseWitness(sites.first);
        sites.runFor(sites.lease.multipliedBy(2));
    }

    /** Every member hears the operator, but no two can commit it. Then all is healed. */
    private static void failToAbandon(TwoSites sites) {
        isolate(sites);
        sites.storm.splitMembers(sites.first);
        for (int i = 0; i < 10; i++) {
            sites.first.ask(new SiteRequest(Kind.ABANDON, sites.pair), _ -> {});
            sites.runFor(sites.lease.dividedBy(10));
        }
        sites.storm.heal();
        sites.await("the first site to go on", () -> sites.isAt(Stage.ATTACHED));
    }

    private static void abandon(TwoSites sites) {
        insist(sites, sites.first, new SiteRequest(Kind.ABANDON, sites.pair), Stage.ALONE);
    }

    private static void insist(TwoSites sites, SimSite site, SiteRequest request, Stage goal) {
        sites.await("the site to be " + goal, () -> {
            site.ask(request, _ -> {});
            return site.count(status ->
                            status.part() == Part.LEADS && status.sites().stage() == goal)
                    > 0;
        });
    }

    private static void restartWithoutWitness(TwoSites sites, SimSite site) {
        sites.storm.loseWitness(site);
        site.members().forEach(member -> member.stop(true, Duration.ofMillis(100)));
        sites.runFor(sites.lease.multipliedBy(2));
    }

    private static void requireNoPromotion(TwoSites sites) {
        sites.standby.ask(new SiteRequest(Kind.SEIZE, sites.pair), _ -> {});
        sites.runFor(sites.lease.multipliedBy(3));
        assertThat(sites.isPromoted()).isFalse();
        assertThat(sites.standby.count(status -> status.obstacle().equals(SiteStatus.DETACHED)))
                .isEqualTo(ClusterSpec.MEMBERS);
    }

    private static void requireEnded(TwoSites sites) {
        sites.runFor(sites.lease);
        assertThat(sites.first.leads()).isFalse();
        assertThat(sites.first.count(status -> status.sites().stage() == Stage.HANDED_OVER))
                .isEqualTo(ClusterSpec.MEMBERS);
    }

    private static void play(Consumer<TwoSites> story) {
        assertThat(LongStream.range(0, RUNS)
                        .parallel()
                        .mapToObj(seed -> TwoSites.forStory(seed, story))
                        .filter(Result::failed)
                        .map(result -> result.seed() + ": " + result.failure()))
                .isEmpty();
    }
}
