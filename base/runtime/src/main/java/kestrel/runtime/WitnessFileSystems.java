package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The file systems that may hold a witness. On these, one kernel or server decides which of two writers makes a hard link, and a
 * listing is read again once a file has been made in its folder. No probe from one host can show that of any other: a mount may add
 * its own new files to a cached listing, and so hide another host's.
 */
final class WitnessFileSystems {
    private static final Set<String> SHARED = Set.of("nfs", "nfs4", "ceph", "lustre", "gpfs", "gfs2", "ocfs2");
    private static final Set<String> LOCAL_ON_MACOS = Set.of("apfs", "hfs");

    /** Other storage is mounted on or inside these. */
    private static final Set<String> MOUNT_POINTS = Set.of("autofs", "devtmpfs");

    private WitnessFileSystems() {}

    /** Throws, with the reason, unless a folder that exists is on one of them. */
    static void require(Path folder) throws IOException {
        List<String> types = new ArrayList<>(List.of(Files.getFileStore(folder).type()));
        // A file store names the first mount at its point, which another may cover.
        if (!LOCAL_ON_MACOS.containsAll(types)) {
            types.addAll(MountTable.read().typesAlong(folder.toRealPath()));
        }
        Optional<String> unknown = firstUnknown(types);
        if (unknown.isPresent()) {
            throw new IOException("it is on a " + unknown.get()
                    + " mount, which may cache listings or let two writers make the same file."
                    + " A witness needs a local disk, NFS, CephFS, Lustre, GPFS, GFS2, OCFS2 or a bucket");
        }
    }

    static Optional<String> firstUnknown(List<String> types) {
        return types.stream()
                .filter(type -> !FreshListing.LOCAL.contains(type)
                        && !LOCAL_ON_MACOS.contains(type)
                        && !SHARED.contains(type)
                        && !MOUNT_POINTS.contains(type))
                .findFirst();
    }
}
