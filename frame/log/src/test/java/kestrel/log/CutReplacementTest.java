package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import kestrel.protocol.Encoder;
import kestrel.simworld.Halt;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class CutReplacementTest {
    private static final String FETCHED = "snapshots/fetching.partial";

    @Test
    void aReplacementThatAKillCutShortDoesNotComeBackAtALaterPowerLoss() {
        for (int run = 0; run < 400; run++) {
            SimDisk disk = new SimDisk(new SplittableRandom(run));
            Folder folder = new Folder(disk, "snapshots", TestLog.CLUSTER);
            Folder log = new Folder(disk, "log", TestLog.CLUSTER);
            writeSnapshot(folder);
            disk.haltAfter(run % 20, false);
            try {
                open(folder).replaceAll(FETCHED, log);
            } catch (Halt _) {
                // The process is killed, and what it has not synced stays in the page cache.
            }
            disk.disarm();
            open(folder).finishReplacing(log);
            Log.beginAt(log, new Cursor(1000, 7));

            disk.losePower();
            open(folder).finishReplacing(log);

            assertThat(new Segments(log).starts()).as("run %d", run).contains(1000L);
        }
    }

    private static Snapshots open(Folder folder) {
        return new Snapshots(folder, _ -> {});
    }

    private static void writeSnapshot(Folder folder) {
        try (RecordFile file = RecordFile.create(folder, FETCHED)) {
            Encoder header = new Encoder();
            SnapshotHeader.empty(0).write(header);
            file.append(header.array(), header.size());
            file.sync();
        }
        folder.sync();
    }
}
