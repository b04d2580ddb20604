package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.replication.site.SiteRequest.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby's member is cut off and runs on, and a new machine takes its address. */
@Tag("slow")
class StandbyAtOneAddressTest {
    private static final Duration WHILE = Duration.ofSeconds(3);

    /** Both sides reach the witness, and so both hear of the promotion. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyOneSideIsPromoted(boolean secondIsCutOffAtOnce) {
        Result result = TwoSites.forStory(1, sites -> {
            Machine old = sites.standby.members().getLast();
            List<Machine> far = List.of(old, sites.standby.members().getFirst());
            Machine fresh = sites.standby.addAtAddressOf(old);
            cutOff(sites, secondIsCutOffAtOnce ? far : List.of(old));
            sites.runFor(WHILE);
            assertThat(fresh.isLive()).isNotEqualTo(secondIsCutOffAtOnce);
            sites.world.network().healAll();
            cutOff(sites, far);
            sites.runFor(WHILE);

            sites.first.machines.forEach(Machine::destroy);
            sites.insist(sites.standby, Kind.SEIZE, sites.standby::leads);
            sites.runFor(WHILE.plus(sites.lease));

            assertThat(sites.standby.members()).filteredOn(Machine::leads).hasSize(1);
        });
        assertThat(result.failed()).as(result.failure()).isFalse();
    }

    private static void cutOff(TwoSites sites, List<Machine> side) {
        Stream.concat(sites.first.machines.stream(), sites.standby.machines.stream())
                .filter(other -> !side.contains(other))
                .forEach(other -> side.forEach(inside -> sites.world.network().cutBothWays(inside.host, other.host)));
    }
}
