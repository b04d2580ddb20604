package kestrel.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Address;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.web.Json;
import org.junit.jupiter.api.Test;

class ConsoleViewTest {
    private static final Venue VENUE = new Venue(
                    1,
                    new Listing(1, 1, List.of(new Asset(0, "USD", 0)), List.of()),
                    List.of(),
                    new Placement(List.of(List.of("matching-0"), List.of("settlement-0"))))
            .withFrozen(List.of(150L, 7777L));

    @Test
    void aKeyForAllAccountsSeesEveryFreezeAndTheTotals() {
        assertThat(shownTo(0, Long.MAX_VALUE)).contains("\"frozen\":[\"150\",\"7777\"]", "\"held\":\"123456\"");
    }

    @Test
    void aKeyForSomeAccountsSeesOnlyTheirFreezesAndNoTotals() {
        assertThat(shownTo(100, 199)).contains("\"frozen\":[\"150\"]").doesNotContain("123456");
    }

    @Test
    void anOutlineTellsOnlyWhichProcessesRunAndOnlyIfFundsIsSeenToHaveNoLeader() {
        Vitals leader = new Vitals();
        leader.add(Vital.FUNDS_LEADER, true);
        Json out = new Json().object();
        ofFunds(Map.of("funds-0", new Vitals())).writeOutline(out);

        assertThat(out.toString())
                .contains("no_leader", "funds-0", "recovering")
                .doesNotContain("7777", "hidden");
        assertThat(ofFunds(Map.of("funds-0", new Vitals())).explainsMissingLease())
                .isTrue();
        assertThat(ofFunds(Map.of("funds-0", leader)).explainsMissingLease()).isFalse();
        assertThat(ofFunds(Map.of()).explainsMissingLease()).isFalse();
    }

    private static ConsoleView ofFunds(Map<String, Vitals> answers) {
        List<ProcessSpec> member = List.of(new ProcessSpec("funds-0", Role.FUNDS, new Address("hidden", 1), 0, null));
        Key key = new Key("desk", "", Key.Access.OPERATE, 0, Long.MAX_VALUE);
        return new ConsoleView(
                new StatusPoll(0, member, answers.keySet(), answers, Map.of()), VENUE, key, Address::toString);
    }

    private static String shownTo(long firstAccount, long lastAccount) {
        Vitals settlement = new Vitals();
        settlement.add(Vital.SERVICE_LIVE, ServiceNames.SETTLEMENT, true);
        settlement.add(Vital.ASSET_HELD, "0", 123_456);
        StatusPoll round = new StatusPoll(0, List.of(), Set.of(), Map.of("settlement-0", settlement), Map.of());
        Json out = new Json().object();
        new ConsoleView(
                        round,
                        VENUE,
                        new Key("desk", "", Key.Access.OPERATE, firstAccount, lastAccount),
                        Address::toString)
                .write(out);
        return out.toString();
    }
}
