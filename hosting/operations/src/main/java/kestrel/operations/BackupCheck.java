package kestrel.operations;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.Progress;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.ForeignDataException;
import kestrel.log.Proof;
import kestrel.log.Segments;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.platform.Disk;
import kestrel.protocol.MalformedException;
import kestrel.runtime.FolderDisk;

/** Whether a backup's files are intact, and belong together. Each call throws {@link CommandException} if not. */
final class BackupCheck {
    private static final int READ_BYTES = 1 << 20;

    private BackupCheck() {}

    /** Why the backup in a folder cannot be restored, whatever the archives hold of what follows it. */
    static Optional<String> damage(Path backup) {
        return damage(backup, List.of());
    }

    /** The same for a restore that is also given these archives. If one of them is no archive it throws, since the backup is not to blame. */
    static Optional<String> damage(Path backup, List<Path> named) {
        return failureOf(() -> requireSound(FolderEdits.saved(backup))).or(() -> {
            ClusterFolder saved = FolderEdits.saved(backup);
            Map<String, Disk> given = named.isEmpty() ? Map.of() : ArchivePlace.toReplayAfter(saved, named);
            return failureOf(() -> {
                Manifest manifest = Manifest.read(backup, rootOf(saved));
                new BackedUpFunds(
                                backup,
                                rootOf(saved),
                                archivesFor(saved, manifest, given).values())
                        .requireArchived(manifest);
            });
        });
    }

    /** Those in which a restore looks for what a backup leaves out. An archive that is not to be replayed still has what came before. */
    static Map<String, Disk> archivesFor(ClusterFolder saved, Manifest manifest, Map<String, Disk> replayed) {
        Map<String, Disk> known = new LinkedHashMap<>(replayed);
        if (replayed.isEmpty() || manifest.isInArchive()) {
            known.putAll(ArchivePlace.notedIn(saved));
        }
        return known;
    }

    private static Optional<String> failureOf(Runnable check) {
        try {
            check.run();
            return Optional.empty();
        } catch (CommandException | ForeignDataException | UncheckedIOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static Folder rootOf(ClusterFolder saved) {
        return new Folder(FolderDisk.readOnly(saved.path()), "", saved.file().id());
    }

    /** Reads every byte of its own. */
    static Manifest requireSound(ClusterFolder saved) {
        Folder root = rootOf(saved);
        Manifest manifest = Manifest.read(saved.path(), root);
        requireWhole(saved.path(), root, manifest);
        FolderEdits.requireRestorable(saved, !manifest.isInArchive());
        return manifest;
    }

    private static void requireWhole(Path saved, Folder root, Manifest manifest) {
        Progress progress = new Progress("checking the backup", manifest.parts().size());
        for (Manifest.Part part : manifest.parts()) {
            requireIntact(root, part);
            progress.update(manifest.parts().indexOf(part));
        }
        new BackedUpLedger(saved, root).requireIntact(manifest);
        new BackupSettings(saved, root).requireIntact();
        requireFit(root, manifest);
    }

    /** Each snapshot must end at an entry of its log, and reflect nothing that the funds logs lack. */
    static void requireFit(Folder root, Manifest manifest) {
        for (Manifest.Part part : manifest.parts()) {
            SnapshotHeader header = header(root, part);
            Cursor end = header.output();
            if (part.hasSnapshot()
                    && !end.equals(part.end())
                    && !(part.leavesToArchive(end)
                            && end.position() >= part.start().position())
                    && segments(root, part).prove(end, Long.MAX_VALUE, READ_BYTES, new Block(READ_BYTES))
                            != Proof.GENUINE) {
                throw misfit(part);
            }
            if (header.stamp() > manifest.stamp() || passesFunds(part, header, manifest)) {
                throw new CommandException(
                        "the backup's " + part.service() + " snapshot is ahead of its funds logs; use another backup");
            }
        }
    }

    static CommandException misfit(Manifest.Part part) {
        return new CommandException("the backup's " + part.service()
                + " snapshot does not fit its log, which is of another history; use another backup");
    }

    /** A lane's stamp does not tell, since it also passes entries that have nothing for it. */
    private static boolean passesFunds(Manifest.Part part, SnapshotHeader header, Manifest manifest) {
        if (ServiceNames.isFunds(part.service()) || part.service().equals(ServiceNames.SETTLEMENT)) {
            return false;
        }
        if (LaneCursors.isOrdered(header)) {
            return header.inputs().getLast().position()
                    > manifest.orderPart().map(order -> order.end().position()).orElse(0L);
        }
        List<Cursor> ends = manifest.fundsEnds();
        return IntStream.range(0, Math.min(header.inputs().size(), ends.size()))
                .filter(partition -> !LaneCursors.isHandedOver(header.input(partition)))
                .anyMatch(partition ->
                        header.input(partition).position() > ends.get(partition).position());
    }

    static SnapshotHeader header(Folder root, Manifest.Part part) {
        return part.hasSnapshot()
                ? SnapshotFile.header(root, Manifest.snapshotPath(root, part.service()))
                : SnapshotHeader.empty(0);
    }

    static Segments segments(Folder root, Manifest.Part part) {
        return new Segments(Manifest.in(root, Store.logPath(part.service())));
    }

    private static void requireIntact(Folder root, Manifest.Part part) {
        try {
            if (part.hasSnapshot()) {
                SnapshotFile.verify(root, Manifest.snapshotPath(root, part.service()));
            }
        } catch (MalformedException | UncheckedIOException e) {
            throw new CommandException(
                    "the backup's snapshot of " + part.service() + " cannot be used: " + e.getMessage(), e);
        }
        Cursor reached = segments(root, part).scan(part.filesStart(), Long.MAX_VALUE, new Block(READ_BYTES));
        if (!reached.equals(part.end())) {
            throw new CommandException(
                    "the backup's " + part.service() + " log is damaged at position " + reached.position());
        }
    }
}
