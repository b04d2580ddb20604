package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.SplittableRandom;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class HistoryTagsTest {
    private static final long CLUSTER = 7;

    private final SimDisk disk = new SimDisk(new SplittableRandom(1));
    private final Folder untagged = new Folder(disk, "", CLUSTER);
    private final Folder own = new Folder(disk, "", CLUSTER, HistoryTags.of(5));
    private final String segment = own.in("log").numbered(0, Segments.SUFFIX);

    @Test
    void adoptedFilesReadAsBeforeAndAreNoStrangersAfterPowerLoss() {
        Log.create(untagged.in("log"), 1, new Encoder().text("entry"));
        RecordFile.replace(untagged, "venue", new Encoder().text("record"));
        Cursor end = endOfLog();
        HistoryTags tags = read(own);
        assertThat(tags.strangers()).containsExactly(segment, "venue");
        assertThat(tags.areStrangersUntagged()).isTrue();

        tags.adopt();
        disk.losePower();

        assertThat(read(own).strangers()).isEmpty();
        assertThat(endOfLog()).isEqualTo(end).isNotEqualTo(Cursor.START);
        assertThat(Objects.requireNonNull(RecordFile.read(untagged, "venue")).text())
                .isEqualTo("record");
    }

    @Test
    void aFileOfAnotherHistoryIsAStrangerUnlessItsHeaderIsDamaged() {
        Log.create(new Folder(disk, "log", CLUSTER, HistoryTags.of(6)), 1, new Encoder().text("entry"));
        assertThat(read(own).strangers()).containsExactly(segment);
        assertThat(read(own).areStrangersUntagged()).isFalse();

        disk.flipBit(segment, Preamble.BYTES, 0);

        assertThat(read(own).strangers()).isEmpty();
    }

    private static HistoryTags read(Folder top) {
        HistoryTags tags = new HistoryTags(top);
        tags.readLog("log");
        tags.readRecordFile("venue");
        return tags;
    }

    private Cursor endOfLog() {
        return new Segments(untagged.in("log")).scan(Cursor.START, Long.MAX_VALUE, new Block(1024));
    }
}
