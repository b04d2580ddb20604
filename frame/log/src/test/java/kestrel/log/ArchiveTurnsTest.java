package kestrel.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveTurnsTest {
    private final TestLog source = new TestLog(1);
    private final List<TestLog.Item> items = source.fill(24);
    private final Segments log = source.log.segments();
    private final long sealedAt = requireNonNull(log.starts().higher(0L));
    private final SimDisk disk = new SimDisk(new SplittableRandom(2));
    private final Folder folder = new Folder(disk, "funds-0", TestLog.CLUSTER);
    private final Archive writer = Archive.ofTail(folder, "a");
    private final ArchiveTurns other = new ArchiveTurns(Archive.ofTail(folder, "b"));
    private final Block scratch = new Block(128);

    @Test
    void aCopySkipsWhatAnotherHasReadBackAndNothingThatItHasOnlyWritten() {
        archiveAndNote(Cursor.START, after(2));
        writer.extend(log, after(2), after(4).position(), scratch);

        assertThat(skipFrom(Cursor.START)).isEqualTo(after(2));
        assertThat(skipFrom(after(2))).isEqualTo(after(2));
    }

    @Test
    void aStretchThatGoesOnIntoTheNextSegmentIsSkippedASegmentAtATime() {
        Cursor second = requireNonNull(log.startCursor(sealedAt));
        archiveAndNote(Cursor.START, second);
        archiveAndNote(second, after(11));

        assertThat(skipFrom(after(1))).isEqualTo(second);
    }

    @Test
    void nothingIsSkippedBeforeTheStretchOrWhereTheLogsDiffer() {
        Cursor end = archiveAndNote(Cursor.START, after(4));

        new ArchiveTurns(writer).noteReadBack(after(1).position(), end);
        assertThat(skipFrom(Cursor.START)).isEqualTo(Cursor.START);

        new ArchiveTurns(writer).noteReadBack(0, new Cursor(end.position(), end.chain() + 1));
        assertThat(skipFrom(Cursor.START)).isEqualTo(Cursor.START);
    }

    @Test
    void nothingIsSkippedIfTheNoteIsTornOrTheFileIsShortOrGone() {
        String file = archive().path(0);
        archiveAndNote(Cursor.START, after(4));
        disk.flipBit(folder.file("read-back"), 0, 7);
        assertThat(skipFrom(Cursor.START)).isEqualTo(Cursor.START);

        archiveAndNote(Cursor.START, after(4));
        disk.cut(file, Segments.HEADER_BYTES + (int) after(3).position());
        assertThat(skipFrom(Cursor.START)).isEqualTo(Cursor.START);

        disk.deleteFromOutside(file);
        assertThat(skipFrom(Cursor.START)).isEqualTo(Cursor.START);
    }

    @Test
    void aCopyWaitsWhileAnotherAddsToTheArchiveButNotForEver() {
        assertThat(otherClaims(Cursor.START)).isTrue();
        writer.extend(log, Cursor.START, after(0).position(), scratch);
        assertThat(otherClaims(Cursor.START)).isFalse();
        assertThat(otherClaims(Cursor.START)).as("the other has stopped").isTrue();

        List<Boolean> claims = IntStream.range(0, 5)
                .mapToObj(i -> {
                    writer.extend(log, after(i), after(i + 1).position(), scratch);
                    return otherClaims(Cursor.START);
                })
                .toList();
        assertThat(claims).containsExactly(false, false, false, false, true);
    }

    @ParameterizedTest
    @CsvSource({"512, 4", "20971520, 14"})
    void aClaimHoldsTheOthersOffWhileNothingGrowsForLongerIfItIsLarger(long bytes, int waits) {
        assertThat(new ArchiveTurns(writer).tryClaim(Cursor.START, bytes)).isTrue();

        assertThat(IntStream.range(0, 100).takeWhile(_ -> !otherClaims(after(1))))
                .hasSize(waits);
    }

    @Test
    void aClaimDoesNotCoverWhatFollowsItAndLeavesTheOtherNoteAsItIs() {
        assertThat(new ArchiveTurns(writer).tryClaim(Cursor.START, after(2).position()))
                .isTrue();
        archiveAndNote(Cursor.START, after(2));

        assertThat(otherClaims(after(2))).isTrue();
        assertThat(skipFrom(Cursor.START)).isEqualTo(after(2));
    }

    private boolean otherClaims(Cursor from) {
        return other.tryClaim(from, sealedAt);
    }

    private Cursor archiveAndNote(Cursor from, Cursor to) {
        Cursor reached = requireNonNull(writer.extend(log, from, to.position(), scratch));
        new ArchiveTurns(writer).noteReadBack(0, reached);
        return reached;
    }

    private Cursor skipFrom(Cursor from) {
        return other.skipReadBack(log, from, sealedAt, scratch);
    }

    private Segments archive() {
        return writer.segments();
    }

    private Cursor after(int item) {
        return items.get(item).end();
    }
}
