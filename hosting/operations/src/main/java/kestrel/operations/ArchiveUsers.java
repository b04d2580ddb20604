package kestrel.operations;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.audit.RemoteCluster;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Folder;
import kestrel.pipeline.ArchiveSign;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;

/**
 * Finds out which processes use the archive that a command sees on its own host, since that folder may be only a copy.
 * Each process is asked to write an {@link ArchiveSign}, and this looks for it.
 */
final class ArchiveUsers {
    private final ClusterFolder here;
    private final boolean hasBucket;
    private final Map<String, ArchiveSign> signs = new TreeMap<>();

    ArchiveUsers(RemoteCluster remote, ClusterFolder here, Collection<String> processes) {
        this.here = here;
        hasBucket = new ArchivePlace(here).bucket().isPresent();
        processes.forEach(process -> remote.call(process, MessageType.SIGN_ARCHIVE, new Encoder(), ArchiveSign::read)
                .ifPresent(sign -> signs.put(process, sign)));
    }

    boolean usesThisHosts(String process) {
        ArchiveSign sign = signs.get(process);
        Folder archive = new Folder(
                FolderDisk.readOnly(here.archiveDir()), "", here.file().id());
        return sign != null && (hasBucket ? sign.usesBucket() : sign.isIn(archive, process));
    }

    /** Those that use a folder, although this host or another has a bucket. */
    List<String> leftBehind() {
        boolean hasMoved = hasBucket || signs.values().stream().anyMatch(ArchiveSign::usesBucket);
        return signs.entrySet().stream()
                .filter(user -> hasMoved && !user.getValue().usesBucket())
                .map(Map.Entry::getKey)
                .toList();
    }
}
