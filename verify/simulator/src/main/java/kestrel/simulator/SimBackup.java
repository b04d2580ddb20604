package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.node.Machines;
import kestrel.node.Node;
import kestrel.operations.LogFiles;
import kestrel.operations.NewHistory;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.OfflineLog;
import kestrel.replication.OrderMachine;
import kestrel.simulator.Program.Seen;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;

/**
 * A venue's funds logs from their first entries up to one moment, as a backup with no snapshots has them.
 *
 * @param micros no entry of a later time is kept
 * @param logs by group
 */
record SimBackup(long micros, Map<Integer, List<Seen>> logs) {
    /** Takes the latest moment that every log has committed. */
    static SimBackup of(ClusterSpec spec, LogAgreement seen) {
        Map<Integer, List<Seen>> logs = new TreeMap<>();
        for (int group : spec.groups()) {
            List<Seen> entries = seen.entriesFrom(ServiceNames.funds(group), 0);
            if (entries == null) {
                throw new Failure("the log of group " + group + " was trimmed before it could be backed up");
            }
            logs.put(group, entries);
        }
        long micros = logs.values().stream()
                .mapToLong(entries -> entries.getLast().micros())
                .min()
                .orElseThrow();
        logs.replaceAll((_, entries) ->
                entries.stream().filter(entry -> entry.micros() <= micros).toList());
        return new SimBackup(micros, logs);
    }

    /** Gives the funds members' disks what {@code kestrel restore} would. The other services derive their logs again. */
    void restore(ClusterSpec spec, long history, Function<String, Disk> diskOf) {
        long stamp = Stamp.at(micros + 1) - 1;
        for (int member = 0; member < ClusterSpec.MEMBERS; member++) {
            List<LogFiles> files = new ArrayList<>();
            List<OfflineLog> partitions = new ArrayList<>();
            for (int group : spec.groups()) {
                Disk disk = diskOf.apply(spec.members(group).get(member));
                files.add(copy(group, spec, disk));
                Memory memory = new Memory();
                ReplicatedMachine machine =
                        group == ClusterSpec.ORDER ? new OrderMachine(memory) : Machines.funds(memory, group);
                OfflineLog log =
                        new OfflineLog(files.getLast().log, new Restored<>(machine, memory, SnapshotHeader.empty(0)));
                if (group == ClusterSpec.ORDER) {
                    log.beginOrderHistory(stamp, history);
                } else {
                    partitions.add(log);
                }
                Node.adopt(spec, history, disk);
            }
            Venue venue = NewHistory.venue(partitions.getFirst().venue(), new History(history, micros), true);
            var _ = NewHistory.begin(partitions, stamp, venue, _ -> {});
            files.forEach(LogFiles::close);
        }
    }

    private LogFiles copy(int group, ClusterSpec spec, Disk disk) {
        Folder folder = new Folder(disk, Store.logPath(ServiceNames.funds(group)), spec.id());
        LogFiles files = new LogFiles(folder, Cursor.START, spec.tuning(), true);
        for (Seen entry : logs.getOrDefault(group, List.of())) {
            files.copy(entry.stamp(), Decoder.of(entry.payload()), new Cursor(entry.end(), entry.chain()));
        }
        files.sync();
        return files;
    }
}
