package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import kestrel.bucket.BucketSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.runtime.FolderDisk;

/**
 * Identifies the physical storage of an archive, so that it can be told from a copy. A copy of its files has another
 * birth time, and an image of its disk another address, machine or device. A {@link WatchMark} names one.
 *
 * @param birth when the file system last changed the inode of the {@link ArchiveOwner}'s mark
 * @param address a bucket's, or {@code HOST:PATH} for a network mount. Empty for a machine's own disk
 * @param region a bucket's, and otherwise empty
 */
record ArchiveSpot(
        String birth,
        String address,
        String region,
        String machine,
        long device,
        long inode,
        String path,
        String realPath) {
    /** Machines that were made from one image may share the first. */
    static final String THIS_MACHINE = Key.hash(textOf("/etc/machine-id") + textOf("/proc/sys/kernel/hostname"));

    static ArchiveSpot of(BucketSpec bucket) {
        return new ArchiveSpot("", bucket.toString(), bucket.region(), "", 0, 0, "", "");
    }

    /** Blocks, and throws {@link UncheckedIOException} while the folder cannot be reached. */
    static ArchiveSpot of(Path folder) {
        FolderDisk disk = FolderDisk.readOnly(folder);
        try {
            List<Long> birth = new ArrayList<>();
            for (String mark : ArchiveOwner.marksIn(disk)) {
                FileTime changed =
                        (FileTime) Files.getAttribute(folder.resolve(ArchiveOwner.FOLDER, mark), "unix:ctime");
                // Some mounts show no finer time.
                birth.add(changed.to(TimeUnit.SECONDS));
            }
            return new ArchiveSpot(
                    birth.toString(),
                    disk.networkAddress(),
                    "",
                    THIS_MACHINE,
                    (Long) Files.getAttribute(folder, "unix:dev"),
                    (Long) Files.getAttribute(folder, "unix:ino"),
                    folder.toAbsolutePath().normalize().toString(),
                    folder.toRealPath().toString());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + folder, e);
        }
    }

    static ArchiveSpot read(Decoder in) {
        return new ArchiveSpot(in.text(), in.text(), in.text(), in.text(), in.i64(), in.i64(), in.text(), in.text());
    }

    Encoder write(Encoder out) {
        return out.text(birth)
                .text(address)
                .text(region)
                .text(machine)
                .i64(device)
                .i64(inode)
                .text(path)
                .text(realPath);
    }

    boolean isLocal() {
        return address.isEmpty();
    }

    /**
     * Whether a member that used {@code former} has left nothing behind that passes for it: this is that storage, perhaps renamed, or
     * has taken its very place.
     */
    boolean continues(ArchiveSpot former) {
        return address.equals(former.address)
                && (!isLocal()
                        || birth.equals(former.birth)
                        || (machine.equals(former.machine)
                                && device == former.device
                                && (inode == former.inode || realPath.equals(former.realPath))));
    }

    /** Whether this mounts a folder of that host's own disk. */
    boolean mounts(String host, ArchiveSpot local) {
        return address.equals(host + ":" + local.realPath) || address.equals(host + ":" + local.path);
    }

    /** For a network mount: whether this machine is its server, and that the folder behind it. */
    boolean isServedFrom(ArchiveSpot here) {
        String server = address.substring(0, Math.max(0, address.indexOf(":/")));
        return here.isLocal() && mounts(server, here) && ThisMachine.has(server);
    }

    /** Where this machine finds that storage now, wherever it is mounted. It blocks. */
    Optional<Path> find() {
        List<Path> candidates = new ArrayList<>(isLocal() ? List.of(Path.of(realPath)) : FolderDisk.pathsTo(address));
        if (!isLocal() && !realPath.isEmpty()) {
            candidates.add(Path.of(address.substring(address.indexOf(":/") + 1)));
        }
        return candidates.stream()
                .filter(Files::isDirectory)
                .filter(folder -> {
                    ArchiveSpot found = of(folder);
                    return found.birth.equals(birth) && (found.address.equals(address) || isServedFrom(found));
                })
                .findFirst();
    }

    String describe() {
        return isLocal() ? realPath + (machine.equals(THIS_MACHINE) ? "" : " of another machine") : address;
    }

    private static String textOf(String file) {
        try {
            return Files.readString(Path.of(file));
        } catch (IOException _) {
            return "";
        }
    }
}
