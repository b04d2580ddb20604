package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.log.ArchiveTail;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.LogOptions;
import kestrel.log.Segments;
import kestrel.pipeline.Host;
import kestrel.pipeline.Upkeep;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.health.Wholeness;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogShipperTest {
    private record Shipping(Host host, LogShipper shipper, Log log, boolean logIsWhole) implements Agent {
        @Override
        public long step(long nowNanos) {
            host.watchArchive(nowNanos);
            var _ = host.mesh().step(nowNanos);
            return Math.min(Upkeep.nextTick(nowNanos), shipper.step(nowNanos, log, log.end(), logIsWhole));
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
            return new Shipping(host, shipper, log, logIsWhole);
        });
        trio.runSeconds(3);

        Vitals vitals = new Vitals();
        shipping.shipper().report("funds-0", vitals);
        assertThat(vitals.sum(Vital.ARCHIVE_FAILING) > 0).isEqualTo(logIsWhole);
    }

    @Test
    void anAuditIsAnsweredByANewTryAndNotByTheLast() {
        Trio trio = new Trio();
        SimDisk storage = trio.host("a").disk("archive");
        storage.leaveFree(0);
        Shipping shipping = ship(trio, storage);
        assertThat(verify(trio, shipping)).isEqualTo("it cannot be written to");

        storage.leaveFree(Long.MAX_VALUE);
        assertThat(verify(trio, shipping)).isEmpty();
    }

    @Test
    void anArchiveThatHangsIsFailing() {
        Trio trio = new Trio();
        SimDisk storage = trio.host("a").disk("archive");
        storage.syncTakesUpTo(Duration.ofHours(1));
        Shipping shipping = ship(trio, storage);
        trio.runSeconds(40);

        Vitals vitals = new Vitals();
        shipping.shipper().report("funds-0", vitals);
        assertThat(vitals.sum(Vital.ARCHIVE_FAILING)).isPositive();
        assertThat(shipping.shipper().wholeness(shipping.log(), shipping.log().end()))
                .isEqualTo(Wholeness.ARCHIVE_HOLE);
    }

    @Test
    void aMemberThatKnowsOfAGapWhichNoneCanFillHasNotFinished() {
        Trio trio = new Trio();
        trio.host("b").<Agent>start(platform -> {
            Mesh mesh = new Mesh(platform, Trio.SPEC, "b");
            mesh.listen();
            mesh.onCall(MessageType.READ_SHIPPED, (_, answer) -> answer.accept(new Encoder()));
            return mesh;
        });
        SimDisk storage = trio.host("a").disk("archive");
        Shipping shipping = ship(trio, storage);
        assertThat(isUnfinished(trio, shipping)).isFalse();

        storage.flipBit(storage.files("funds-0").getFirst(), Segments.HEADER_BYTES + 5, 0);
        trio.host("a").disk().flipBit(shipping.log().segments().path(0), Segments.HEADER_BYTES + 5, 0);
        assertThat(verify(trio, shipping)).contains("cannot be read");
        trio.runSeconds(5);
        assertThat(isUnfinished(trio, shipping)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aStopMendsOrTellsOfAGapThatTheRoutineCheckHasNotReached(boolean fileIsGone, boolean logHasIt) {
        Trio trio = new Trio();
        SimDisk storage = trio.host("a").disk("archive");
        Shipping shipping = ship(trio, storage);
        String file = storage.files("funds-0").getFirst();
        if (fileIsGone) {
            storage.delete(file);
        } else {
            storage.flipBit(file, Segments.HEADER_BYTES + 5, 0);
        }
        if (!logHasIt) {
            trio.host("a").disk().flipBit(shipping.log().segments().path(0), Segments.HEADER_BYTES + 5, 0);
        }

        assertThat(isUnfinished(trio, shipping)).isEqualTo(!logHasIt);
        assertThat(new Segments(new Folder(storage, "funds-0", 1)).readAfter(Cursor.START, 512, 512, new Block(0)))
                .isEqualTo(logHasIt);
    }

    @Test
    void aMemberThatHasMissedBackupsFindsNoGapWhereTheOthersHaveDroppedFiles() {
        Trio trio = new Trio();
        SimDisk storage = trio.host("a").disk("archive");
        Shipping shipping = ship(trio, storage);
        String first = storage.files("funds-0").getFirst();
        storage.rename(first, first.replace("0000.segment", "1000.segment"));
        trio.host("a").disk().flipBit(shipping.log().segments().path(0), Segments.HEADER_BYTES + 5, 0);

        assertThat(isUnfinished(trio, shipping)).isFalse();
    }

    private static boolean isUnfinished(Trio trio, Shipping shipping) {
        trio.host("a")
                .post(() ->
                        shipping.shipper().finish(shipping.log(), shipping.log().end(), true));
        trio.runSeconds(1);
        return shipping.shipper().isUnfinished();
    }

    private static Shipping ship(Trio trio, SimDisk storage) {
        Shipping shipping = trio.host("a").start(platform -> {
            Host host =
                    new Host(new Mesh(platform, Trio.SPEC, "a"), trio.host("a").disk());
            Log.create(host.folder("new"), 1, new Encoder().i64(7));
            Log log = Log.open(
                    new Segments(host.folder("new")),
                    Cursor.START,
                    new LogOptions(512, 512, 0),
                    host.writeWorker,
                    host.readWorker);
            LogShipper shipper =
                    new LogShipper(host, new ArchiveTail(new Folder(storage, "funds-0", 1), "a"), List.of("b"));
            shipper.onBackups(List.of(0L));
            return new Shipping(host, shipper, log, true);
        });
        trio.runSeconds(3);
        return shipping;
    }

    private static String verify(Trio trio, Shipping shipping) {
        List<String> answers = new ArrayList<>();
        trio.host("a").post(() -> shipping.shipper().verify(answers::add));
        trio.await(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
