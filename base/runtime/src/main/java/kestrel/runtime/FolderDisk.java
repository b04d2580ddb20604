package kestrel.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** A disk that is a folder of the file system. The folder is created with the first file. */
public final class FolderDisk implements Disk {
    static final String RENAMING_LOCK = "renaming.lock";
    static final long LOCK_PATIENCE_NANOS = 2_000_000_000;

    private final Path root;
    private final Path mountPoint;
    private final PacedDeleter shredder = new PacedDeleter();
    private final Set<OpenOption> openOptions;
    private final boolean syncs;
    private final boolean zeroesUnreadable;
    private final boolean isWitness;
    private volatile @Nullable Boolean directWritesFit;
    private long sparedBytes;

    public FolderDisk(Path root) {
        this(root, Set.of(READ, WRITE), true, false);
    }

    private FolderDisk(Path root, Set<OpenOption> openOptions, boolean syncs, boolean zeroesUnreadable) {
        this(root, root, openOptions, syncs, zeroesUnreadable, false);
    }

    private FolderDisk(
            Path root,
            Path mountPoint,
            Set<OpenOption> openOptions,
            boolean syncs,
            boolean zeroesUnreadable,
            boolean isWitness) {
        this.isWitness = isWitness;
        this.mountPoint = mountPoint;
        this.zeroesUnreadable = zeroesUnreadable;
        this.syncs = syncs;
        this.root = root.toAbsolutePath().normalize();
        this.openOptions = openOptions;
    }

    /**
     * For files that have checksums, and copies to be repaired from. A page that cannot be read twice in a row reads as zeros,
     * and so as damage. Writing over it is what cures a bad sector.
     */
    public static FolderDisk ofCopies(Path root) {
        return ofCopies(root, root);
    }

    /** The same, on storage that belongs at a folder above it. */
    public static FolderDisk ofCopies(Path root, Path mountPoint) {
        return new FolderDisk(root, mountPoint, Set.of(READ, WRITE), true, true, false);
    }

    /**
     * For a folder that decides between hosts. {@link #listAfresh} and {@link #renameIfAbsent} fail unless it is on one of the {@link
     * WitnessFileSystems} at that moment, since each host has its own mount, and a mount can change.
     */
    public static FolderDisk ofWitness(Path root) {
        return new FolderDisk(root, root, Set.of(READ, WRITE), true, false, true);
    }

    /** Its files open without the right to write them. */
    public static FolderDisk readOnly(Path root) {
        return new FolderDisk(root, Set.of(READ), true, false);
    }

    /** As {@link #ofCopies}, for a reader that goes on from another copy, or says where it stopped. */
    public static FolderDisk readOnlyCopies(Path root) {
        return new FolderDisk(root, Set.of(READ), true, true);
    }

    /** Only for files that nobody would miss. Their writes stay in the page cache, and out of the way of real logs. */
    public static FolderDisk unsynced(Path root) {
        return new FolderDisk(root, Set.of(READ, WRITE), false, false);
    }

    /** For background work. A write fails if it would leave the device less than so many bytes, which the services need. */
    public static FolderDisk sparing(Path root, long sparedBytes) {
        FolderDisk disk = new FolderDisk(root);
        disk.sparedBytes = sparedBytes;
        disk.directWritesFit = false;
        return disk;
    }

    /** As {@link Files#createDirectories}, but each new name survives power loss. */
    public static void createFolders(Path folder, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = Objects.requireNonNull(folder.toAbsolutePath().getParent());
            createFolders(parent, attributes);
            Files.createDirectories(folder, attributes);
            sync(parent);
        }
    }

    @Override
    public DiskFile open(String path) {
        Path file = resolve(path);
        try {
            return spare(new ChannelFile(file, FileChannel.open(file, openOptions), syncs, zeroesUnreadable));
        } catch (IOException e) {
            throw failed("open", file, e);
        }
    }

    @Override
    public DiskFile openForAppends(String path) {
        DiskFile buffered = open(path);
        Boolean fits = directWritesFit;
        if (fits == null) {
            fits = syncs && DirectFile.fits(resolve(path));
            directWritesFit = fits;
        }
        return fits ? DirectFile.over(resolve(path), buffered) : buffered;
    }

    @Override
    public DiskFile create(String path) {
        Path file = resolve(path);
        try {
            // No thread may rely on a folder that another has created but not yet synced.
            synchronized (this) {
                createFolders(Objects.requireNonNull(file.getParent()));
            }
            return spare(new ChannelFile(
                    file, FileChannel.open(file, READ, WRITE, CREATE, TRUNCATE_EXISTING), syncs, zeroesUnreadable));
        } catch (IOException e) {
            throw failed("create", file, e);
        }
    }

    /** {@link Files#exists} would also say no when it cannot tell, and callers write over what is not there. */
    @Override
    public boolean exists(String path) {
        Path file = resolve(path);
        try {
            file.getFileSystem().provider().checkAccess(file);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw failed("find", file, e);
        }
    }

    @Override
    public List<String> list(String folder) {
        try (Stream<Path> children = Files.list(resolve(folder))) {
            return children.map(child -> child.getFileName().toString())
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw failed("list", resolve(folder), e);
        }
    }

    @Override
    public List<String> listAfresh(String folder) {
        checkFileSystem();
        try {
            return FreshListing.isLocal(nearestFolder().toPath())
                    ? list(folder)
                    : new FreshListing(root, this::list).of(folder);
        } catch (IOException e) {
            throw failed("make sure of the listing of", resolve(folder), e);
        }
    }

    @Override
    public void rename(String from, String to) {
        try {
            Files.move(resolve(from), resolve(to), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw failed("rename", resolve(from), e);
        }
    }

    @Override
    public boolean renameIfAbsent(String from, String to) {
        checkFileSystem();
        try {
            Files.createLink(resolve(to), resolve(from));
        } catch (FileAlreadyExistsException _) {
            return false;
        } catch (IOException | UnsupportedOperationException e) {
            // A lock may bind only this host.
            if (isWitness) {
                throw failed("link", resolve(to), new IOException(e));
            }
            // Some file systems have no hard links. Any other cause fails the rename too.
            return renameUnderLock(from, to);
        }
        delete(from);
        return true;
    }

    private void checkFileSystem() {
        try {
            if (isWitness) {
                WitnessFileSystems.require(nearestFolder().toPath());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(root + " cannot be a witness: " + e.getMessage(), e);
        }
    }

    /** The lock ends with its process. It is waited for only briefly, since its holder may be paused; the caller then tries again later. */
    private boolean renameUnderLock(String from, String to) {
        Path lock = resolve(to).resolveSibling(RENAMING_LOCK);
        // A process loses its lock on a file when it closes any descriptor of it.
        synchronized (FolderDisk.class) {
            try (FileChannel channel = FileChannel.open(lock, WRITE, CREATE)) {
                long sinceNanos = System.nanoTime();
                while (channel.tryLock() == null) {
                    if (System.nanoTime() - sinceNanos > LOCK_PATIENCE_NANOS) {
                        throw new IOException("another process is storing a file there");
                    }
                    LockSupport.parkNanos(LOCK_PATIENCE_NANOS / 200);
                }
                return Disk.super.renameIfAbsent(from, to);
            } catch (IOException e) {
                throw failed("lock", lock, e);
            }
        }
    }

    @Override
    public void delete(String path) {
        try {
            Files.deleteIfExists(resolve(path));
        } catch (IOException e) {
            throw failed("delete", resolve(path), e);
        }
    }

    @Override
    public void discard(String path) {
        try {
            shredder.delete(resolve(path));
        } catch (IOException e) {
            throw failed("delete", resolve(path), e);
        }
    }

    /** By the table, since a bind mount can have its parent's device. */
    @Override
    public boolean isMounted() {
        try {
            MountTable table = MountTable.read();
            // Storage that hangs or fails cannot be asked for its real path, so its name is tried first.
            Path named = mountPoint.toAbsolutePath().normalize();
            Path parent = named.getParent();
            return (parent != null && table.hasStorageAt(parent.toRealPath().resolve(named.getFileName())))
                    || table.hasStorageAt(named.toRealPath());
        } catch (IOException _) {
            return false;
        }
    }

    /** {@code SERVER:PATH} if the folder is on a network mount, and otherwise an empty text. */
    public String networkAddress() {
        try {
            Path real = root.toRealPath();
            return MountTable.read()
                    .showing(real)
                    .filter(mount -> !FreshListing.LOCAL.contains(mount.type())
                            && !mount.source().startsWith("/dev/"))
                    .map(mount -> mount.addressOf(real))
                    .orElse("");
        } catch (IOException e) {
            throw failed("find the mount of", root, e);
        }
    }

    /** Where this machine has mounted the folder with a {@link #networkAddress}. */
    public static List<Path> pathsTo(String address) {
        try {
            return MountTable.read().pathsTo(address);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the table of mounts", e);
        }
    }

    @Override
    public void syncFolder(String folder) {
        try {
            if (syncs) {
                sync(resolve(folder));
            }
        } catch (IOException e) {
            throw failed("sync", resolve(folder), e);
        }
    }

    @Override
    public long freeBytes() {
        // One system call, where a FileStore would read the mount table.
        return nearestFolder().getUsableSpace();
    }

    @Override
    public long capacityBytes() {
        return nearestFolder().getTotalSpace();
    }

    private DiskFile spare(DiskFile file) {
        return sparedBytes == 0 ? file : new SparingFile(file, this, sparedBytes);
    }

    private File nearestFolder() {
        Path existing = root;
        while (!Files.exists(existing)) {
            existing = Objects.requireNonNull(existing.getParent());
        }
        return existing.toFile();
    }

    static UncheckedIOException failed(String verb, Path path, IOException cause) {
        String message = cause.getMessage();
        String reason = message == null || message.equals(path.toString())
                ? cause.getClass().getSimpleName()
                : message;
        return new UncheckedIOException("cannot " + verb + " " + path + ": " + reason, cause);
    }

    private Path resolve(String path) {
        Path resolved = root.resolve(path).normalize();
        if (!resolved.startsWith(root)) {
            throw new IllegalArgumentException(path + " is outside " + root);
        }
        return resolved;
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            long t = System.nanoTime();
            channel.force(true);
            Probe.record('f', folder, t, 0);
        }
    }
}
