package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FolderDiskTest {
    /** Every read of a folder fails, as that of a bad sector does. */
    @Test
    void whatCannotBeReadIsZerosOnlyWhereItCanBeRepaired(@TempDir Path unreadable) throws IOException {
        byte[] bytes = new byte[5000];
        Arrays.fill(bytes, (byte) 1);
        try (FileChannel channel = FileChannel.open(unreadable)) {
            assertThatThrownBy(() -> new ChannelFile(unreadable, channel, true, false).read(10, bytes, 0, 5000))
                    .isInstanceOf(UncheckedIOException.class);
            assertThat(new ChannelFile(unreadable, channel, true, true).read(10, bytes, 0, 5000))
                    .isEqualTo(5000);
        }
        assertThat(bytes).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aWriteToAPartOfAnUnreadablePageCuresIt(int page, @TempDir Path folder) throws IOException {
        byte[] expected = new byte[10_000];
        Arrays.fill(expected, (byte) 1);
        Path path = Files.write(folder.resolve("segment"), expected);
        int start = page * BadPageChannel.PAGE_BYTES;
        try (DiskFile file = new ChannelFile(path, new BadPageChannel(path, page), true, true)) {
            file.write(start + 10, new byte[] {7, 7}, 0, 2);
        }

        Arrays.fill(expected, start, Math.min(expected.length, start + BadPageChannel.PAGE_BYTES), (byte) 0);
        Arrays.fill(expected, start + 10, start + 12, (byte) 7);
        assertThat(path).hasBinaryContent(expected);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void itIsMountedOnlyIfStorageIsAtItsMountPoint(@TempDir Path folder) throws IOException {
        Path link = Files.createSymbolicLink(folder.resolve("link"), Path.of("/proc"));

        assertThat(FolderDisk.ofCopies(link.resolve("inside"), link).isMounted())
                .isTrue();
        assertThat(FolderDisk.ofCopies(link.resolve("self")).isMounted()).isFalse();
        assertThat(FolderDisk.ofCopies(folder.resolve("missing")).isMounted()).isFalse();
    }

    @Test
    void aLargeWriteIsReadBackUpToTheEndOfTheFile(@TempDir Path folder) {
        byte[] bytes = new byte[1_300_000];
        new Random(1).nextBytes(bytes);
        try (DiskFile file = new FolderDisk(folder).create("log/deep/a")) {
            file.write(10, bytes, 0, bytes.length);
            file.sync();
            byte[] read = new byte[2_000_000];
            assertThat(file.size()).isEqualTo(bytes.length + 10L);
            assertThat(file.read(10, read, 0, read.length)).isEqualTo(bytes.length);
            assertThat(Arrays.copyOf(read, bytes.length)).isEqualTo(bytes);
        }
    }

    @Test
    void aRenameCanLeaveAnExistingFileAlone(@TempDir Path folder) throws IOException {
        Disk disk = new FolderDisk(folder);
        Files.writeString(folder.resolve("a"), "first");
        Files.writeString(folder.resolve("b"), "second");

        assertThat(disk.renameIfAbsent("a", "c")).isTrue();
        assertThat(disk.renameIfAbsent("b", "c")).isFalse();
        assertThat(disk.list("")).containsExactly("b", "c");
        assertThat(folder.resolve("c")).hasContent("first");
    }

    /** No file system links a folder, so folders stand in for files that cannot be linked. */
    @Test
    void withoutHardLinksNoRenameComesBetweenAnothersLookAndItsRename(@TempDir Path folder) throws Exception {
        Disk disk = new FolderDisk(folder);
        Files.createDirectory(folder.resolve("a"));
        Files.createDirectory(folder.resolve("b"));
        Path program = Files.writeString(folder.resolve("Holder.java"), """
                void main(String[] file) throws Exception {
                    var lock = new RandomAccessFile(file[0], "rw").getChannel().lock();
                    System.out.println();
                    System.in.read();
                    lock.release();
                }
                """);
        String java = ProcessHandle.current().info().command().orElseThrow();
        Process holder = new ProcessBuilder(
                        java,
                        program.toString(),
                        folder.resolve(FolderDisk.RENAMING_LOCK).toString())
                .start();
        try {
            assertThat(holder.getInputStream().read()).isPositive();
            long sinceNanos = System.nanoTime();
            assertThatThrownBy(() -> disk.renameIfAbsent("a", "c")).isInstanceOf(UncheckedIOException.class);
            assertThat(System.nanoTime() - sinceNanos).isGreaterThan(FolderDisk.LOCK_PATIENCE_NANOS);
            assertThat(disk.exists("c")).isFalse();
        } finally {
            holder.destroyForcibly().waitFor();
        }

        assertThat(disk.renameIfAbsent("a", "c")).isTrue();
        assertThat(disk.renameIfAbsent("b", "c")).isFalse();
    }

    @Test
    void aFileThatCannotBeLookedUpDoesNotPassAsMissing(@TempDir Path folder) throws IOException {
        Disk disk = new FolderDisk(folder);
        // A loop of links fails a lookup for every user, as a faulty device would.
        Files.createSymbolicLink(folder.resolve("log"), folder.resolve("log"));

        assertThat(disk.exists("other/a")).isFalse();
        assertThatThrownBy(() -> disk.exists("log/a")).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aFailedSyncDropsTheFilesCachedPages(@TempDir Path folder) throws IOException {
        assumeThat(Files.getFileStore(folder).type())
                .as("a file system with a device")
                .isIn("ext4", "xfs", "btrfs");
        DiskFile file = new FolderDisk(folder).create("a");
        file.write(0, new byte[65_536], 0, 65_536);
        file.sync();
        assertThat(isCached(folder.resolve("a"))).isTrue();

        // Closing it is the one way to make a sync fail without a faulty device.
        file.close();
        assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
        assertThat(isCached(folder.resolve("a"))).isFalse();
    }

    private static boolean isCached(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel channel = FileChannel.open(file)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                    .isLoaded();
        }
    }

    @Test
    void filesAreListedRenamedAndDeleted(@TempDir Path folder) {
        Disk disk = new FolderDisk(folder.resolve("missing"));
        assertThat(disk.list("")).isEmpty();
        assertThat(disk.freeBytes()).isPositive();
        disk.create("log/b").close();
        disk.create("log/c").close();
        disk.rename("log/c", "log/a");
        disk.syncFolder("log");
        assertThat(disk.list("log")).containsExactly("a", "b");
        disk.delete("log/a");
        disk.delete("log/a");
        assertThat(disk.exists("log/a")).isFalse();
        assertThatThrownBy(() -> disk.open("log/a"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("log/a");
        assertThatThrownBy(() -> disk.create("../outside")).isInstanceOf(IllegalArgumentException.class);
    }
}
