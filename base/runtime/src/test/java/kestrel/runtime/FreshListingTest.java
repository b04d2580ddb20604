package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FreshListingTest {
    @TempDir
    Path root = Path.of("");

    private final Map<String, List<String>> listings = new HashMap<>();
    private final Set<String> absent = new HashSet<>();

    @Test
    void itShowsWhatAnotherHostHasStored() throws IOException {
        FreshListing fresh = new FreshListing(root, this::listThroughMount);
        assertThat(fresh.of("ended")).isEmpty();

        Files.createFile(Files.createDirectory(root.resolve("ended")).resolve("first"));
        assertThat(fresh.of("ended")).containsExactly("first");

        Files.createFile(root.resolve("ended/second"));
        assertThat(listThroughMount("ended")).doesNotContain("second");
        assertThat(fresh.of("ended")).containsExactly("first", "second");
        assertThat(new FolderDisk(root).list("")).containsExactly("ended");
        assertThat(new FolderDisk(root).list("ended")).hasSize(2);
    }

    @Test
    void aListingThatStaysOldIsNoAnswer() {
        FreshListing fresh = new FreshListing(root, _ -> List.of("ended"));

        assertThatThrownBy(() -> fresh.of("")).hasMessageContaining("cache of listings");
    }

    @Test
    void aNetworkMountOnABoundFolderIsNotLocal() {
        MountTable table = MountTable.parse("""
                20 1 8:1 / / rw - ext4 /dev/sda1 rw
                21 20 8:1 /witness /witness rw - ext4 /dev/sda1 rw
                22 21 0:50 / /witness rw shared:1 - fuse.sshfs :/exported rw
                """);

        assertThat(FreshListing.isLocal(Path.of("/witness"), table)).isFalse();
        assertThat(FreshListing.isLocal(Path.of("/witness-2"), table)).isTrue();
    }

    @Test
    void onlyKnownFileSystemsMayHoldAWitness() {
        assertThat(WitnessFileSystems.firstUnknown(List.of("autofs", "ext4", "nfs4")))
                .isEmpty();
        for (String type : List.of("fuse.rclone", "fuse.sshfs", "fuse", "cifs", "9p")) {
            assertThat(WitnessFileSystems.firstUnknown(List.of("ext4", "ext4", type)))
                    .contains(type);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aWitnessOnAnotherFileSystemNeitherAnswersNorDecides() {
        FolderDisk witness = FolderDisk.ofWitness(Path.of("/proc/self/witness"));

        assertThatThrownBy(() -> witness.listAfresh("")).hasMessageContaining("on a proc mount");
        assertThatThrownBy(() -> witness.renameIfAbsent("a", "b")).hasMessageContaining("on a proc mount");
    }

    /** It remembers absent names for ever, and a listing until this host makes a file there. */
    private List<String> listThroughMount(String folder) {
        if (absent.contains(folder) || Files.notExists(root.resolve(folder))) {
            absent.add(folder);
            return List.of();
        }
        List<String> stored = new FolderDisk(root).list(folder);
        if (stored.stream().anyMatch(name -> name.startsWith("."))) {
            listings.remove(folder);
        }
        return listings.computeIfAbsent(folder, _ -> stored);
    }
}
