package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Stamp;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

/** A shard's twins a and b, and its retired twin c, with an archive each. */
class ShardArchivingTest {
    private static final String SHARD = ServiceNames.shard(0);

    private final Rig rig = new Rig(1);

    @Test
    void aTwinThatCannotArchiveIsNotWhole() {
        archive("a").leaveFree(0);
        StampLog a = start("a");
        record(List.of(a, start("b")));

        assertThat(a.status().integrity()).isEqualTo(ReplicaIntegrity.ARCHIVE_HOLE);
    }

    @Test
    void aRetiredTwinIsNeededUntilItsRecordHasBeenCopied() {
        StampLog a = leaveTheRecordToTheRetiredTwin();
        start("c");
        a.retiredPeers = List.of("c");

        assertThat(canSpareRetired(a)).isFalse();
        for (int offers = 0; offers < 1000 && !canSpareRetired(a); offers++) {
            rig.runMillis(10);
        }
        assertThat(files("a").scan(Cursor.START, Long.MAX_VALUE, new Block(512)).position())
                .isGreaterThanOrEqualTo(a.status().start());
        assertThat(canSpareRetired(a)).isTrue();
    }

    @Test
    void aRetiredTwinWithAnEmptyLogKeepsNoTwinFromBeingWhole() {
        record(List.of(start("a"), start("b")));
        rig.world.host("a").kill();
        forgetArchive("a");
        start("c");
        StampLog a = start("a");
        a.retiredPeers = List.of("c");
        rig.runMillis(15_000);

        assertThat(a.status().integrity()).isEqualTo(ReplicaIntegrity.VERIFIED);
        assertThat(canSpareRetired(a)).isTrue();
    }

    @Test
    void anAuditWaitsWhileTheRecordIsBeingCopiedAndThenAnswersForIt() {
        StampLog a = leaveTheRecordToTheRetiredTwin();
        archive("a").leaveFree(0);
        start("c");
        a.retiredPeers = List.of("c");
        for (int offers = 0; offers < 20; offers++) {
            assertThat(canSpareRetired(a)).isFalse();
            rig.runMillis(200);
        }
        assertThat(verify(a)).isEqualTo(Damage.NOT_READY);

        archive("a").leaveFree(Long.MAX_VALUE);
        rig.await(() -> a.status().whole());
        rig.runMillis(1000);
        assertThat(verify(a)).isEmpty();
        archive("a").delete(files("a").path(0));
        assertThat(verify(a)).isEqualTo(Damage.gapAt(0));
    }

    /** As after two moves. Returns a twin that has heard only from the other new one. */
    private StampLog leaveTheRecordToTheRetiredTwin() {
        record(Rig.NAMES.stream().map(this::start).toList());
        Rig.NAMES.forEach(name -> rig.world.host(name).kill());
        List.of("a", "b").forEach(this::forgetArchive);
        StampLog a = start("a");
        StampLog b = start("b");
        rig.await(() -> a.status().whole() && b.status().whole());
        rig.runMillis(15_000);
        assertThat(files("a").starts().first()).isPositive();
        return a;
    }

    private void forgetArchive(String name) {
        archive(name).wipe();
        SimDisk data = rig.world.host(name).disk();
        data.files("marks/archive").forEach(data::delete);
        data.files(Store.marksPath(SHARD)).stream()
                .filter(file -> !file.endsWith(".start"))
                .forEach(data::delete);
    }

    private StampLog start(String name) {
        return rig.stampLog(name, SHARD, archive(name));
    }

    private void record(List<StampLog> twins) {
        rig.runMillis(1000);
        long now = rig.world.trueWallMicros();
        twins.forEach(twin -> twin.record(rangeClosed(now + 1, now + 200).map(Stamp::at)));
        rig.runMillis(3000);
        Upstream stream = rig.tool(() -> {}).open(StreamSpec.prompt(SHARD), Rig.NAMES, Cursor.START);
        rig.runMillis(500);
        stream.pin(StampLog.CONSUMER, twins.getFirst().visible());
        rig.runMillis(5000);
    }

    private boolean canSpareRetired(StampLog twin) {
        List<Boolean> answers = new ArrayList<>();
        rig.world.host("a").post(() -> answers.add(twin.store().canSpare("c")));
        rig.await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private String verify(StampLog twin) {
        List<String> answers = new ArrayList<>();
        rig.world.host("a").post(() -> twin.store().verifyArchive(answers::add));
        rig.await(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private SimDisk archive(String name) {
        return rig.world.host(name).disk("archive");
    }

    private Segments files(String name) {
        return new Segments(new Folder(archive(name), SHARD, 1));
    }
}
