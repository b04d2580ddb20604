package kestrel.simulator;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.Store;
import kestrel.platform.Platform;
import kestrel.protocol.MalformedException;
import kestrel.replication.OfflineLog;
import kestrel.replication.Replica;
import kestrel.simworld.SimDisk;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import kestrel.state.StateBytes;
import org.jspecify.annotations.Nullable;

/** After every undo, loads the member's newest snapshot, replays its log, and requires the same bytes as the undo has left. */
final class UndoCheck {
    /** Its note in the trace, after the service's name. */
    static final String PASSED = " has the same bytes after its undo as after a reload";

    private final Replica<?> replica;
    private final SimDisk disk;
    private final long clusterId;
    private final Platform platform;

    private UndoCheck(Replica<?> replica, SimDisk disk, long clusterId, Platform platform) {
        this.replica = replica;
        this.disk = disk;
        this.clusterId = clusterId;
        this.platform = platform;
    }

    static void watch(Replica<?> replica, Program.Launch launch, Platform platform) {
        // Where the next release runs this one as its predecessor, the disk is of another class loader.
        if (launch.disk() instanceof SimDisk disk) {
            replica.afterUndo(new UndoCheck(replica, disk, launch.spec().id(), platform)::compare);
        }
    }

    private void compare() {
        String service = replica.store().service();
        Restored<ReplicatedMachine> undone = Objects.requireNonNull(replica.state());
        Restored<ReplicatedMachine> reloaded = reload(service);
        if (reloaded == null) {
            platform.note(service + " has damaged files, so no reload can check its undo");
            return;
        }
        if (!undone.header().equals(reloaded.header())) {
            throw new Failure(service + " has undone to " + undone.header() + ", and reloads to " + reloaded.header());
        }
        List<String> differences = new StateBytes(undone.memory(), undone.machine())
                .differencesFrom(new StateBytes(reloaded.memory(), reloaded.machine()));
        if (!differences.isEmpty()) {
            throw new Failure("after an undo, " + service + " differs from a reload in " + differences);
        }
        platform.note(service + PASSED);
    }

    /** The snapshots are read from a copy of the disk, since a load deletes those that are damaged. */
    private @Nullable Restored<ReplicatedMachine> reload(String service) {
        SimDisk copy = new SimDisk(new SplittableRandom(0));
        copy.restore(disk.image());
        Folder folder = new Folder(copy, Store.snapshotPath(service), clusterId);
        Restored<ReplicatedMachine> from = new Snapshots(folder, _ -> {}).loadNewest(replica::newMachine, _ -> {});
        if (from == null) {
            Memory memory = new Memory();
            from = new Restored<>(replica.newMachine(memory), memory, SnapshotHeader.empty(0));
        }
        Log log = Objects.requireNonNull(replica.store().log());
        if (from.header().output().position() > log.end()) {
            throw new Failure(service + " has kept a snapshot of entries that did not commit");
        }
        try {
            return new OfflineLog(log, from).state();
        } catch (MalformedException unreadable) {
            return null;
        }
    }
}
