package kestrel.operations;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;

/** Keeps a backup from filling its device. It fails instead, and deletes what it has written. */
final class BackupRoom {
    /**
     * A process counts its device as full below one reserve, and archiving pauses below four. A backup stops between the two, since it
     * may be what lets the archive shrink.
     */
    private static final int RESERVES_BESIDE_DATA = 2;

    private BackupRoom() {}

    /** The disk through which a backup is written to a folder that exists. */
    static Disk diskFor(Path backup, ClusterFolder cluster, boolean isInArchive) {
        long reserve = cluster.spec().tuning().get(Setting.DISK_RESERVE_BYTES);
        long spared = isBesideData(backup, cluster) ? RESERVES_BESIDE_DATA * reserve : isInArchive ? reserve / 2 : 0;
        return FolderDisk.sparing(backup, spared);
    }

    private static boolean isBesideData(Path backup, ClusterFolder cluster) {
        try {
            FileStore device = Files.getFileStore(backup);
            for (String process : cluster.names()) {
                Path data = cluster.dataDir(process);
                if (Files.isDirectory(data) && device.equals(Files.getFileStore(data))) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw CommandException.cannot("find the device of", backup, e);
        }
    }
}
