package kestrel.cluster;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.pipeline.Landmark;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/**
 * The archive of a restored venue. It shows the {@link InheritedFiles} as its own until it has copied them, so that a restore need
 * not wait for years of ledger. It never changes an old archive.
 */
public final class RestoredArchiveDisk implements Disk {
    /** Has an empty file for each folder that has been copied. */
    static final String COPIED = "inherited";

    /** Has an empty file for each segment that no old archive had whole when it was copied. */
    private static final String DAMAGED = COPIED + "/damaged";

    private static final long REMEASURE_NANOS = 60_000_000_000L;

    private final Disk own;
    private final Folder top;
    final InheritedFiles inherited;
    private final Set<String> pending = ConcurrentHashMap.newKeySet();
    private final Set<String> deleted = ConcurrentHashMap.newKeySet();

    /** By folder, what the restore found of each log. */
    private final Map<String, PositionRanges> found;
    /** Whether that had every folder at first. Earlier releases' restores noted none. */
    private final boolean namedAll;

    private final Map<String, Long> measuredAtNanos = new ConcurrentHashMap<>();
    private final long recordMicros;

    public RestoredArchiveDisk(Disk own, ClusterFile successor, InheritedFiles inherited) {
        this(own, successor, inherited, Map.of(), false);
    }

    RestoredArchiveDisk(
            Disk own,
            ClusterFile successor,
            InheritedFiles inherited,
            Map<String, PositionRanges> found,
            boolean namedAll) {
        this.namedAll = namedAll;
        this.found = found;
        recordMicros = successor.tuning().recordMicros();
        this.own = own;
        top = new Folder(own, "", successor.id(), HistoryTags.ofFiled(successor.history()));
        this.inherited = inherited;
        pending.addAll(inherited.limits.keySet());
    }

    /** Those that still need an old archive. */
    public List<String> pendingFolders() {
        return inherited.limits.keySet().stream().filter(this::isPending).toList();
    }

    /** Those of them of which the old archives in reach lack some, or all. */
    public List<String> absentFolders() {
        return pendingFolders().stream()
                .filter(folder -> inherited.names(folder).isEmpty() || !isInReach(folder, wantedFrom(folder)))
                .toList();
    }

    /** The files that were inherited with damage, and have not been repaired since. An old archive that was out of reach may have them whole. */
    public List<String> damagedFiles() {
        return damagedFolders().stream()
                .flatMap(folder -> own.list(DAMAGED + "/" + folder).stream()
                        .filter(name -> own.exists(folder + "/" + name)
                                && !inherited.isSound(name, new Folder(this, folder, top.clusterId())))
                        .map(name -> folder + "/" + name))
                .toList();
    }

    private List<String> damagedFolders() {
        return own.list(DAMAGED).stream().filter(ArchivePlace::isLog).toList();
    }

    /** Copies the latest file of each folder, and then others until it has copied so many bytes. */
    public void copyLatest(long bytes) {
        long left = bytes;
        for (String folder : pendingFolders()) {
            Iterator<String> names = inherited.names(folder).descendingIterator();
            for (boolean isLatest = true; names.hasNext() && (isLatest || left > 0); isLatest = false) {
                left -= copy(folder, names.next(), "restore");
            }
            if (!names.hasNext()) {
                pending.remove(folder);
                if (damagedFolders().contains(folder)) {
                    touch(mark(folder), "restore");
                }
            }
        }
    }

    /** The folders that the venue must know of: those that it has yet to copy, and those that were copied with damage. */
    public List<String> unsettledFolders() {
        return Stream.concat(pendingFolders().stream(), damagedFolders().stream())
                .distinct()
                .toList();
    }

    /** The folder of the log that an index or checkpoints belong to. */
    public static String logOf(String folder) {
        return folder.replaceAll("^.*/|-index$", "");
    }

    /** Copies the rest of a folder, and returns false if the old archives in reach lack some of it. Processes that do it at once share the work by chance. */
    public boolean copyRest(String folder, String process) {
        List<String> names = new ArrayList<>(inherited.names(folder).reversed());
        NavigableSet<Long> starts = inherited.log(folder).starts();
        // The file before a hole may be longer in the archive that is away.
        if (!starts.isEmpty() && !isInReach(folder, Math.max(starts.first(), wantedFrom(folder)))) {
            return false;
        }
        if (!names.isEmpty()) {
            Collections.shuffle(names.subList(0, names.size() - 1));
            names.removeAll(Set.copyOf(own.list(folder)));
            names.forEach(name -> copy(folder, name, process));
            own.syncFolder(folder);
        } else if (!isGivenUp(folder) && !(logOf(folder).equals(folder) && found.containsKey(folder))) {
            return false;
        }
        // An archive that alone has part of a log may alone have its index and checkpoints.
        String log = logOf(folder);
        if (isPending(log) && !(log.equals(folder) ? hasAll(log) : isInReach(log, wantedFrom(log)))) {
            return false;
        }
        touch(mark(folder), process);
        return true;
    }

    /** Whether the operator has said that what is out of reach is lost for good. */
    boolean isGivenUp(String folder) {
        return namedAll
                && Stream.of(folder, logOf(folder))
                        .anyMatch(any -> inherited.limits.containsKey(any) && !found.containsKey(any));
    }

    private boolean isInReach(String log, long from) {
        PositionRanges wanted = found.get(log);
        if (wanted == null) {
            return true;
        }
        PositionRanges old = inherited.stretches(log);
        Segments copied = new Segments(top.in(log));
        return wanted.areHeldFrom(from, at -> Math.max(old.endFrom(at), copied.fileEnd(at)));
    }

    /** Whether this archive by itself has all that the restore found, and that has not expired since. */
    private boolean hasAll(String log) {
        PositionRanges wanted = found.get(log);
        own.forgetListing(log);
        return wanted == null || wanted.areHeldFrom(wantedFrom(log), new Segments(top.in(log))::fileEnd);
    }

    /** Only this venue's own expiry counts. What one old archive has dropped, another may still have. */
    private long wantedFrom(String log) {
        if (log.equals(ArchivePlace.LEDGER)) {
            return 0;
        }
        Archive archive = new Archive(top.in(log), "");
        Segments files = archive.segments();
        Cursor first = files.starts().isEmpty()
                ? null
                : files.startCursor(files.starts().first());
        long expiredMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - recordMicros;
        return Math.max(
                archive.droppedBefore().position(),
                first != null && Landmark.microsAt(files, first) < expiredMicros ? first.position() : 0);
    }

    /** Copies a file unless it is here, and returns the bytes written. The caller syncs the folder. */
    private long copy(String folder, String name, String copier) {
        String path = folder + "/" + name;
        String partial = folder + "/" + copier + ".inherited";
        if (own.exists(path)) {
            return 0;
        }
        long size;
        // A file left under this name may also be linked into the archive, so it must not be emptied.
        own.delete(partial);
        try (DiskFile copy = own.create(partial)) {
            if (!inherited.write(name, top.in(folder), copy)) {
                touch(DAMAGED + "/" + path, copier);
            }
            size = copy.size();
        }
        if (!own.renameIfAbsent(partial, path)) {
            own.delete(partial);
        }
        return size;
    }

    private void touch(String path, String process) {
        String partial = folderOf(path) + "/" + process + ".marking";
        own.create(partial).close();
        own.rename(partial, path);
        own.syncFolder(folderOf(path));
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
    public List<String> listAfresh(String folder) {
        return pending.contains(folder) ? Disk.super.listAfresh(folder) : own.listAfresh(folder);
    }

    @Override
    public List<String> listFoldersAfresh(String folder) {
        return pending.contains(folder) ? listAfresh(folder) : own.listFoldersAfresh(folder);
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
    public int readsAtOnce() {
        return own.readsAtOnce();
    }

    @Override
    public void tryAtOnce(List<Runnable> tasks) {
        own.tryAtOnce(tasks);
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

    /** Earlier builds named the mark after the folder's last part. */
    private boolean isPending(String folder) {
        if (pending.contains(folder)
                && (own.exists(mark(folder)) || own.exists(COPIED + "/" + nameOf(folder)) || isFilled(folder))) {
            pending.remove(folder);
            own.forgetListing(folder);
        }
        return pending.contains(folder);
    }

    /** As by the other twin, which leaves no mark. A copy from an old archive ends with the very first file, but a twin's begins with it. */
    private boolean isFilled(String folder) {
        Long measuredAt = measuredAtNanos.get(folder);
        if ((measuredAt != null && System.nanoTime() - measuredAt < REMEASURE_NANOS)
                || !own.exists(top.in(folder).numbered(0, ".segment"))) {
            return false;
        }
        measuredAtNanos.put(folder, System.nanoTime());
        return hasAll(folder);
    }

    private boolean isInherited(String path) {
        return pending.contains(folderOf(path))
                && !deleted.contains(path)
                && !own.exists(path)
                && inherited.holder(folderOf(path), nameOf(path)).isPresent();
    }

    private static String mark(String folder) {
        return COPIED + "/" + folder.replace('/', '-') + ".copied";
    }

    private static String folderOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** It is copied before it is repaired. */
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
                copy(folder, name, UUID.randomUUID().toString());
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
