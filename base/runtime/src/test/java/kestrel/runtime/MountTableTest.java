package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
    private static final MountTable TABLE = MountTable.parse("""
            20 1 8:1 / / rw - ext4 /dev/sda1 rw
            21 20 8:2 / /disk rw - ext4 /dev/sda2 rw
            22 20 8:1 /srv/other /srv/bound\\040here rw - ext4 /dev/sda1 rw
            23 20 8:1 /srv/writable /srv/writable rw - ext4 /dev/sda1 rw
            24 21 8:2 /inner /disk/inner rw - ext4 /dev/sda2 rw
            25 21 8:2 / /disk rw - ext4 /dev/sda2 rw
            26 20 8:1 /srv/late /srv/late rw - ext4 /dev/sda1 rw
            27 26 0:50 / /srv/late rw - nfs4 server:/ rw
            28 20 0:51 /venue /mnt rw - fuse.sshfs kestrel@server:/exports/ rw
            """);

    @ParameterizedTest
    @CsvSource({
        "/disk, true",
        "/srv/bound here, true",
        "/srv/late, true",
        "/srv/writable, false",
        "/disk/inner, false",
        "/srv, false"
    })
    void aFolderThatIsBoundOntoItselfIsNoStorage(String point, boolean isStorage) {
        assertThat(TABLE.hasStorageAt(Path.of(point))).isEqualTo(isStorage);
    }

    @ParameterizedTest
    @CsvSource({"/srv/late/exports/venue/archive", "/mnt/archive"})
    void aServersFolderHasOneAddressHoweverItIsMounted(Path path) {
        assertThat(TABLE.showing(path).orElseThrow().addressOf(path)).isEqualTo("server:/exports/venue/archive");
        assertThat(TABLE.pathsTo("server:/exports/venue/archive"))
                .contains(path)
                .hasSize(2);
    }
}
