package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WitnessHandOverTest {
    private static final Duration WHILE = Duration.ofSeconds(6);

    @Test
    void theLeadMovesOnlyToAMemberThatReachesTheWitness() {
        Result result = Rivals.forStory(1, (rivals, site, payer) -> {
            List<Machine> members = site.members().stream()
                    .filter(member -> member.process.partition() == 0)
                    .toList();
            Machine first = members.stream().filter(Machine::leads).findFirst().orElseThrow();
            site.setWitness(WitnessMount.State.FAILING);
            for (int look = 0; look < 60; look++) {
                rivals.runFor(WHILE.dividedBy(60));
                assertThat(first.leads()).as("while no member reaches it").isTrue();
            }

            Machine able =
                    members.stream().filter(member -> !member.leads()).toList().getLast();
            site.setWitness(WitnessMount.State.MOUNTED);
            members.stream()
                    .filter(member -> !member.equals(able))
                    .forEach(member -> site.mountOf(member).state = WitnessMount.State.UNMOUNTED);
            rivals.runFor(WHILE);

            assertThat(able.leads()).isTrue();
            int paid = payer.confirmed.size();
            rivals.runFor(Duration.ofSeconds(2));
            assertThat(payer.confirmed).hasSizeGreaterThan(paid);
        });
        assertThat(result.failed()).as(result.failure()).isFalse();
    }
}
