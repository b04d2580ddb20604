package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Decoder;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case gives the entries on three disks and in the archive. The standby took over the first 50. */
class AbandonedLogTest {
    private static final String SERVICE = "funds-0";
    private static final long CUT_MICROS = 50;

    @TempDir
    Path files = Path.of("");

    @ParameterizedTest
    @CsvSource({
        "50 50 50, 40, 50",
        "90 80 70, 60, 80",
        "90 1 1, 40, 90",
        "90 80 1, 40, 90",
        "90 80 55, 60, 90",
        "90 90 0, 60, 90"
    })
    void whatAMissingOrOlderDiskMayHaveHeldIsListed(String disks, int archived, int listed) {
        List<Long> micros = new ArrayList<>();

        var entries = open(disks, archived).read(Cursor.START);
        for (var entry = entries.get(); entry != null; entry = entries.get()) {
            micros.add(Stamp.micros(entry.stamp()));
        }

        assertThat(micros).hasSize(listed).isSorted();
    }

    @ParameterizedTest
    @CsvSource({"1 1 1, 0", "1 1 1, 60", "49 49 49, 40", "55 55 55, 60", "0 0 0, 60"})
    void disksThatAllEndBeforeWhatIsKnownToHaveCommittedAreRefused(String disks, int archived) {
        assertThatThrownBy(() -> open(disks, archived)).hasMessageContaining("copy their data folders");
    }

    private AbandonedLog open(String disks, int archived) {
        List<Folder> members = new ArrayList<>();
        for (String entries : disks.split(" ", -1)) {
            members.add(write("member-" + members.size(), Store.logPath(SERVICE), Integer.parseInt(entries)));
        }
        return new AbandonedLog(members, write("archive", SERVICE, archived), SERVICE, CUT_MICROS);
    }

    private Folder write(String name, String log, int entries) {
        Folder top = new Folder(new FolderDisk(files.resolve(name)), "", 1);
        if (entries > 0) {
            try (LogFiles written =
                    new LogFiles(top.in(log), Cursor.START, Tuning.DEFAULT.with(Setting.SEGMENT_BYTES, 4096), false)) {
                for (int entry = 1; entry <= entries; entry++) {
                    written.log.append(Stamp.at(entry), new Decoder().wrap(new byte[90], 0, 90));
                }
            }
        }
        return top;
    }
}
