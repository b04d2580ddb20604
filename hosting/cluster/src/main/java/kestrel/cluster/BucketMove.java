package kestrel.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.history.Checkpoints;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.log.Segments;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.runtime.FolderDisk;

/** Copies this host's archive folder to a bucket. The folder keeps all that it has. */
public final class BucketMove {
    private static final String PROBE = "probe";
    private static final int READ_BYTES = 1 << 20;
    private static final int PAGE_BYTES = 4096;

    private final ClusterFolder cluster;
    private final ArchivePlace place;
    private final Path folder;
    private final BucketSpec spec;
    private final Disk local;
    private final BucketDisk bucket;

    public BucketMove(ClusterFolder cluster, BucketSpec spec) {
        this.cluster = cluster;
        this.spec = spec;
        place = new ArchivePlace(cluster);
        folder = cluster.archiveDir();
        local = new FolderDisk(folder);
        bucket = place.disk(spec);
    }

    /** Fails unless the bucket behaves as an archive needs, and is free or this site's. */
    public void check() {
        Optional<BucketSpec> used = place.bucket();
        used.filter(old -> !old.bucket().equals(spec.bucket()) || !old.prefix().equals(spec.prefix()))
                .ifPresent(old -> {
                    throw new CommandException("the archive is already in " + old
                            + "; to move it, copy its objects and edit " + place.file());
                });
        boolean holdsArchive = !(bucket.list(ArchivePlace.LEDGER).isEmpty()
                && bucket.list(ServiceNames.funds(0)).isEmpty());
        // The same bucket, or a copy of it, has at least what its first check stored.
        if (used.isPresent() && !holdsArchive && bucket.list(PROBE).isEmpty()) {
            throw new CommandException(
                    spec + " is empty, so it is not this cluster's archive; copy the objects there first");
        }
        probe(bucket);
        // A restored cluster has its original's id, and would take that one's later segments for damage.
        if (used.isEmpty() && holdsArchive && !new ArchiveOwner(cluster, bucket).isMarked()) {
            throw new CommandException(spec + " already holds an archive; choose another prefix or, if it is this"
                    + " cluster's, copy credentials/archive.toml from the host that has it");
        }
    }

    /** Makes the bucket the archive of processes that start later. */
    public void switchOver() {
        place.use(spec);
    }

    /** Copies all but the backups that the folder has and the bucket lacks, and returns from how many segments. */
    public int upload() {
        // Before the upload, since the twins go on trimming.
        long trimmed =
                cluster.names().stream().mapToLong(cluster::ledgerStart).max().orElse(0);
        new ArchiveOwner(cluster, local).require();
        new ArchiveOwner(cluster, bucket).claim();
        Folder top = new Folder(
                bucket,
                "",
                cluster.file().id(),
                HistoryTags.ofFiled(cluster.file().history()));
        // Listed first, so that none vouches for a file that is inherited during the upload.
        List<String> marks = filesIn(RestoredArchiveDisk.COPIED);
        int copied = 0;
        for (String log : ArchivePlace.logsIn(local)) {
            Segments from = new Segments(new Folder(local, log, top.clusterId()));
            Archive to = new Archive(top.in(log), "upload-" + UUID.randomUUID());
            for (long start : from.starts()) {
                boolean isCopied = log.equals(ArchivePlace.LEDGER)
                        ? upload(from, start, to, false)
                        : unlessExpired(from.path(start), () -> upload(from, start, to, true));
                copied += isCopied ? 1 : 0;
            }
            local.list(log).stream()
                    .filter(name -> name.endsWith(Archive.DROPPED))
                    .forEach(name -> uploadFile(log + "/" + name));
        }
        filesIn(Checkpoints.FOLDER).stream()
                .filter(name -> name.endsWith(".snapshot"))
                .forEach(this::uploadFile);
        // A folder that is not mounted has nothing to upload.
        if (trimmed > 0 && new Segments(top.in(ArchivePlace.LEDGER)).fileEnd(trimmed - 1) < trimmed) {
            throw new CommandException(
                    "neither the bucket nor " + folder + " has the ledger before position " + trimmed
                            + ", so keep every folder; mount this one's storage, or run this on the other twin's host, and run it again");
        }
        marks.forEach(this::uploadFile);
        return copied;
    }

    private List<String> filesIn(String path) {
        return Files.isRegularFile(folder.resolve(path))
                ? List.of(path)
                : local.list(path).stream()
                        .flatMap(name -> filesIn(path + "/" + name).stream())
                        .toList();
    }

    /** Fails if the bucket's ledger has a hole. */
    public void requireWholeLedger() {
        Segments ledger = new Segments(
                new Folder(bucket, ArchivePlace.LEDGER, cluster.file().id()));
        for (long start : ledger.starts().tailSet(0L, false)) {
            if (ledger.fileEnd(start - 1) < start) {
                throw new CommandException("the archive is in " + spec + ", but neither that nor " + folder
                        + " has the ledger just before position " + start
                        + ", so keep every folder; run this on the other twin's host");
            }
        }
    }

    private void uploadFile(String path) {
        var _ = !bucket.exists(path)
                && unlessExpired(path, () -> {
                    try (DiskFile file = local.open(path)) {
                        return bucket.putIfAbsent(path, file);
                    }
                });
    }

    /** A venue that runs goes on dropping its oldest files. */
    private boolean unlessExpired(String path, BooleanSupplier upload) {
        try {
            return upload.getAsBoolean();
        } catch (CommandException | UncheckedIOException e) {
            if (local.exists(path)) {
                throw e;
            }
            return false;
        }
    }

    /** The restores of earlier releases archived a log's files with the zeros that fill their last page. */
    private boolean isPadding(Segments log, long start, long from, long to) {
        if (to - from >= PAGE_BYTES) {
            return false;
        }
        byte[] rest = new byte[(int) (to - from)];
        try (DiskFile file = local.open(log.path(start))) {
            file.read(Segments.HEADER_BYTES + from - start, rest, 0, rest.length);
        }
        return Arrays.equals(rest, new byte[rest.length]);
    }

    /** Entries are compared, and not names, since the funds log's last file grows after it has been copied. */
    private boolean upload(Segments from, long start, Archive to, boolean grows) {
        Block scratch = new Block(READ_BYTES);
        Long next = from.starts().higher(start);
        long due = Math.min(from.fileEnd(start), next == null ? Long.MAX_VALUE : next);
        Cursor first = from.startCursor(start);
        long end = first == null ? start : from.scan(first, due, scratch).position();
        if (first == null || (end < due && !(next == null && (grows || isPadding(from, start, end, due))))) {
            throw new CommandException(folder.resolve(from.path(start)) + " is damaged at position " + end
                    + ", so keep the folder; put a sound copy of that file there, and run this again");
        }
        long had = to.segments().scan(first, end, scratch).position();
        if (had < end && !to.store(from, start, end, scratch)) {
            throw new CommandException("the bucket does not give back " + from.path(start) + ", so keep the folder");
        }
        return had < end;
    }

    /** Twins race to store a segment, and the loser must not replace what the winner has already relied on. */
    static void probe(BucketDisk bucket) {
        bucket.list(PROBE);
        String local = PROBE + "/" + UUID.randomUUID();
        String stored = local + ".txt";
        byte[] text = "Kestrel checked this bucket. This object may be deleted.\n".getBytes(UTF_8);
        try (DiskFile probe = bucket.create(local)) {
            probe.write(0, text, 0, text.length);
            // The first may be repeated after an error, and then meets its own object.
            var _ = bucket.putIfAbsent(stored, probe);
            if (bucket.putIfAbsent(stored, probe)) {
                throw new CommandException(
                        "the server ignores If-None-Match, so two writers could overwrite each other");
            }
        } finally {
            bucket.delete(local);
        }
        byte[] readBack = new byte[text.length];
        try (DiskFile probe = bucket.open(stored)) {
            probe.read(0, readBack, 0, readBack.length);
        }
        if (!Arrays.equals(text, readBack) || !bucket.list(PROBE).contains(stored.substring(PROBE.length() + 1))) {
            throw new CommandException("the server does not give back what was just stored");
        }
    }
}
