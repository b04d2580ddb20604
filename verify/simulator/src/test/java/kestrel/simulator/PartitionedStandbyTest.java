package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Sites.Stage;
import kestrel.protocol.operate.SetHalted;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteRequest.Kind;
import kestrel.replication.site.SiteStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of two sites with several funds partitions. */
@Tag("slow")
class PartitionedStandbyTest {
    private static final Duration FOR_GOOD = Duration.ofHours(1);

    @ParameterizedTest
    @ValueSource(ints = {1, ClusterSpec.ORDER})
    void aLiveSiteThatLacksAGroupSaysThatItCannotBeDrainedAndIsSeized(int group) {
        play(sites -> {
            members(sites.first, group).forEach(member -> member.stop(true, FOR_GOOD));
            List<String> refusals = new ArrayList<>();

            sites.await("the live site to refuse", () -> {
                sites.standby.ask(new SiteRequest(Kind.HAND_OVER, sites.pair), refusals::add);
                return refusals.contains(SiteStatus.UNDRAINED);
            });

            assertThat(sites.isPromoted()).isFalse();
            sites.insist(sites.standby, Kind.SEIZE, sites::isPromoted);
            sites.reckon(true);
        });
    }

    /** Taking its name back also makes a member begin its copy again. On a slow disk the log is replaced only after that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aMemberOfTheStandbysOrderLogFollowsOnFromAnothersSnapshot(int writeMillis) {
        play(sites -> {
            List<Machine> members = members(sites.standby, ClusterSpec.ORDER);
            members.forEach(member -> member.host.post(
                    () -> member.sources().forEach(source -> source.store().ensureSnapshot(_ -> false))));
            sites.runFor(Duration.ofSeconds(1));
            Machine emptied = members.getLast();
            emptied.stop(true, Duration.ofMillis(100));
            emptied.host.disk().wipe();
            emptied.host.disk().writeTakes(Duration.ofMillis(writeMillis));
            members(sites.first, ClusterSpec.ORDER).forEach(member -> member.host.pause(Duration.ofSeconds(2)));
            sites.runFor(Duration.ofSeconds(3));
            emptied.host.disk().writeTakes(Duration.ZERO);

            long due = end(members.getFirst());
            sites.await("the member to follow", () -> emptied.isLive() && end(emptied) > due);
        });
    }

    /** The story's end requires that the venue is still halted, and that its quote and its guarded order are gone once it opens. */
    @Test
    void aSeizedVenueDoesNotOpenBeforeEveryPartitionHasCancelledItsQuotes() {
        play(sites -> {
            sites.storm.loseFirstSite();
            sites.world.after(
                    sites.lease.toNanos() / 2,
                    () -> sites.standby.members().stream()
                            .filter(member -> member.process.partition() == 1)
                            .forEach(member -> member.stop(false, Duration.ofSeconds(20))));
            sites.insist(sites.standby, Kind.SEIZE, sites::isPromoted);

            SiteClient operator = new SiteClient(sites.world, sites.market, sites.standby.gateways(), 3);
            operator.stop();
            var opening = operator.client().operate(new SetHalted(false));
            sites.await("the operator to give up", opening::isDone);

            assertThat(opening).isCompletedExceptionally();
            sites.reckon(true);
        });
    }

    @Test
    void aForcedDetachRevivesEveryGroup() {
        play(sites -> {
            sites.storm.cutSites();
            sites.storm.loseWitness(sites.first);
            sites.await("the lease to run out", () -> !sites.first.leads());

            sites.insist(sites.first, Kind.ABANDON, () -> sites.isAt(Stage.ALONE));

            sites.await(
                    "the site to be whole", () -> sites.first.machines.stream().allMatch(Machine::isLive));
        });
    }

    private static long end(Machine member) {
        return member.sources().stream().mapToLong(source -> source.visible()).sum();
    }

    private static List<Machine> members(SimSite site, int group) {
        return site.members().stream()
                .filter(member -> member.process.partition() == group)
                .toList();
    }

    private static void play(Consumer<TwoSites> story) {
        Result result = TwoSites.forStory(1, partitions -> partitions > 1, story);
        assertThat(result.failed()).as(result.failure()).isFalse();
    }
}
