package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import kestrel.simworld.SimDisk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CachedEntriesTest {
    private final TestLog source = new TestLog(1);
    private final List<TestLog.Item> items = source.fill(7);
    private final Cursor end = items.get(5).end();
    private final CachedEntries cached = source.log.cachedBetween(0, end.position());
    private final Archive archive =
            Archive.ofTail(new Folder(new SimDisk(new SplittableRandom(2)), "funds-0", TestLog.CLUSTER), "a");
    private final Block scratch = new Block(128);

    @Test
    void aStretchIsArchivedToItsEndWithoutReadingTheLogsFile() {
        source.disk.cut(source.segment(0), Segments.HEADER_BYTES);

        assertThat(archiveStretch()).isEqualTo(end);
        assertThat(archive.segments().scan(Cursor.START, Long.MAX_VALUE, scratch))
                .isEqualTo(end);
    }

    @Test
    void theFileIsReadForBlocksThatHaveBeenReusedMeanwhile() {
        for (int i = 0; i < 10; i++) {
            source.fill(8);
        }

        assertThat(cached.readAfter(Cursor.START, end.position(), scratch)).isFalse();
        assertThat(archiveStretch()).isEqualTo(end);
    }

    @Test
    void nothingIsGivenAfterACursorOfAnotherLog() {
        Cursor own = items.get(1).end();

        assertThat(cached.readAfter(own, end.position(), scratch)).isTrue();
        assertThat(cached.readAfter(new Cursor(own.position(), own.chain() + 1), end.position(), scratch))
                .isFalse();
    }

    private @Nullable Cursor archiveStretch() {
        return archive.extend(source.log.segments(), cached, Cursor.START, end.position(), scratch);
    }
}
