package kestrel.cluster;

import java.util.List;
import kestrel.log.EndNotices;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * Wraps an archive's disk so that it fails, as if it were unreachable, while its {@link ArchiveOwner} mark names
 * another site. Reads are checked only when a folder is listed, which is enough since nothing opens a file before
 * listing its folder.
 */
record OwnedDisk(Disk disk, ArchiveOwner owner) implements Disk {
    @Override
    public DiskFile open(String path) {
        return disk.open(path);
    }

    @Override
    public DiskFile openForAppends(String path) {
        return disk.openForAppends(path);
    }

    @Override
    public DiskFile create(String path) {
        owner.claim();
        return disk.create(path);
    }

    @Override
    public boolean exists(String path) {
        return disk.exists(path);
    }

    @Override
    public List<String> list(String folder) {
        // A restored venue's notice ends every site that sees it.
        if (!folder.equals(EndNotices.FOLDER)) {
            owner.require();
        }
        return disk.list(folder);
    }

    @Override
    public List<String> listAfresh(String folder) {
        return disk.listAfresh(folder);
    }

    @Override
    public List<String> listFoldersAfresh(String folder) {
        owner.require();
        return disk.listFoldersAfresh(folder);
    }

    @Override
    public void forgetListing(String folder) {
        disk.forgetListing(folder);
    }

    @Override
    public void rename(String from, String to) {
        owner.claim();
        disk.rename(from, to);
    }

    @Override
    public boolean renameIfAbsent(String from, String to) {
        owner.claim();
        return disk.renameIfAbsent(from, to);
    }

    @Override
    public void delete(String path) {
        owner.require();
        disk.delete(path);
    }

    @Override
    public void discard(String path) {
        owner.require();
        disk.discard(path);
    }

    @Override
    public boolean canChangeFiles() {
        return disk.canChangeFiles();
    }

    @Override
    public int readsAtOnce() {
        return disk.readsAtOnce();
    }

    @Override
    public void tryAtOnce(List<Runnable> tasks) {
        disk.tryAtOnce(tasks);
    }

    @Override
    public boolean isMounted() {
        return disk.isMounted();
    }

    @Override
    public void syncFolder(String folder) {
        disk.syncFolder(folder);
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public long capacityBytes() {
        return disk.capacityBytes();
    }
}
