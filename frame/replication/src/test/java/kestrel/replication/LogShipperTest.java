package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.ArchiveTail;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Mesh;
import kestrel.platform.Agent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogShipperTest {
    private record Shipping(LogShipper shipper, Log log, boolean logIsWhole) implements Agent {
        @Override
        public long step(long nowNanos) {
            return shipper.step(nowNanos, log, log.end(), logIsWhole);
        }
    }

    /** The log is that of a new disk: a snapshot's position, with a hole before it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatCannotBeReadIsNoFailureOfTheArchiveWhileItIsBeingFilledIn(boolean logIsWhole) {
        Trio trio = new Trio();
        Shipping shipping = trio.host("a").start(platform -> {
            Host host =
                    new Host(new Mesh(platform, Trio.SPEC, "a"), trio.host("a").disk());
            Log log = Log.open(
                    new Segments(host.folder("new")),
                    new Cursor(1000, 7),
                    new LogOptions(512, 512, 0),
                    host.writeWorker,
                    host.readWorker);
            LogShipper shipper = new LogShipper(host, new ArchiveTail(host.folder("archive"), "a"), List.of("b"));
            shipper.onBackups(List.of(100L));
            return new Shipping(shipper, log, logIsWhole);
        });
        trio.runSeconds(3);

        Vitals vitals = new Vitals();
        shipping.shipper().report("funds-0", vitals);
        assertThat(vitals.sum(Vital.ARCHIVE_FAILING) > 0).isEqualTo(logIsWhole);
    }
}
