package kestrel.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.log.Folder;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * The archive of a restored venue. It shows the {@link InheritedFiles} as its own until it has copied them, so that a restore need
 * not wait for years of ledger. It never changes an old archive.
 */
public final class HeirDisk implements Disk {
    /** Has an empty file for each folder that has been copied. */
    private static final String COPIED = "inherited";

    private final Disk own;
    final InheritedFiles inherited;
    private final Set<String> pending = ConcurrentHashMap.newKeySet();
    private final Set<String> deleted = ConcurrentHashMap.newKeySet();

    public HeirDisk(Disk own, InheritedFiles inherited) {
        this.own = own;
        this.inherited = inherited;
        pending.addAll(inherited.limits.keySet());
    }

    /** Those that still need an old archive. */
    public List<String> pendingFolders() {
        return inherited.limits.keySet().stream().filter(this::isPending).toList();
    }

    /** Copies the latest file of each folder, and then others until it has copied so many bytes. */
    public void copyLatest(long bytes) {
        long left = bytes;
        for (String folder : pendingFolders()) {
            Iterator<String> names = inherited.names(folder).descendingIterator();
            for (boolean isLatest = true; names.hasNext() && (isLatest || left > 0); isLatest = false) {
                left -= inherited.copy(folder, names.next(), own, "restore");
            }
            if (!names.hasNext()) {
                pending.remove(folder);
            }
        }
    }

    /** Copies the rest of a folder, and returns false if no old archive shows it. Processes that do it at once share the work by chance. */
    public boolean copyRest(String folder, String process) {
        List<String> names = new ArrayList<>(inherited.names(folder).reversed());
        if (names.isEmpty()) {
            return false;
        }
        Collections.shuffle(names.subList(0, names.size() - 1));
        names.forEach(name -> inherited.copy(folder, name, own, process));
        own.syncFolder(folder);
        String partial = COPIED + "/" + process + ".partial";
        own.create(partial).close();
        own.rename(partial, mark(folder));
        own.syncFolder(COPIED);
        return true;
    }

    @Override
    public DiskFile open(String path) {
        return isInherited(path) ? new Inherited(folderOf(path), nameOf(path)) : own.open(path);
    }

    @Override
    public boolean exists(String path) {
        return own.exists(path)
                || isInherited(path)
                || (pending.contains(path) && !list(path).isEmpty());
    }

    @Override
    public List<String> list(String folder) {
        if (!isPending(folder)) {
            return own.list(folder);
        }
        Set<String> names = new TreeSet<>(inherited.names(folder));
        names.removeIf(name -> deleted.contains(folder + "/" + name));
        names.addAll(own.list(folder));
        return List.copyOf(names);
    }

    @Override
    public void discard(String path) {
        if (pending.contains(folderOf(path))) {
            deleted.add(path);
        }
        own.discard(path);
    }

    @Override
    public void delete(String path) {
        own.delete(path);
    }

    @Override
    public DiskFile create(String path) {
        return own.create(path);
    }

    @Override
    public void forgetListing(String folder) {
        own.forgetListing(folder);
    }

    @Override
    public void rename(String from, String to) {
        own.rename(from, to);
    }

    @Override
    public boolean renameIfAbsent(String from, String to) {
        return own.renameIfAbsent(from, to);
    }

    @Override
    public boolean canChangeFiles() {
        return own.canChangeFiles();
    }

    @Override
    public boolean isMounted() {
        return own.isMounted();
    }

    @Override
    public void syncFolder(String folder) {
        own.syncFolder(folder);
    }

    @Override
    public long freeBytes() {
        return own.freeBytes();
    }

    @Override
    public long capacityBytes() {
        return own.capacityBytes();
    }

    /** A log's very first file is copied last, so it says as much as the mark, which a move to a bucket leaves behind. */
    private boolean isPending(String folder) {
        if (pending.contains(folder)
                && (own.exists(mark(folder)) || own.exists(new Folder(own, folder, 0).numbered(0, ".segment")))) {
            pending.remove(folder);
            own.forgetListing(folder);
        }
        return pending.contains(folder);
    }

    private boolean isInherited(String path) {
        return pending.contains(folderOf(path))
                && !deleted.contains(path)
                && !own.exists(path)
                && inherited.holder(folderOf(path), nameOf(path)).isPresent();
    }

    private static String mark(String folder) {
        return COPIED + "/" + nameOf(folder);
    }

    private static String folderOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** It is copied before it is mended. */
    private final class Inherited implements DiskFile {
        private final String folder;
        private final String name;
        private DiskFile file;
        private long mostBytes;
        private boolean isCopied;

        Inherited(String folder, String name) {
            this.folder = folder;
            this.name = name;
            file = inherited.open(folder, name);
            mostBytes = inherited.mostBytes(folder, name);
        }

        @Override
        public long size() {
            return Math.min(file.size(), mostBytes);
        }

        @Override
        public int read(long position, byte[] into, int offset, int length) {
            return file.read(position, into, offset, Math.clamp(mostBytes - position, 0, length));
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int length) {
            if (!isCopied) {
                inherited.copy(folder, name, own, UUID.randomUUID().toString());
                file.close();
                file = own.open(folder + "/" + name);
                mostBytes = Long.MAX_VALUE;
                isCopied = true;
            }
            file.write(position, bytes, offset, length);
        }

        @Override
        public void sync() {
            if (isCopied) {
                file.sync();
            }
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
