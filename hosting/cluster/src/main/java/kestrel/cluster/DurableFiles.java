package kestrel.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.runtime.FolderDisk;

/** The file operations of commands, done so that they survive a loss of power. */
public final class DurableFiles {
    public static final String PRIVATE_FOLDER = "rwx------";
    static final String PRIVATE = "rw-------";
    static final String READABLE = "rw-r--r--";

    private DurableFiles() {}

    static FileAttribute<?> permitting(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }

    /** The caller syncs the folder. */
    static void write(Path file, String text, String permissions) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, Set.of(CREATE, TRUNCATE_EXISTING, WRITE), permitting(permissions))) {
            ByteBuffer bytes = StandardCharsets.UTF_8.encode(text);
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            channel.force(true);
        }
    }

    /** Readers see the old text or the new, never a part. */
    static void replace(Path file, String text, String permissions) throws IOException {
        Path draft = Path.of(file + ".new");
        write(draft, text, permissions);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        new FolderDisk(Objects.requireNonNull(file.toAbsolutePath().getParent())).syncFolder("");
    }

    /** Fails if the folder exists and holds anything that a new file system would not. */
    public static void createEmpty(Path path, String permissions) {
        try {
            FolderDisk.createFolders(path);
            try (Stream<Path> contents = Files.list(path)) {
                if (contents.anyMatch(each -> !isLostAndFound(each))) {
                    throw new CommandException(path + " is not empty; use a new folder");
                }
            }
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
        } catch (IOException e) {
            throw CommandException.cannot("create", path, e);
        }
    }

    /** Makes the folders above {@code to}, and syncs the file. */
    public static void copy(Path from, Path to) {
        try {
            FolderDisk.createFolders(to.resolve("..").normalize());
            Files.copy(from, to, StandardCopyOption.COPY_ATTRIBUTES);
            try (FileChannel file = FileChannel.open(to)) {
                file.force(true);
            }
        } catch (IOException e) {
            throw CommandException.cannot("copy", from + " to " + to, e);
        }
    }

    /** Copies a file's first bytes to a new one, and syncs that. */
    public static void copyStart(Path from, long bytes, Path to) {
        try (FileChannel in = FileChannel.open(from);
                FileChannel out = FileChannel.open(to, CREATE_NEW, WRITE)) {
            while (out.position() < bytes) {
                if (in.transferTo(out.position(), bytes - out.position(), out) == 0) {
                    throw new IOException("it is too short");
                }
            }
            out.force(true);
        } catch (IOException e) {
            throw CommandException.cannot("copy", from + " to " + to, e);
        }
    }

    /** Makes the names of all that is under a folder durable. */
    public static void syncTree(Path path) {
        new FolderDisk(path).syncFolder("");
        for (String name : new FolderDisk(path).list("")) {
            Path child = path.resolve(name);
            if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS) && Files.isReadable(child)) {
                syncTree(child);
            }
        }
    }

    /** Undoes whatever has been written into a folder since {@link #createEmpty}. It may be a mount point, so it stays. */
    public static void empty(Path path) {
        new FolderDisk(path)
                .list("").stream()
                        .map(path::resolve)
                        .filter(child -> !isLostAndFound(child))
                        .forEach(ClusterFolder::deleteTree);
    }

    /** As {@link #empty}, and the folder goes too unless it is a file system's top. */
    public static void discard(Path path) {
        empty(path);
        var _ = path.toFile().delete();
    }

    private static boolean isLostAndFound(Path path) {
        return path.endsWith("lost+found");
    }
}
