package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class LogFilesTest {
    private final SimDisk disk = new SimDisk(new Random(1));
    private final Folder own = new Folder(disk, "log", 7);
    private final Folder other = new Folder(disk, "other", 7);

    @Test
    void anEntryThatDoesNotFollowTheOneBeforeIsNotRead() {
        Log.create(own, 1, new Encoder().text("own"));
        Log.create(other, 2, new Encoder().text("stranger"));
        byte[] stranger = disk.readAll(new Segments(other).path(0));
        long end = new Segments(own).fileEnd(0);
        Log.beginAt(own, new Cursor(end, Cursor.START.chain()));
        disk.open(new Segments(own).path(end))
                .write(Segments.HEADER_BYTES, stranger, Segments.HEADER_BYTES, stranger.length - Segments.HEADER_BYTES);
        List<Long> told = new ArrayList<>();
        LogFiles files = new LogFiles().telling(told::add).open(new Segments(own), () -> null, Long.MAX_VALUE);

        assertThat(files.at(0, LogFiles.BULK_BYTES).end()).isEqualTo(end);
        assertThatThrownBy(() -> files.at(end, LogFiles.BULK_BYTES)).isInstanceOf(LogFiles.Unreadable.class);
        assertThat(told).containsExactly(end);
    }
}
