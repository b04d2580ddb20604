package kestrel.replication.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class OwnProcessesTest {
    private static final List<Hole> GAPS = List.of(new Hole(0, 100), new Hole(200, 400));

    @Test
    void aStandbysLedgerMayLackOnlyWhatTheLiveSiteHadLost() {
        assertThat(isOwn(ReplicaIntegrity.ARCHIVE_LOSS, GAPS)).isFalse();
        assertThat(isOwn(ReplicaIntegrity.ARCHIVE_LOSS, List.of(new Hole(300, 400))))
                .isFalse();

        assertThat(isOwn(ReplicaIntegrity.ARCHIVE_LOSS, List.of(new Hole(500, 600))))
                .isTrue();
        assertThat(isOwn(ReplicaIntegrity.ARCHIVE_LOSS, List.of(new Hole(0, 100), new Hole(300, 401))))
                .isTrue();
        assertThat(isOwn(ReplicaIntegrity.ARCHIVE_HOLE, GAPS)).isTrue();
    }

    private static boolean isOwn(ReplicaIntegrity integrity, List<Hole> lost) {
        Encoder sent = new Encoder();
        new ServiceStatus(ServiceNames.SETTLEMENT, true, integrity, lost, 0, 0, 0, 0, 0, 0, 0, 0, 0, "", "", List.of())
                .write(sent);
        return OwnProcesses.hasHoleOfItsOwn(ServiceStatus.read(Decoder.of(sent.toArray())), GAPS);
    }
}
