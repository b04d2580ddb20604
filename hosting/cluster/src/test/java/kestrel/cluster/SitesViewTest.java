package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Sites;
import kestrel.replication.site.SiteStatus;
import org.junit.jupiter.api.Test;

class SitesViewTest {
    private static final String STALE = "it has no whole copy of the ledger";

    @Test
    void aStandbyIsReadyOnceTheLiveSiteWouldHandOverWhicheverMemberLagsLeast() {
        assertThat(view(member(1, STALE), member(2, ""), member(3, "")).whyNotReady())
                .isEmpty();
        assertThat(view(member(3, STALE), member(2, ""), member(1, "")).whyNotReady())
                .isEmpty();
        assertThat(view(member(1, ""), member(2, STALE), member(3, STALE)).whyNotReady())
                .isEqualTo(STALE);
        assertThat(view(member(1, ""), member(2, STALE)).whyNotReady()).isEqualTo(STALE);
    }

    private static SitesView view(SiteStatus... members) {
        return new SitesView(List.of(members));
    }

    private static SiteStatus member(long lagNanos, String shortfall) {
        Sites sites = Sites.FIRST.paired(1, "witness", 1000).attachedAt(1);
        return new SiteStatus(sites, SiteStatus.Part.FOLLOWS, lagNanos, true, "", "", shortfall, 0, 0);
    }
}
