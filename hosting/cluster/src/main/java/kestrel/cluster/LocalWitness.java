package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.platform.Disk;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.replication.payout.PayoutFiles;
import kestrel.runtime.FolderDisk;

/**
 * The default witness (the storage of the payout log) of a cluster on one host: a folder that {@code init} makes beside
 * the cluster's. Its name binds it to that machine and inode, and a file in it to a time of birth, since a file system uses an
 * inode's number again. So a copy, from which a second venue could pay, counts as lost.
 */
public final class LocalWitness {
    private static final Pattern NAME = Pattern.compile("(/.*) \\(only at machine \\p{XDigit}+, inode \\d+\\)");
    /** Tells a command that cannot ask funds. */
    private static final String NOTE = "local-witness";

    /** Begins the name of an empty file, which goes on with that file's time of birth. A copy of it has another. */
    private static final String BORN = "born-";

    private static final String ADVICE =
            "the venue's witness is on this machine alone, so no other could use it. First move it to"
                    + " storage that all funds hosts reach, with kestrel venue witness W";

    private LocalWitness() {}

    public static boolean isLocal(String name) {
        return NAME.matcher(name).matches();
    }

    public static void requireShared(PayoutWitness witness) {
        if (isLocal(witness.place())) {
            throw new CommandException(ADVICE);
        }
    }

    /** For a folder whose venue has been given another witness. */
    public static void forget(ClusterFolder folder) {
        try {
            Files.deleteIfExists(noteIn(folder));
        } catch (IOException e) {
            throw CommandException.cannot("delete", noteIn(folder), e);
        }
    }

    static void requireMoved(ClusterFolder folder) {
        if (Files.exists(noteIn(folder))) {
            throw new CommandException(ADVICE);
        }
    }

    public static boolean canServe(ClusterFolder folder) {
        return folder.hosts().size() == 1 && ThisMachine.hosts(folder.members().getFirst());
    }

    /** Makes its folder, and returns its name. */
    public static String create(ClusterFolder folder) {
        Path path = Path.of(folder.path() + "-witness");
        VolatileStorage.requireLastingWitness(folder, path);
        try {
            FolderDisk.createFolders(path);
            // A folder that an earlier cluster has left, or a copy of one, begins afresh for this one.
            for (String mark : marksIn(path)) {
                Files.delete(path.resolve(mark));
            }
            markBirth(path);
            return nameOf(path);
        } catch (IOException e) {
            throw new CommandException(
                    "cannot make the venue's witness in " + path + " (" + e + "); name a place with --witness", e);
        }
    }

    /** For a folder whose venue is given this witness. */
    public static void note(ClusterFolder folder, String name) {
        try {
            DurableFiles.replace(noteIn(folder), name + "\n", DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", noteIn(folder), e);
        }
    }

    /** Throws {@code UncheckedIOException} unless it is still the very folder that was made. */
    static Disk open(String name) {
        Matcher parts = NAME.matcher(name);
        Path path = Path.of(parts.matches() ? parts.group(1) : name);
        try {
            if (!nameOf(path).equals(name) || !isAsBorn(path)) {
                throw new UncheckedIOException(
                        path + " is a copy of the witness that init made, or is on another machine",
                        new IOException(name));
            }
            // Release 0.7.0 made none.
            if (marksIn(path).isEmpty()) {
                markBirth(path);
            }
            return new FolderDisk(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path, e);
        }
    }

    /** For a folder that an operator names by its path, which is how a witness that has only been renamed is taken up. */
    static void requireNoCopy(Path path, ClusterFolder folder) {
        try {
            if (Files.isDirectory(path.resolve(PayoutFiles.rootOf(folder.file().id()))) && !isAsBorn(path)) {
                throw new CommandException(path + " is a copy of the witness that init made, and may lack payouts."
                        + " If the original is lost, name an empty place, with --force");
            }
        } catch (IOException e) {
            throw CommandException.cannot("read", path, e);
        }
    }

    private static boolean isAsBorn(Path path) throws IOException {
        for (String mark : marksIn(path)) {
            if (!mark.equals(markFor(path.resolve(mark)))) {
                return false;
            }
        }
        return true;
    }

    private static void markBirth(Path path) throws IOException {
        Path draft = Files.createFile(path.resolve(UUID.randomUUID() + ".partial"));
        Files.move(draft, path.resolve(markFor(draft)), StandardCopyOption.ATOMIC_MOVE);
        new FolderDisk(path).syncFolder("");
    }

    private static List<String> marksIn(Path path) {
        return new FolderDisk(path)
                .list("").stream().filter(name -> name.startsWith(BORN)).toList();
    }

    /** A file system that keeps no such time gives that of the last write, which does not change either. */
    private static String markFor(Path file) throws IOException {
        return BORN
                + Files.readAttributes(file, BasicFileAttributes.class)
                        .creationTime()
                        .to(TimeUnit.NANOSECONDS);
    }

    private static String nameOf(Path path) throws IOException {
        return path + " (only at machine " + ArchiveSpot.THIS_MACHINE.substring(0, 12) + ", inode "
                + Long.toUnsignedString((Long) Files.getAttribute(path, "unix:ino")) + ")";
    }

    private static Path noteIn(ClusterFolder folder) {
        return folder.path().resolve(ClusterFolder.CREDENTIALS).resolve(NOTE);
    }
}
