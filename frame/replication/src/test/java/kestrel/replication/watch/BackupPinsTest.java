package kestrel.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Placement;
import kestrel.replication.Trio;
import org.junit.jupiter.api.Test;

class BackupPinsTest {
    private static final Placement PLACEMENT = new Placement(List.of(List.of("s", "t")));

    private final Trio trio = new Trio();

    @Test
    void laterBackupsElsewhereDoNotTakeTheirPlace() {
        assertThat(pins("s", 10).addTo(new ArchiveScope(0, List.of(20L, 30L)), PLACEMENT, 0))
                .isEqualTo(new ArchiveScope(0, List.of(10L, 20L, 30L), 10));
    }

    @Test
    void eachTwinsLastTwoByTheLogCountInWhateverOrderTheyAreTold() {
        BackupPins all = pins("s", 50, 30, 50, 40).with(pins("t", 10)).with(pins("left", 5));

        assertThat(all.addTo(ArchiveScope.ALL, PLACEMENT, 0))
                .isEqualTo(new ArchiveScope(0, List.of(10L, 40L, 50L), 50));
    }

    @Test
    void theOrderLogAndThePartitionsEachKeepToTheirOwn() {
        BackupPins all = pins("s", 10).with(pins(BackupPins.ORDER + "s", 70));

        assertThat(all.addTo(ArchiveScope.ALL, PLACEMENT, 0)).isEqualTo(new ArchiveScope(0, List.of(10L), 10));
        assertThat(all.addTo(ArchiveScope.ALL, PLACEMENT, ClusterSpec.ORDER))
                .isEqualTo(new ArchiveScope(0, List.of(70L), 70));
    }

    @Test
    void thoseOfATwinThatHasLeftCountUntilThereAreLaterOnes() {
        assertThat(pins("left", 5).addTo(ArchiveScope.ALL, PLACEMENT, 0).backups())
                .containsExactly(5L);
    }

    @Test
    void aStandbysCopyElsewhereCountsUntilTwoLaterBackupsAreLogged() {
        BackupPins copy = pins(BackupPins.ELSEWHERE, 10);
        ArchiveScope later = new ArchiveScope(0, List.of(20L, 30L));

        assertThat(copy.addTo(ArchiveScope.ALL, PLACEMENT, 0)).isEqualTo(new ArchiveScope(0, List.of(10L)));
        assertThat(copy.addTo(later, PLACEMENT, 0)).isEqualTo(later);
    }

    @Test
    void aBackupsStartIsKeptButIsNoBackupOfTheArchive() {
        assertThat(pins(BackupPins.STARTS, 5, 15, 25).addTo(new ArchiveScope(0, List.of(20L, 30L)), PLACEMENT, 0))
                .isEqualTo(new ArchiveScope(0, List.of(15L, 20L, 25L, 30L)));
    }

    @Test
    void theStartOfTheArchivesOwnBackupOutlivesLaterOnesElsewhere() {
        BackupPins all = pins("gone", 10)
                .with(pins(BackupPins.STARTS + "gone", 5))
                .with(pins(BackupPins.STARTS + BackupPins.ELSEWHERE, 15, 25));
        ArchiveScope logged = new ArchiveScope(0, List.of(20L, 30L));

        assertThat(all.addTo(logged, PLACEMENT, 0))
                .isEqualTo(new ArchiveScope(0, List.of(5L, 10L, 15L, 20L, 25L, 30L), 10));
        assertThat(all.with(pins("s", 20, 30))
                        .with(pins(BackupPins.STARTS + "s", 12, 22))
                        .addTo(logged, PLACEMENT, 0)
                        .backups())
                .startsWith(12L);
    }

    @Test
    void theStartOfABackupElsewhereGivesWayToTwoLaterBackups() {
        BackupPins all = pins(BackupPins.STARTS + BackupPins.ELSEWHERE, 5)
                .with(pins("s", 20, 30))
                .with(pins(BackupPins.STARTS + "s", 12, 22));

        assertThat(all.addTo(new ArchiveScope(0, List.of(20L, 30L)), PLACEMENT, 0)
                        .backups())
                .startsWith(12L);
    }

    @Test
    void aYoungerPartitionIsNeededFromItsFork() {
        assertThat(pins("s", 10)
                        .addTo(new ArchiveScope(25, List.of()), PLACEMENT, 1)
                        .archivedBackup())
                .isEqualTo(25);
    }

    @Test
    void aMemberKeepsThemOverARestartAndTellsOneThatWasAway() {
        trio.start("a");
        trio.start("b");
        trio.runSeconds(2);
        List<Boolean> saved = new ArrayList<>();
        trio.host("b")
                .post(() -> trio.member("b")
                        .group
                        .host
                        .mesh()
                        .link("a")
                        .call(
                                MessageType.PIN_BACKUPS,
                                pins("s", 10).write(),
                                answer -> saved.add(answer != null && answer.flag())));
        trio.await(() -> saved.contains(true));
        trio.host("a").kill();
        trio.host("b").kill();

        trio.start("a");
        trio.start("c");
        trio.runSeconds(2);

        assertThat(trio.member("c").pins.addTo(ArchiveScope.ALL, PLACEMENT).archivedBackup())
                .isEqualTo(10);
    }

    private static BackupPins pins(String twin, long... ends) {
        return LongStream.of(ends)
                .mapToObj(end -> new BackupPins(List.of(new BackupPins.Pin(twin, List.of(end)))))
                .reduce(BackupPins.NONE, BackupPins::with);
    }
}
