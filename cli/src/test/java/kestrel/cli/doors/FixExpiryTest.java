package kestrel.cli.doors;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import kestrel.pipeline.ServiceNames;
import kestrel.pipeline.ServiceStatus;
import kestrel.pipeline.Setting;
import kestrel.pipeline.Tuning;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

/** A venue that keeps next to nothing of its shard logs. */
class FixExpiryTest extends FixStory {
    FixExpiryTest() {
        super(Tuning.DEFAULT
                .with(Setting.SEGMENT_BYTES, 8192)
                .with(Setting.CACHE_BYTES, 8192)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                .with(Setting.RESUME_GRACE_MS, 0));
    }

    @Test
    void aSessionThatMayHaveMissedReportsIsToldSoAndAnIdleOneCarriesOn() throws Exception {
        ann.send(buy("a", "2", "10")).expect("150=0");
        ann.send(replace("b", "a", "3", "10")).expect("150=5");
        ann.logOut();
        bobSells("1", "1", "10");
        bob.logOut();
        trimAllSoFar();

        bob.logOn(0, "").expectNothing();
        ann.logOn(1, "").expectLogout("cursor_expired*");
        ann.nextOut = 1;
        ann.logOn(0, "|141=Y").expect("35=B|148=cursor_expired");
        bobSells("2", "1", "10");
        ann.expect("150=F|11=b|14=2|151=1");
        ann.send(cancel("c", "b")).expect("150=4|41=b");
    }

    @Test
    void otherAccountsNeedAResetAndTheGapIsAnnounced() throws IOException {
        FixPeer copy = peer(venue.folder().operator(), "RISK", "KESTREL-COPY").logOn(0, "|9002=1");
        copy.logOut();
        assertThat(copy.tryLogOn(0, "|9002=1-9%2=1").get(58)).contains("ResetSeqNumFlag");
        copy.nextOut = 1;
        copy.logOn(1, "|141=Y|9002=1-9%2=1").expect("35=B|148=cursor_expired");
    }

    private void trimAllSoFar() throws InterruptedException {
        long end = logs().mapToLong(ServiceStatus::end).max().orElseThrow();
        for (long id = 1000; logs().anyMatch(log -> log.start() <= end); ) {
            for (int i = 0; i < 500; i++) {
                venue.operator().send(new Request().cancel(annAccount, ++id, pair.id(), 1), 0);
            }
            venue.operator().drain();
            Thread.sleep(100);
        }
    }

    private Stream<ServiceStatus> logs() {
        return venue.cluster().status(List.of("matching-0", "matching-1"), TestVenue.PATIENCE).stream()
                .map(process -> requireNonNull(process.status())
                        .service(ServiceNames.shard(pair.shard()))
                        .orElseThrow());
    }
}
