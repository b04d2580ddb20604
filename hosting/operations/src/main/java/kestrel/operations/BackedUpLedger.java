package kestrel.operations;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.pipeline.Rebuilds;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The ledger in a backup. If it has gaps that no copy can fill, the log of a backup that stands alone begins after the last.
 * What came before lies in its {@code ledger/}, as in an archive.
 *
 * @param root the same folder as {@code backup}
 */
record BackedUpLedger(Path backup, Folder root) {
    private static final int READ_BYTES = 1 << 20;

    /** Where the ledger goes on, if every twin says that its archive is there and lacks the entries at a cursor. */
    static Optional<Cursor> afterGap(Site site, Cursor gap) {
        List<String> twins = site.survey().wiring().venue().placement().settlement();
        // They also lack what is still in an earlier venue's archive, if that is only away.
        if (!twins.stream()
                .allMatch(twin -> site.remote
                        .call(twin, MessageType.ASK_LEDGER_COPIED, new Encoder(), Decoder::flag)
                        .orElse(false))) {
            return Optional.empty();
        }
        Encoder question = new Encoder().text(ServiceNames.SETTLEMENT).varint(Long.MAX_VALUE);
        gap.write(question);
        List<Optional<Cursor>> answers = twins.stream()
                .map(twin -> site.remote.call(twin, MessageType.READ_ARCHIVED, question, Rebuilds::lackingUpTo))
                .toList();
        return answers.contains(Optional.<Cursor>empty())
                ? Optional.empty()
                : answers.stream().flatMap(Optional::stream).min(Comparator.comparingLong(Cursor::position));
    }

    /** Moves the backup's log, which ends at a gap, out of the way of what follows that. */
    void setAside(long end) {
        Folder log = root.in(Store.logPath(ServiceNames.SETTLEMENT));
        Segments files = new Segments(log);
        Path earlier = backup.resolve(ArchivePlace.LEDGER);
        if (Files.notExists(earlier)) {
            DurableFiles.createEmpty(earlier, DurableFiles.PRIVATE_FOLDER);
        }
        copyBefore(files, end, earlier);
        log.deleteAll();
    }

    /** Copies the backup's ledger, up to a position in its log, to an archive's folder. */
    void archive(long end, Path to) {
        Segments earlier = earlier();
        for (long start : earlier.starts()) {
            Path file = backup.resolve(earlier.path(start));
            DurableFiles.copy(file, to.resolve(file.getFileName()));
        }
        copyBefore(new Segments(root.in(Store.logPath(ServiceNames.SETTLEMENT))), end, to);
    }

    List<Manifest.LedgerFile> earlierFiles() {
        Segments earlier = earlier();
        return earlier.starts().stream()
                .map(start -> new Manifest.LedgerFile(start, earlier.fileEnd(start)))
                .toList();
    }

    /** No chain leads over a gap, so only the manifest can tell what there should be. */
    void requireIntact(Manifest manifest) {
        Segments earlier = earlier();
        for (Manifest.LedgerFile file : manifest.earlierLedger()) {
            Cursor first = earlier.startCursor(file.start());
            if (first == null
                    || earlier.scan(first, file.end(), new Block(READ_BYTES)).position() < file.end()) {
                throw new CommandException("the backup's " + earlier.path(file.start()) + " is damaged or missing");
            }
        }
    }

    private Segments earlier() {
        return new Segments(root.in(ArchivePlace.LEDGER));
    }

    /** Without a log's padding, since an archive's files end where their entries do. */
    private void copyBefore(Segments log, long end, Path to) {
        for (long start : log.starts().headSet(end, false)) {
            Path file = backup.resolve(log.path(start));
            long bytes = Segments.HEADER_BYTES
                    + Objects.requireNonNullElse(log.starts().higher(start), end)
                    - start;
            DurableFiles.copyStart(file, bytes, to.resolve(file.getFileName()));
        }
    }
}
