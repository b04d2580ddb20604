package kestrel.operations;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.StandbyFolder;
import kestrel.log.Folder;
import kestrel.log.Segments;
import kestrel.node.Node;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.runtime.FolderDisk;

/** Gives a new standby's processes a copy of the live site: each service's snapshot, the logs between those, and the whole ledger. */
final class StandbySeed {
    private StandbySeed() {}

    static void fill(Site live, ClusterFolder standby) {
        Path copy = standby.path().resolve("seed");
        Manifest manifest = Backup.copy(live, copy, null, null);
        ClusterSpec spec = standby.spec();
        for (ProcessSpec member : standby.members(Role.FUNDS)) {
            LogFiles.copyService(
                    copy, ServiceNames.funds(member.partition()), standby.dataDir(member.name()), 0, spec.id());
        }
        List<List<String>> twins = StandbyFolder.twins(standby);
        for (int index = 0; index < twins.size(); index++) {
            long from = index == twins.size() - 1 ? archiveLedger(copy, manifest, standby) : 0;
            for (String twin : twins.get(index)) {
                LogFiles.copyService(
                        copy,
                        ServiceNames.derived(index, standby.file().shards()),
                        standby.dataDir(twin),
                        from,
                        spec.id());
            }
        }
        standby.names().stream()
                .map(standby::dataDir)
                .filter(Files::exists)
                .forEach(data -> Node.adopt(spec, standby.file().history(), new FolderDisk(data)));
        ClusterFolder.deleteTree(copy);
        DurableFiles.syncTree(standby.path());
    }

    private static long archiveLedger(Path copy, Manifest manifest, ClusterFolder folder) {
        Folder root = new Folder(new FolderDisk(copy), "", folder.file().id());
        Manifest.Part part = manifest.parts().getLast();
        Segments ledger = BackupCheck.segments(root, part);
        long first = Objects.requireNonNull(
                ledger.starts().floor(BackupCheck.header(root, part).output().position()));
        for (long start : ledger.starts().headSet(first, false)) {
            Path file = copy.resolve(ledger.path(start));
            DurableFiles.copy(file, folder.archiveDir().resolve("ledger").resolve(file.getFileName()));
        }
        return first;
    }
}
