package kestrel.operations;

import java.util.List;
import kestrel.history.Checkpoints;
import kestrel.log.Folder;
import kestrel.log.SnapshotFile;
import kestrel.pipeline.spec.ServiceNames;

/** Reads the lanes' checkpoints, from which a rebuild may have to start. No process checks one again once it is stored. */
public final class CheckpointCheck {
    private CheckpointCheck() {}

    /** A sentence for each that is damaged, in the archive with this top folder. */
    public static List<String> damaged(Folder archive) {
        Folder all = archive.in(Checkpoints.FOLDER);
        return all.disk().list(all.path()).stream()
                .filter(ServiceNames::isService)
                .map(all::in)
                .flatMap(lane -> lane.numbers(".snapshot").stream().map(micros -> lane.numbered(micros, ".snapshot")))
                // It may have expired meanwhile.
                .filter(path ->
                        !SnapshotFile.isIntact(archive, path) && archive.disk().exists(path))
                .map(path -> "the archive's " + path
                        + " is damaged; delete it, and restart a twin of that lane for a new one")
                .toList();
    }
}
