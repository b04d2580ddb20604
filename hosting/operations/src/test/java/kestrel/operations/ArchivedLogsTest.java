package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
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
}
