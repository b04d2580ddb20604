package kestrel.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Address;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.web.Json;
import org.junit.jupiter.api.Test;

class PictureTest {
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

    private static String shownTo(long firstAccount, long lastAccount) {
        Vitals settlement = new Vitals();
        settlement.add(Vital.SERVICE_LIVE, ServiceNames.SETTLEMENT, true);
        settlement.add(Vital.ASSET_HELD, "0", 123_456);
        Round round = new Round(0, List.of(), Set.of(), Map.of("settlement-0", settlement));
        Json out = new Json().object();
        new Picture(round, VENUE, new Key("desk", "", Key.Access.OPERATE, firstAccount, lastAccount), Address::toString)
                .write(out);
        return out.toString();
    }
}
