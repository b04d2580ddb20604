package kestrel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/**
 * Lists a folder of a network mount past its caches. Making a file there ends a cached listing, and a listing that shows the file is no
 * older than it.
 *
 * @param lister lists a folder within the root, perhaps from a cache
 */
record FreshListing(Path root, Function<String, List<String>> lister) {
    private static final String PROBE = ".look-";
    /** A listing that another process of this host began earlier can fill the cache again. */
    private static final int TRIES = 3;

    static final Set<String> LOCAL = Set.of("ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

    /** Whether every change goes through this machine's kernel, so that any listing is fresh. */
    static boolean isLocal(Path folder) {
        try {
            return LOCAL.contains(Files.getFileStore(folder).type()) && isLocal(folder.toRealPath(), MountTable.read());
        } catch (IOException _) {
            return false;
        }
    }

    /** A file store names the first mount at its point, which a network mount may cover. */
    static boolean isLocal(Path real, MountTable table) {
        return LOCAL.containsAll(table.typesAlong(real));
    }

    List<String> of(String folder) throws IOException {
        if (!exists(folder)) {
            return List.of();
        }
        for (int tries = 0; tries < TRIES; tries++) {
            String probe = PROBE + UUID.randomUUID();
            Path file = Files.createFile(root.resolve(folder).resolve(probe));
            try {
                List<String> names = lister.apply(folder);
                if (names.contains(probe)) {
                    return names.stream()
                            .filter(name -> !name.startsWith(PROBE))
                            .toList();
                }
            } finally {
                Files.deleteIfExists(file);
            }
        }
        throw new IOException("its mount does not list a file that was just made; turn off its cache of listings");
    }

    /** It goes by the parent's listing, since a mount remembers that a name which was looked up is absent. */
    private boolean exists(String folder) throws IOException {
        int slash = folder.lastIndexOf('/');
        String parent = folder.substring(0, Math.max(0, slash));
        String name = folder.substring(slash + 1);
        return folder.isEmpty()
                || lister.apply(parent).contains(name)
                || of(parent).contains(name);
    }
}
