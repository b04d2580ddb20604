package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import kestrel.log.Folder;
import kestrel.node.Defect;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ClusterFolderTest {
    static final Listing LISTING = new Listing(
            2,
            4,
            List.of(new Asset(0, "A", 0), new Asset(1, "B", 0)),
            List.of(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)));

    @Test
    void aFolderReadsBackAsItWasCreatedWithPrivateCredentials(@TempDir Path path) throws IOException {
        ClusterFolder created = create(path);
        ClusterFolder opened = ClusterFolder.open(path);
        assertThat(opened.file()).isEqualTo(created.file());
        assertThat(opened.members(Role.FUNDS))
                .extracting(ProcessSpec::partition)
                .containsExactly(0, 0, 0, 1, 1, 1, ClusterSpec.ORDER, ClusterSpec.ORDER, ClusterSpec.ORDER);
        assertThat(opened.operator().secret()).isNotEqualTo(opened.trader().secret());
        assertThat(Files.getPosixFilePermissions(path.resolve("credentials/operator.toml")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    /** Nothing is mapped at the start of a process's memory, so reading it fails as a bad sector does. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void whatCannotBeReadInTheArchiveIsDamageForProcessesAndRestores(@TempDir Path path) throws IOException {
        ClusterFolder folder = create(path);
        Files.createSymbolicLink(
                Files.createDirectories(folder.archiveDir()).resolve("bad"), Path.of("/proc/self/mem"));
        ArchivePlace place = new ArchivePlace(folder);
        place.noteIn(path);

        for (Disk archive : List.of(
                place.open(),
                ArchivePlace.named(folder.archiveDir(), folder).getValue(),
                ArchivePlace.notedIn(folder).values().iterator().next())) {
            try (DiskFile file = archive.open("bad")) {
                byte[] bytes = {1, 1};
                assertThat(file.read(0, bytes, 0, bytes.length)).isEqualTo(bytes.length);
                assertThat(bytes).containsOnly(0);
            }
        }
    }

    @Test
    void anExistingHistoryIsNeverOverwritten(@TempDir Path path) throws IOException {
        create(path);
        assertThatThrownBy(() -> create(path)).hasMessageEndingWith("already holds a cluster");
        Files.delete(path.resolve("cluster.toml"));
        assertThatThrownBy(() -> create(path)).hasMessageContaining("has no cluster file");
    }

    @Test
    void onlyATestClusterHeedsAPlantedDefect(@TempDir Path path) throws IOException {
        ClusterFolder folder = create(path);
        String name = folder.members(Role.MATCHING).getFirst().name();
        Defect defect = new Defect(1, 2);
        defect.plant(new Folder(
                new FolderDisk(folder.dataDir(name)), "", folder.file().id()));
        assertThat(folder.plantedDefect(name)).isEqualTo(defect);

        Path file = path.resolve("cluster.toml");
        Files.writeString(file, Files.readString(file).replace("test = true", "test = false"));
        assertThat(ClusterFolder.open(path).plantedDefect(name)).isNull();
    }

    @Test
    void aFaultInTheClusterFileIsNamed(@TempDir Path path) throws IOException {
        create(path);
        Path file = path.resolve("cluster.toml");
        String good = Files.readString(file);
        Files.writeString(file, good.replace("version = " + FolderVersion.CURRENT, "version = 9"));
        assertThatThrownBy(() -> ClusterFolder.open(path)).hasMessageContaining("version 9");
        Files.writeString(file, good.replace("spin =", "spinn ="));
        assertThatThrownBy(() -> ClusterFolder.open(path)).hasMessageEndingWith("unknown key spinn");
    }

    @Test
    void anEditKeepsTheVersionThatTheFolderHas(@TempDir Path path) {
        create(path);
        ClusterFile made = ClusterFolder.open(path).file();
        ClusterFile other = new ClusterFile(
                7,
                made.id(),
                made.history(),
                made.site(),
                made.test(),
                made.spin(),
                made.tls(),
                made.shards(),
                made.tuning(),
                made.members());
        assertThat(other.withMembers(made.members()).toml()).contains("version = 7");
    }

    /** Every release up to 0.4.0 refuses a cluster file whose version is not 1. */
    @Test
    void aProcessShutsEarlierReleasesOutBeforeItTouchesItsData(@TempDir Path path) throws IOException {
        create(path);
        Path file = path.resolve("cluster.toml");
        String released = "# Zürich, version = 1\r\n"
                + Files.readString(file).replace("version = " + FolderVersion.CURRENT, "version=1 # ours");
        Files.writeString(file, released);

        ClusterFolder folder = ClusterFolder.open(path);
        assertThat(file).hasContent(released);

        folder.lock("funds-0").close();
        assertThat(Files.readString(file)).isEqualTo(released.replace("version=1", "version=4"));
        assertThat(ClusterFolder.open(path).file()).isEqualTo(folder.file());
    }

    @Test
    void aPidThatNoLockVouchesForIsNotBelieved(@TempDir Path path) throws IOException {
        ClusterFolder folder = create(path);
        folder.createRunFolder();
        Files.writeString(folder.lockFile("funds-0"), ProcessHandle.current().pid() + "\n");
        assertThat(new LocalProcesses(folder).pid("funds-0")).isEmpty();
    }

    @Test
    void offLoopbackEachHostGetsAPrivateKeyThatCanBeRenewed(@TempDir Path path) throws IOException {
        assertThat(create(path.resolve("local")).spec().tls()).isNull();
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.hosts = List.of("a.test", "b.test");
        plan.zoneOf.put("a.test", "east");
        ClusterFile created = ClusterFolder.create(path, plan, LISTING).file();
        ClusterFolder folder = ClusterFolder.open(path);
        assertThat(folder.file()).isEqualTo(created);
        assertThat(folder.spec().tls()).isNotNull();
        assertThat(folder.weakSpots()).contains("losing a.test stops both funds-0 and funds-2");

        Path key = path.resolve("credentials/host-b.test.pem");
        String old = Files.readString(key);
        assertThat(folder.certify(List.of("b.test"))).containsExactly(key);
        assertThat(Files.readString(key)).isNotEqualTo(old);
        for (Path secret : List.of(key, path.resolve("credentials/authority-key.pem"))) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThatThrownBy(() -> folder.certify(List.of("c.test"))).hasMessageEndingWith("is on c.test");
    }

    private static ClusterFolder create(Path path) {
        return ClusterFolder.create(path, new ClusterPlan(Layout.SMALL), LISTING);
    }
}
