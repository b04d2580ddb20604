package kestrel.operations;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.InheritanceFile;
import kestrel.cluster.StandbyFolder;
import kestrel.node.Node;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.runtime.FolderDisk;

/** Gives a new standby's processes a copy of the live site: each service's snapshot, the logs between those, the whole ledger, and the archived record. */
final class StandbySeed {
    private StandbySeed() {}

    static void fill(Site live, ClusterFolder standby) {
        Path copy = standby.path().resolve("seed");
        Manifest manifest = Backup.copy(live, copy, null, null);
        StandbyFolder.noteLedgerGaps(standby, manifest.ledgerGaps());
        ClusterSpec spec = standby.spec();
        for (ProcessSpec member : standby.members(Role.FUNDS)) {
            LogFiles.copyService(
                    copy, ServiceNames.funds(member.partition()), standby.dataDir(member.name()), 0, spec.id());
        }
        List<List<String>> twins = StandbyFolder.twins(standby);
        for (int index = 0; index < twins.size(); index++) {
            long from = index == twins.size() - 1 ? Restore.archiveLedger(copy, manifest, standby) : 0;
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
        // All of it, since the standby may not reach that archive, and must outlive it.
        EarlierRecord record = new EarlierRecord(
                manifest,
                live.folder.file(),
                new InheritanceFile(live.folder).overEach(ArchivePlace.notedIn(FolderEdits.saved(copy))));
        var _ = record.handTo(standby, Long.MAX_VALUE);
        record.excuseStaleLogs();
        record.handInventoryTo(standby);
        ClusterFolder.deleteTree(copy);
        DurableFiles.syncTree(standby.path());
    }
}
