package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.log.EndNotices;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.protocol.History;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.replication.watch.ArchiveMark;
import kestrel.replication.watch.ArchiveMark.Finding;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A funds member of a venue that has yet to finalize its upgrade, and that release 0.6.0 could therefore still restore. */
class MarkKeeperTest {
    @TempDir
    Path files = Path.of("");

    @BeforeEach
    void createVenueOfTheLastRelease() throws IOException {
        ClusterFolder.create(files.resolve("venue"), new ClusterPlan(Layout.SMALL), ArchiveOwnerTest.LISTING);
        setVersion(FolderVersion.CURRENT, FolderVersion.of(Rulebook.V0_6_0));
        useStorage("first");
    }

    @Test
    void itMarksItsArchiveOnlyWhileThatIsThereAndUntilTheUpgradeIsFinal() throws IOException {
        assertThat(keep(false)).isEqualTo(Finding.NOTHING);
        assertThat(marksIn("first")).isEmpty();

        assertThat(keep(true)).isEqualTo(Finding.NOTHING);
        assertThat(marksIn("first")).map(WatchMark::member).containsExactly("funds-0");

        setVersion(FolderVersion.of(Rulebook.V0_6_0), FolderVersion.of(Rulebook.V0_7));
        assertThat(keep(true)).isEqualTo(Finding.NOTHING);
        assertThat(marksIn("first")).isEmpty();
    }

    @Test
    void itTakesItsMarkBackFromStorageThatItHasLeft() throws IOException {
        var _ = keep(true);
        useStorage("second");

        assertThat(keep(true)).isEqualTo(Finding.NOTHING);

        assertThat(marksIn("first")).isEmpty();
        assertThat(marksIn("second")).hasSize(1);
    }

    @Test
    void itObeysANoticeThatWasPostedInTheStorageThatItHasLeft() throws IOException {
        var _ = keep(true);
        useStorage("second");
        new EndNotices(new FolderDisk(files.resolve("first"))).post(7);

        assertThat(keep(true).successor()).hasValue(7);
    }

    @Test
    void aStrayCopyOfItsMarkIsNoMark() throws IOException {
        var _ = keep(true);
        Path watched = files.resolve("first").resolve(WatchedArchive.FOLDER);
        String mark = new FolderDisk(watched).list("").getFirst();
        Files.copy(watched.resolve(mark), watched.resolve(mark + "~"));

        assertThat(marksIn("first")).hasSize(1);
    }

    /** As at a start of the member. */
    private Finding keep(boolean isThere) {
        ClusterFolder folder = folder();
        ArchiveMark mark = new ArchivePlace(folder).markOf(folder.member("funds-0"));
        return mark.keep(
                new MemberAddresses(History.UNKNOWN, -1, List.of(), List.of(), Map.of()), Sites.FIRST, () -> isThere);
    }

    private List<WatchMark> marksIn(String storage) {
        ClusterFile file = folder().file();
        return WatchedArchive.in(files.resolve(storage)).marks(file.id(), Watcher.of(file));
    }

    private void useStorage(String name) throws IOException {
        Files.deleteIfExists(folder().archiveDir());
        Files.createSymbolicLink(folder().archiveDir(), Files.createDirectories(files.resolve(name)));
    }

    private void setVersion(int from, int to) throws IOException {
        Path file = files.resolve("venue/cluster.toml");
        Files.writeString(file, Files.readString(file).replace("version = " + from, "version = " + to));
    }

    private ClusterFolder folder() {
        return ClusterFolder.open(files.resolve("venue"));
    }
}
