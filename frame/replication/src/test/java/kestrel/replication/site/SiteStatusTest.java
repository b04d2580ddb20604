package kestrel.replication.site;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.Sites;
import kestrel.replication.site.SiteStatus.Part;
import org.junit.jupiter.api.Test;

class SiteStatusTest {
    private static final Sites PAIR = Sites.FIRST.paired(7, "witness", 10_000).attachedAt(1);

    @Test
    void onlyTheSiteThatRunsTheVenueSaysThatItIsLive() {
        assertThat(vitals(Sites.FIRST, Part.VOTES).sum(Vital.SITE_LIVE)).isOne();
        assertThat(vitals(PAIR, Part.LEADS).sum(Vital.SITE_LIVE)).isOne();
        assertThat(vitals(PAIR, Part.FOLLOWS).sum(Vital.SITE_LIVE)).isZero();
        assertThat(vitals(PAIR.at(Sites.Stage.HANDED_OVER), Part.VOTES).sum(Vital.SITE_LIVE))
                .isZero();
    }

    @Test
    void aSupersededSiteSaysNothingOfTheWitness() {
        assertThat(vitals(PAIR, Part.VOTES).all(Vital.WITNESS_REACHED)).hasSize(1);
        assertThat(vitals(PAIR.at(Sites.Stage.HANDED_OVER), Part.VOTES).all(Vital.WITNESS_REACHED))
                .isEmpty();
    }

    private static Vitals vitals(Sites sites, Part part) {
        Vitals vitals = new Vitals();
        new SiteStatus(sites, part, 0, false, "it does not answer", "", "", 0, 0).report(vitals);
        return vitals;
    }
}
