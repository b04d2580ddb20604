package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;

/** Planned switches between two sites. */
class StandbySwitchTest extends StandbyFixture {
    @Test
    void aVenueMovesToItsStandbyAndBackWithNothingLost() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            first.trade(300);
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.trade(300);
                assertThat(first.succeed("status")).contains("could be promoted");
                assertThat(first.run("partition add").err()).contains("cannot follow a new partition");
                assertThat(first.run("standby promote").err()).contains("is not a standby's folder");
                assertThat(init(first, files.resolve("third")).err()).contains("the venue has a standby");
                assertThat(second.run("balances").err()).contains("only follows");
                TestCluster.await(() -> hasBackup(second));
                second.succeed("restart funds-0 settlement-0");
                second.succeed("audit");
                second.succeed("backup");
                String before = holdings(first);
                String cursor = get(first, "ledger").replaceAll("(?s).*\"cursor\":\"([^\"]*).*", "$1");

                assertThat(second.succeed("standby promote")).contains("nothing was lost");
                assertThat(holdings(second)).isEqualTo(before);
                assertThat(first.succeed("status"))
                        .contains("has moved to its other site")
                        .doesNotContain("leader");
                assertThat(second.succeed("standby losses", "--old=" + first.folder.path())
                                .lines())
                        .hasSize(1);

                try (TestCluster back = addStandby(second, first.folder.path())) {
                    second.succeed("deposit", "--batch=between", "--file=" + money());
                    String later = holdings(second);
                    back.succeed("standby promote");
                    back.succeed("down");
                    back.succeed("up");
                    assertThat(holdings(back)).isEqualTo(later);
                    assertThat(get(back, "ledger?cursor=" + cursor))
                            .startsWith("200")
                            .contains("\"cursor\":");
                    back.succeed("audit");
                }
            }
        }
    }

    private static boolean hasBackup(TestCluster site) {
        Disk archive = FolderDisk.readOnly(site.folder.archiveDir());
        return archive.list("backups").stream().anyMatch(name -> archive.exists("backups/" + name + "/manifest"));
    }

    @Test
    void processesOfAStandbyThatHaveMovedCoverForTheOthers() throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"))) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                move(second, "funds-2");
                second.succeed("up");
                // As a supervisor would start it.
                move(second, "matching-0");
                second.handle.processes().start(List.of("matching-0"));
                TestCluster.await(
                        () -> first.succeed("standby status").contains("matching-0 runs, but cannot be dialled"));
                second.succeed("up");
                awaitReady(first);
                awaitReady(second);
                second.succeed("standby promote");

                for (String other : List.of("matching-1", "funds-1")) {
                    second.succeed("ready-to-stop " + other);
                    second.handle.processes().kill(List.of(other));
                }
                second.trade(300);
                assertThat(second.succeed("trades").lines()).hasSizeGreaterThan(1);
            }
        }
    }

    private static void move(TestCluster site, String name) throws IOException {
        site.handle.processes().stop(List.of(name));
        ClusterFolder.deleteTree(site.folder.dataDir(name));
        Address old = site.folder.member(name).address();
        Path file = site.folder.path().resolve("cluster.toml");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(old + "\"", new Address(old.host(), ClusterPlan.findFreePorts(1)) + "\""));
        site.folder.reload();
    }

    @Test
    void aStandbyMayLackWhatTheLiveSitesLedgerHasLostAndNoMore() throws IOException {
        try (TestCluster first =
                new TestCluster(files.resolve("first"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=300")) {
            first.upAndFund();
            while (archivedLedger(first).starts().size() < 5) {
                first.trade(1000);
            }
            List<Long> starts = List.copyOf(archivedLedger(first).starts());
            while (Stream.of("settlement-0", "settlement-1")
                    .anyMatch(twin -> first.firstLedgerFile(twin) <= starts.get(4))) {
                first.trade(1000);
            }
            first.succeed("down");
            loseLedgerFile(first, starts.get(0));
            loseLedgerFile(first, starts.get(2));
            first.succeed("up");

            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                second.succeed("down");
                String lost = loseLedgerFile(second, starts.get(1));
                second.succeed("up");
                TestCluster.await(() -> second.succeed("standby status").contains("no whole copy of the ledger"));

                Files.copy(
                        first.folder.archiveDir().resolve(lost),
                        second.folder.archiveDir().resolve(lost));
                awaitReady(second);
                String before = first.succeed("balances");
                second.succeed("standby promote");

                assertThat(second.succeed("balances")).isEqualTo(before);
                second.trade(10);
            }
        }
    }

    private static Segments archivedLedger(TestCluster site) {
        return new Segments(new Folder(
                FolderDisk.readOnly(site.folder.archiveDir()),
                ArchivePlace.LEDGER,
                site.folder.file().id()));
    }

    private static String loseLedgerFile(TestCluster site, long start) throws IOException {
        String file = archivedLedger(site).path(start);
        Files.delete(site.folder.archiveDir().resolve(file));
        return file;
    }
}
