package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.replication.BatchWriter;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedLogsTest {
    private static final long CLUSTER = 7;
    private static final long STAMP = 1 << 20;

    @Test
    void entriesThatHaveGoneSinceTheyWereCountedFailTheReplay(@TempDir Path archive) {
        FolderDisk disk = new FolderDisk(archive);
        Log.create(new Folder(disk, "funds-0", CLUSTER), STAMP, new BatchWriter(1).finish(0, 0));
        ArchivedLogs logs = new ArchivedLogs(List.of(disk), CLUSTER);
        ArchivedLogs.Reach reach = logs.reach(List.of(Cursor.START), 0, 0);
        Runnable replay = () -> logs.readAgain(reach, 0, Cursor.START, reach.stamp(), (_, _, _) -> {});
        assertThat(reach.stamp()).isEqualTo(STAMP);
        replay.run();

        ClusterFolder.deleteTree(archive.resolve("funds-0"));

        assertThatThrownBy(replay::run).hasMessageContaining("can no longer be read at position 0");
    }

    @Test
    void partitionsOfDifferentHistoriesAreNotReplayedTogether(@TempDir Path path) {
        Disk old = archive(path.resolve("old"), 0, History.UNKNOWN);
        Disk restored = archive(path.resolve("restored"), 0, 5);
        Disk otherHost = archive(path.resolve("other"), 1, 5);
        List<Cursor> starts = List.of(Cursor.START, Cursor.START);

        assertThat(new ArchivedLogs(List.of(restored, old, otherHost), CLUSTER)
                        .reach(starts, 0, 0)
                        .stamp())
                .isEqualTo(3 * STAMP);
        assertThatThrownBy(() -> new ArchivedLogs(List.of(old, otherHost), CLUSTER).reach(starts, 0, 0))
                .hasMessageContaining("that of funds-1 goes on in history 5, and that of funds-0 does not");
    }

    /** Of three entries, of which the second may begin a history. */
    private static Disk archive(Path path, int partition, long history) {
        Disk disk = new FolderDisk(path);
        try (LogFiles files =
                new LogFiles(new Folder(disk, "funds-" + partition, CLUSTER), Cursor.START, Tuning.DEFAULT, true)) {
            for (int entry = 1; entry <= 3; entry++) {
                BatchWriter batch = new BatchWriter(1);
                if (entry == 2 && history != History.UNKNOWN) {
                    batch.beginHistory(history);
                }
                files.log.append(entry * STAMP, new Decoder().wrap(batch.finish(0, 0)));
            }
        }
        return disk;
    }
}
