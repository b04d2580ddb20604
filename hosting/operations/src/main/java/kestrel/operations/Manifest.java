package kestrel.operations;

import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.cluster.CommandException;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.Inventory;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.protocol.UnknownFormatException;
import kestrel.protocol.operate.NoteBackup;

/**
 * What a backup holds. It is written last, so a backup without one is unfinished.
 *
 * @param stamp no funds entry in the backup is later
 * @param wholeStamp every funds entry up to this is in the backup. Only a forced recovery or an absent partition makes it the earlier of the two
 * @param parts the funds partitions in order, any order log, then the services of the placement
 * @param isInArchive whether it leaves the ledger before its own part to the archive, and has no keys
 * @param earlierLedger its files from before the ledger's last gap
 * @param inventories by service, what its copies answered for in their archives
 */
public record Manifest(
        long stamp,
        long wholeStamp,
        List<Part> parts,
        boolean isInArchive,
        List<LedgerFile> earlierLedger,
        Map<String, Inventory> inventories) {
    static final String FILE = "manifest";
    private static final int VERSION = 4;

    /** Of a backup that has all of its funds logs, which earlier releases can restore too. */
    private static final int WHOLE_LOGS_VERSION = 3;

    /**
     * One service: a stretch of its log and, unless it starts from nothing, a snapshot.
     *
     * @param filesStart where the backup's own files of it begin. A funds log may leave what comes before to the archive
     */
    record Part(String service, boolean hasSnapshot, Cursor start, Cursor filesStart, Cursor end) {
        Part(String service, boolean hasSnapshot, Cursor start, Cursor end) {
            this(service, hasSnapshot, start, start, end);
        }

        /** Whether only the archive has the entries that follow a cursor in the stretch. */
        boolean leavesToArchive(Cursor cursor) {
            return cursor.position() < filesStart.position();
        }

        /** From where a restore reads the archive. */
        Cursor archivedFrom() {
            return leavesToArchive(start) ? start : end;
        }
    }

    record LedgerFile(long start, long end) {}

    Manifest(long stamp, long wholeStamp, List<Part> parts, boolean isInArchive) {
        this(stamp, wholeStamp, parts, isInArchive, List.of(), Map.of());
    }

    /** All that was acknowledged up to this is in the backup. */
    public Instant time() {
        return timeOf(wholeStamp);
    }

    /** Whether every partition is whole up to the same stamp. */
    boolean isEven() {
        return wholeStamp == stamp;
    }

    /** Where each partition's log ends. */
    List<Cursor> fundsEnds() {
        return partitionParts().stream().map(Part::end).toList();
    }

    List<Part> partitionParts() {
        return fundsParts().stream()
                .filter(part -> !part.service().equals(ServiceNames.ORDER))
                .toList();
    }

    Optional<Part> orderPart() {
        return parts.stream()
                .filter(part -> part.service().equals(ServiceNames.ORDER))
                .findFirst();
    }

    /** As {@link NoteBackup} has them. */
    List<Long> endPositions() {
        return Stream.concat(
                        fundsEnds().stream().map(Cursor::position),
                        orderPart().stream()
                                .flatMap(part -> Stream.of(0L, part.end().position())))
                .toList();
    }

    /** Of a backup that stands alone. */
    List<Hole> ledgerGaps() {
        List<Hole> gaps = new ArrayList<>();
        long reached = 0;
        for (LedgerFile file : earlierLedger) {
            gaps.add(new Hole(reached, file.start()));
            reached = file.end();
        }
        gaps.add(new Hole(reached, parts.getLast().start().position()));
        return gaps.stream().filter(gap -> gap.start() < gap.end()).toList();
    }

    NoteBackup note() {
        return new NoteBackup(endPositions());
    }

    List<Part> fundsParts() {
        return parts.stream()
                .filter(part -> ServiceNames.isFunds(part.service()))
                .toList();
    }

    static Instant timeOf(long stamp) {
        return Instant.EPOCH.plus(Stamp.micros(stamp), ChronoUnit.MICROS);
    }

    /** Where a backup, or a data folder, has a service's first snapshot. */
    static String snapshotPath(Folder root, String service) {
        return in(root, Store.snapshotPath(service)).numbered(1, ".snapshot");
    }

    static Folder in(Folder root, String path) {
        return new Folder(root.disk(), path, root.clusterId());
    }

    static Manifest read(Path backup, Folder root) {
        return find(root)
                .orElseThrow(() ->
                        new CommandException(backup + " is not a finished backup: its manifest is missing or damaged"));
    }

    /** Empty if it is missing or damaged. */
    static Optional<Manifest> find(Folder root) {
        return Optional.ofNullable(RecordFile.read(root, FILE)).map(Manifest::read);
    }

    private static Manifest read(Decoder in) {
        long version = in.varint();
        if (version < 1 || version > VERSION) {
            throw new UnknownFormatException("the backup", version, VERSION);
        }
        long stamp = in.i64();
        return new Manifest(
                stamp,
                version == 1 ? stamp : in.i64(),
                in.list(part -> readPart(part, version)),
                version >= 3 && in.flag(),
                // Earlier releases neither write nor read the rest.
                in.hasRemaining() ? in.list(file -> new LedgerFile(file.varint(), file.varint())) : List.of(),
                readInventories(in));
    }

    private static Part readPart(Decoder in, long version) {
        String service = in.text();
        boolean hasSnapshot = in.flag();
        Cursor start = Cursor.read(in);
        Cursor end = Cursor.read(in);
        return new Part(service, hasSnapshot, start, version > WHOLE_LOGS_VERSION ? Cursor.read(in) : start, end);
    }

    private static Map<String, Inventory> readInventories(Decoder in) {
        Map<String, Inventory> inventories = new LinkedHashMap<>();
        if (in.hasRemaining()) {
            in.list(log -> Map.entry(log.text(), Inventory.read(log)))
                    .forEach(log -> inventories.put(log.getKey(), log.getValue()));
        }
        return inventories;
    }

    void write(Folder root) {
        boolean hasWholeLogs = parts.stream().noneMatch(part -> part.leavesToArchive(part.start()));
        RecordFile.replace(
                root,
                FILE,
                new Encoder()
                        .varint(hasWholeLogs ? WHOLE_LOGS_VERSION : VERSION)
                        .i64(stamp)
                        .i64(wholeStamp)
                        .list(parts, (part, out) -> {
                            part.start().write(out.text(part.service()).flag(part.hasSnapshot()));
                            part.end().write(out);
                            if (!hasWholeLogs) {
                                part.filesStart().write(out);
                            }
                        })
                        .flag(isInArchive)
                        .list(
                                earlierLedger,
                                (file, out) -> out.varint(file.start()).varint(file.end()))
                        .list(
                                List.copyOf(inventories.entrySet()),
                                (log, out) -> log.getValue().write(out.text(log.getKey()))));
    }
}
