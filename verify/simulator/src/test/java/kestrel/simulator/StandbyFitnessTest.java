package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Sites;
import kestrel.protocol.Sites.Stage;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteRequest.Kind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StandbyFitnessTest {
    @Test
    void noStandbyIsTakenOnThatTheWitnessDoesNotKnowOf() {
        play(sites -> {
            sites.insist(sites.first, Kind.FORGET, () -> sites.isAt(Stage.ALONE));
            sites.first.setWitness(WitnessMount.State.FAILING);
            List<String> refusals = new ArrayList<>();

            sites.first.ask(new SiteRequest(Kind.PAIR, Sites.FIRST.paired(9, "witness", 1000)), refusals::add);
            sites.runFor(Duration.ofSeconds(2));

            assertThat(refusals).singleElement().asString().contains("cannot write to the witness");
            assertThat(sites.isAt(Stage.ALONE)).isTrue();
        });
    }

    @Test
    void aStandbyWithTooLittleMemoryIsNotReady() {
        play(sites -> {
            Machine small = sites.standby.members().stream()
                    .filter(member -> !member.process.keepsOrderLog())
                    .toList()
                    .getLast();
            small.host.setHeapBytes(100 << 20);
            small.stop(false, Duration.ofMillis(100));

            sites.await(
                    "the live site to know",
                    () -> sites.first.count(status -> status.shortfall().contains("100 MiB of heap")) > 0);
        });
    }

    private static void play(Consumer<TwoSites> story) {
        Result result = TwoSites.forStory(1, story);
        assertThat(result.failed()).as(result.failure()).isFalse();
    }
}
