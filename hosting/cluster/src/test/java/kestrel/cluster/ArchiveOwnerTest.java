package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.log.Folder;
import kestrel.log.Mark;
import kestrel.pipeline.Store;
import kestrel.platform.Disk;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site and its standby, which are given one storage. */
class ArchiveOwnerTest {
    static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "A", 0), new Asset(1, "B", 0)),
            List.of(new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0)));
    private static final String VISIT = "visits/funds-0/" + "0".repeat(19) + "5.visit";

    @TempDir
    Path files = Path.of("");

    @Test
    void theSecondSiteCanNeitherStartOnItNorUseIt() throws IOException {
        ClusterFolder east = site("east", 0);
        ClusterFolder west = site("west", 1);
        new ArchivePlace(east).openAsOwner().create("ledger/first").close();
        Disk taken = new ArchivePlace(west).openAsOwner();

        assertThat(new ArchivePlace(west).foreignFolder().orElseThrow()).contains("belongs to another site");
        assertThatThrownBy(() -> taken.list("ledger")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> taken.create("ledger/second")).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> taken.discard("ledger/first")).isInstanceOf(UncheckedIOException.class);
        assertThat(new ArchivePlace(east).foreignFolder()).isEmpty();
        assertThat(new ArchivePlace(east).openAsOwner().list("ledger")).containsExactly("first");
    }

    @Test
    void strayFilesAmongTheMarksAndVisitsArePassedOver() throws IOException {
        ClusterFolder west = site("west", 1);
        Disk archive = new ArchivePlace(west).open();
        archive.create("visits/notes.txt").close();
        new ArchivePlace(west).openAsOwner().create("ledger/first").close();
        String mark =
                ArchiveOwner.FOLDER + "/" + archive.list(ArchiveOwner.FOLDER).getFirst();
        List.of(".bak", "~", " copy")
                .forEach(suffix -> archive.create(mark + suffix).close());

        assertThat(new ArchivePlace(west).foreignFolder()).isEmpty();
    }

    @Test
    void aStandbyTakesAnEarlierReleasesArchiveOnlyIfItRemembersItsVisits() throws IOException {
        ClusterFolder west = site("west", 1);
        new ArchivePlace(west).open().create(VISIT).close();
        assertThat(new ArchivePlace(west).foreignFolder().orElseThrow()).contains("another site has used");

        new Mark(new Folder(new FolderDisk(west.dataDir("funds-0")), Store.marksPath("archive"), 0), ".archived")
                .set(5);

        assertThat(new ArchivePlace(west).foreignFolder()).isEmpty();
    }

    private ClusterFolder site(String name, int number) throws IOException {
        ClusterFolder made = ClusterFolder.create(files.resolve(name), new ClusterPlan(Layout.SMALL), LISTING);
        Files.createSymbolicLink(made.archiveDir(), Files.createDirectories(files.resolve("storage")));
        return new ClusterFolder(made.path(), made.file().ofStandby(number, made.members()));
    }
}
