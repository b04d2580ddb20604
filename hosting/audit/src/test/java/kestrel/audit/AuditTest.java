package kestrel.audit;

import static kestrel.pipeline.spec.ServiceNames.SETTLEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.operate.MoveTwin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class AuditTest {
    private static final Tuning ARCHIVING = Tuning.DEFAULT
            .with(Setting.SEGMENT_BYTES, 2_048)
            .with(Setting.CACHE_BYTES, 1_024)
            .with(Setting.SNAPSHOT_INTERVAL_MS, 100)
            .with(Setting.RESUME_GRACE_MS, 0);

    @Test
    void withoutASharedArchiveTheLedgerOutlivesBothSettlementMachines(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, ARCHIVING, true);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            tradeUntilLogsAreTrimmed(venue, cluster);
            long trades = Audit.run(venue.folder.spec()).trades();

            for (String twin : List.of("settlement-0", "settlement-1")) {
                venue.stop(twin);
                ClusterFolder.deleteTree(venue.folder.dataDir(twin));
                venue.start(twin);
                TestVenue.await(() -> venue.notes.contains(twin + ": the archive is whole again"));
                awaitVerified(cluster, twin);
            }
            venue.notes.clear();
            venue.stop("settlement-0");
            flipAByteInTheFirstFile(venue.archiveDir("settlement-0").resolve("ledger"));
            venue.start("settlement-0");
            TestVenue.await(() -> venue.notes.contains("settlement-0: the archive is whole again"));
            awaitVerified(cluster, "settlement-0");
            venue.stop("settlement-1");

            AuditReport report = Audit.run(venue.folder.spec());
            assertThat(report.violations()).isEmpty();
            assertThat(report.trades()).isGreaterThan(100).isEqualTo(trades);
        }
    }

    @Test
    void eachTwinsOwnArchiveIsRead(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, ARCHIVING, true);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            tradeUntilLogsAreTrimmed(venue, cluster);
            assertThat(Audit.run(venue.folder.spec()).passed()).isTrue();

            for (String twin : List.of("settlement-0", "settlement-1")) {
                venue.notes.clear();
                flipAByteInTheFirstFile(venue.archiveDir(twin).resolve("ledger"));
                AuditReport report = Audit.run(venue.folder.spec());
                assertThat(report.passed()).isFalse();
                assertThat(report.unchecked())
                        .containsExactly("the archive of settlement on " + twin + ": it cannot be read at position 0");
                TestVenue.await(() -> venue.notes.contains(twin + ": the archive is whole again"));
            }
        }
    }

    @Test
    void aMovingSettlementTwinStaysUntilItsSuccessorHasTheArchive(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, ARCHIVING, true);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            tradeUntilLogsAreTrimmed(venue, cluster);
            Path obstacle = Files.createFile(
                    Files.createDirectories(venue.archiveDir("matching-0")).resolve("ledger"));
            int settlement = venue.placement().settlementIndex();
            venue.operate(new MoveTwin(settlement, "settlement-0", "matching-0"));
            TestVenue.await(() -> cluster.survey().copies(SETTLEMENT).stream()
                    .anyMatch(copy -> copy.process().equals("matching-0")
                            && copy.status().integrity().hasLog()));
            venue.send(100);
            venue.drain();
            TestVenue.awaitRest(cluster);
            assertThat(venue.placement().twins().get(settlement)).contains("settlement-0");

            Files.delete(obstacle);
            TestVenue.await(() -> !venue.placement().twins().get(settlement).contains("settlement-0"));
            assertThat(venue.notes).contains("matching-0: the archive is whole again");
        }
    }

    @Test
    void readsTheArchiveAndFindsDamageInIt(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, ARCHIVING);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            ClusterSpec spec = venue.folder.spec();
            for (int round = 0; round < 20; round++) {
                venue.send(100);
                venue.drain();
            }
            TestVenue.awaitRest(cluster);
            TestVenue.await(() -> cluster.survey().copies(SETTLEMENT).stream()
                    .allMatch(copy -> copy.status().start() > 0));

            AuditReport report = Audit.run(spec);
            assertThat(report.violations()).isEmpty();
            long[] lastTradeSeqs = new long[2];
            try (Ledger ledger = new Ledger(spec)) {
                ledger.forEachTrade((_, trade) -> assertThat(trade.tradeSeq).isEqualTo(++lastTradeSeqs[trade.pair]));
            }
            assertThat(lastTradeSeqs[0] + lastTradeSeqs[1]).isGreaterThan(100).isEqualTo(report.trades());

            flipAByteInTheFirstFile(venue.folder.archiveDir().resolve("ledger"));
            assertThat(Audit.run(spec).violations()).anyMatch(found -> found.matches("ledger: .* cannot be read .*"));
            try (Ledger ledger = new Ledger(spec)) {
                assertThatExceptionOfType(CommandException.class).isThrownBy(() -> ledger.forEachTrade((_, _) -> {}));
            }
        }
    }

    @Test
    void finishesAlthoughNoSnapshotOutlastsTheReadingOfTheLedger(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, ARCHIVING);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            tradeUntilLogsAreTrimmed(venue, cluster);
            Runnable trade = () -> {
                long end =
                        cluster.survey().copies(SETTLEMENT).getFirst().status().end();
                while (cluster.survey().copies(SETTLEMENT).stream()
                        .anyMatch(copy -> copy.status().start() <= end)) {
                    venue.send(100);
                    venue.drain();
                }
                TestVenue.awaitRest(cluster);
            };

            AuditReport report = Audit.run(new Doctored(cluster).slowHistory(trade), Replay.Reach.OLDEST);

            assertThat(report.violations()).isEmpty();
            assertThat(report.passed()).isTrue();
        }
    }

    @Test
    void aLedgerWhoseArchiveIsAwayIsNotCheckedAndTheRestIs(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, ARCHIVING);
                RemoteCluster cluster = new RemoteCluster(venue.folder.spec())) {
            tradeUntilLogsAreTrimmed(venue, cluster);
            Files.move(venue.folder.archiveDir(), path.resolve("unmounted"));

            AuditReport report = Audit.run(venue.folder.spec());

            assertThat(report.violations()).isEmpty();
            assertThat(report.unchecked()).anyMatch(what -> what.startsWith("ledger, since"));
            assertThat(report.balances()).isPositive();
        }
    }

    @Test
    void findsNoViolationWhileTheVenueTradesButDoesNotPassWithATwinDown(@TempDir Path path) {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT)) {
            venue.stop("settlement-0");
            venue.send(200);

            CompletableFuture<AuditReport> audit = CompletableFuture.supplyAsync(() -> Audit.run(venue.folder.spec()));
            while (!audit.isDone()) {
                venue.send(20);
                venue.drain();
            }

            assertThat(audit.join().violations()).isEmpty();
            assertThat(audit.join().unchecked()).containsExactly("settlement-0 does not answer");
            assertThat(audit.join().passed()).isFalse();
            assertThat(audit.join().trades()).isPositive();
        }
    }

    @Test
    void findsADamagedFileOfOneCopy(@TempDir Path path) throws IOException {
        try (TestVenue venue = new TestVenue(path, Tuning.DEFAULT)) {
            flipAByteInTheFirstFile(venue.folder.dataDir("funds-2").resolve("log/funds-0"));

            assertThat(Audit.run(venue.folder.spec()).violations())
                    .anyMatch(found -> found.startsWith("funds-0 on funds-2: the log does not verify"));
        }
    }

    @Test
    void saysSoWhenNothingRuns(@TempDir Path path) {
        ClusterSpec spec = ClusterFolder.create(path, new ClusterPlan(Layout.SMALL), TestVenue.LISTING)
                .spec();

        assertThatExceptionOfType(CommandException.class)
                .isThrownBy(() -> Audit.run(spec))
                .withMessageContaining("no process of the cluster answers");
    }

    /** A twin repairs its log apart from its archive, and may need the other twin for either. */
    private static void awaitVerified(RemoteCluster cluster, String twin) {
        TestVenue.await(() -> cluster.survey().copies(SETTLEMENT).stream()
                .anyMatch(copy ->
                        copy.process().equals(twin) && copy.status().integrity().isVerified()));
    }

    private static void tradeUntilLogsAreTrimmed(TestVenue venue, RemoteCluster cluster) {
        for (int round = 0; round < 20; round++) {
            venue.send(100);
            venue.drain();
        }
        TestVenue.awaitRest(cluster);
        TestVenue.await(() -> cluster.survey().allCopies().stream()
                .filter(copy -> !copy.status().service().matches("funds.*|transfers"))
                .allMatch(copy -> copy.status().start() > 0));
    }

    /** The byte is within the file's first entry. */
    private static void flipAByteInTheFirstFile(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            Path first = files.filter(file -> file.getFileName().toString().startsWith("0000"))
                    .min(Comparator.naturalOrder())
                    .orElseThrow();
            try (RandomAccessFile file = new RandomAccessFile(first.toFile(), "rw")) {
                file.seek(Segments.HEADER_BYTES + 5);
                int old = file.read();
                file.seek(Segments.HEADER_BYTES + 5);
                file.write(old ^ 1);
            }
        }
    }
}
