package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import kestrel.platform.Disk;
import kestrel.simworld.Halt;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source has entries of 64 bytes, in segments of 512. */
class ArchiveTailTest {
    private final TestLog source = new TestLog(1);
    private final SimDisk disk = new SimDisk(new SplittableRandom(2));
    private final Folder folder = new Folder(disk, "funds-0", TestLog.CLUSTER);
    private final List<Archive> members = List.of(Archive.ofTail(folder, "a"), Archive.ofTail(folder, "b"));
    private final Block scratch = new Block(128);

    @BeforeEach
    void fillThreeSegments() {
        source.fill(24);
    }

    @Test
    void membersThatTakeTurnsGrowOneFileForEachSegment() {
        Cursor[] shipped = {Cursor.START, Cursor.START};
        for (long end = 128; end <= 1536; end += 128) {
            int turn = (int) (end / 128 % 2);
            shipped[turn] = extend(turn, shipped[turn], end);
            if (end % 512 == 0) {
                shipped[1 - turn] = extend(1 - turn, shipped[1 - turn], end);
            }
            disk.losePower();
            assertThat(readableFrom(0)).isEqualTo(end);
        }
        assertThat(new Segments(folder).starts()).containsExactly(0L, 512L, 1024L);
    }

    @Test
    void whatAFailedSyncLeftInTheCacheDoesNotPassAsArchived() {
        Cursor shipped = extend(0, Cursor.START, 128);
        disk.killAtFailedSync();
        assertThatThrownBy(() -> extend(0, shipped, 256)).isInstanceOf(Halt.class);
        disk.disarm();

        assertThat(members.getLast().extend(source.log.segments(), shipped, 256, scratch))
                .isNull();
        extend(1, shipped, 256);
        disk.losePower();
        assertThat(readableFrom(0)).isEqualTo(256);
    }

    @Test
    void membersThatWriteAtOnceAllSucceedAndLeaveNoGap() {
        for (long seed = 0; seed < 2000; seed++) {
            disk.wipe();
            Interleaving.run(
                    seed,
                    disk,
                    List.of(
                            member("a", Cursor.START, 320),
                            member("b", Cursor.START, 448),
                            member("c", Cursor.START, 512)));
            assertThat(readableFrom(0)).as("seed %d", seed).isEqualTo(512);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {22, Segments.HEADER_BYTES + 6})
    void aMemberThatIsPausedWhileItWritesOverADamagedStartKeepsAnothersLongerEnd(int damaged) {
        for (int pause = 0; pause < 60; pause++) {
            disk.wipe();
            extend(0, Cursor.START, 128);
            disk.flipBit(new Segments(folder).path(0), damaged, 0);
            AtomicInteger calls = new AtomicInteger(pause);
            InvocationHandler otherGetsIn = (_, method, arguments) -> {
                if (calls.getAndDecrement() == 0) {
                    extend(1, Cursor.START, 512);
                }
                return method.invoke(disk, arguments);
            };

            member("a", Cursor.START, 192).accept((Disk)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, otherGetsIn));

            assertThat(readableFrom(0)).as("call %d", pause).isEqualTo(calls.get() < 0 ? 512 : 192);
        }
    }

    @Test
    void aMemberWhoseEntriesAnotherHidesWritesThemAgain() {
        Cursor middle = source.log.segments().scan(Cursor.START, 128, scratch);
        for (long seed = 0; seed < 2000; seed++) {
            disk.wipe();
            Interleaving.run(seed, disk, List.of(member("a", Cursor.START, 512), member("b", middle, 256)));
        }
    }

    @Test
    void anotherMemberFinishesWhatOneBeganWhereverThatStopped() {
        for (int calls = 0; calls < 60; calls++) {
            disk.wipe();
            disk.haltAfter(calls / 2, true);
            try {
                extend(0, extend(0, Cursor.START, 128), 448);
            } catch (Halt _) {
                if (calls % 2 == 0) {
                    disk.losePower();
                }
            }
            disk.disarm();

            extend(1, Cursor.START, 448);
            disk.losePower();
            assertThat(readableFrom(0)).isEqualTo(448);
        }
    }

    @Test
    void dropsOnlyTheFilesBeforeOne() {
        extend(0, extend(0, extend(0, Cursor.START, 512), 1024), 1536);
        members.getFirst().dropBefore(new Segments(folder), 512);
        assertThat(new Segments(folder).starts()).containsExactly(512L, 1024L);
        assertThat(readableFrom(512)).isEqualTo(1536);
    }

    @Test
    void aLongArchiveIsNotListedForEachPiece() {
        TestLog longer = new TestLog(3);
        longer.fill(8 * 5020);
        Segments log = longer.log.segments();
        for (long start = 0; start < 5000 * 512; start += 512) {
            disk.create(folder.numbered(start, Segments.SUFFIX)).close();
        }
        Cursor first = Objects.requireNonNull(log.startCursor(5000 * 512));
        Cursor at = first;
        AtomicInteger listings = new AtomicInteger();
        InvocationHandler counting = (_, method, arguments) -> {
            listings.addAndGet(method.getName().equals("list") ? 1 : 0);
            return method.invoke(disk, arguments);
        };
        Folder counted = new Folder(
                (Disk) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, counting),
                "funds-0",
                TestLog.CLUSTER);
        List<Archive> both = List.of(Archive.ofTail(counted, "a"), Archive.ofTail(counted, "b"));

        for (int piece = 0; piece < 60; piece++) {
            at = Objects.requireNonNull(both.get(piece / 3 % 2).extend(log, at, at.position() + 128, scratch));
        }

        assertThat(listings.get()).isLessThan(30);
        assertThat(new Segments(folder).scan(first, Long.MAX_VALUE, scratch)).isEqualTo(at);
        assertThat(new Segments(folder).starts().tailSet(first.position())).hasSize(15);
    }

    @Test
    void hasNothingToDoForALogWithNoEntryYet() {
        disk.create("funds-0/other").close();
        Cursor start = Objects.requireNonNull(source.log.segments().startCursor(512));
        assertThat(extend(0, start, 512)).isEqualTo(start);
    }

    @Test
    void repairsDamageInPlaceAndAMissingFile() {
        extend(0, extend(0, extend(0, Cursor.START, 512), 1024), 1536);
        disk.delete(new Segments(folder).path(0));
        disk.flipBit(new Segments(folder).path(1024), 200, 0);

        for (long position : new long[] {0, 1024}) {
            source.log.segments().read(position, 1536, 512, scratch);
            ArchiveWriter patch = members.getFirst().patch(new Cursor(position, scratch.chainAt(position)), 512);
            patch.add(scratch);
            patch.keep();
        }
        assertThat(new Segments(folder).starts()).containsExactly(0L, 512L, 1024L);
        assertThat(readableFrom(0)).isEqualTo(1536);
    }

    /** In a bucket the two replace the object, which no condition guards. The one that is paused has less of the log. */
    @ParameterizedTest
    @ValueSource(longs = {128, 192, 256})
    void membersThatReplaceADamagedObjectAtOnceLeaveNoGapInWhatEitherHasStored(long pausedEnd) {
        for (int pause = 0; pause < 120; pause++) {
            disk.wipe();
            member("a", Cursor.START, 192).accept(bucket(() -> {}));
            disk.flipBit(new Segments(folder).path(0), Segments.HEADER_BYTES + 6, 0);
            AtomicInteger calls = new AtomicInteger(pause);
            Disk paused = bucket(() -> {
                if (calls.getAndDecrement() == 0) {
                    member("b", Cursor.START, 448).accept(bucket(() -> {}));
                }
            });

            var _ = Archive.ofTail(new Folder(paused, "funds-0", TestLog.CLUSTER), "a")
                    .extend(source.log.segments(), Cursor.START, pausedEnd, new Block(1024));

            if (calls.get() < 0) {
                assertThat(readableFrom(0)).as("call %d", pause).isEqualTo(448);
            }
        }
    }

    private Disk bucket(Runnable beforeEachCall) {
        InvocationHandler handler = (_, method, arguments) -> {
            beforeEachCall.run();
            return method.getName().equals("canChangeFiles") ? false : method.invoke(disk, arguments);
        };
        return (Disk) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, handler);
    }

    /** Fails unless the member's entries read back. */
    private Consumer<Disk> member(String name, Cursor from, long end) {
        return shared -> assertThat(Archive.ofTail(new Folder(shared, "funds-0", TestLog.CLUSTER), name)
                        .extend(source.log.segments(), from, end, new Block(1024)))
                .isNotNull();
    }

    private Cursor extend(int member, Cursor from, long end) {
        return Objects.requireNonNull(members.get(member).extend(source.log.segments(), from, end, scratch));
    }

    private long readableFrom(long segment) {
        Cursor first = Objects.requireNonNull(source.log.segments().startCursor(segment));
        return new Segments(folder).scan(first, Long.MAX_VALUE, scratch).position();
    }
}
