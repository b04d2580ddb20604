package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import kestrel.platform.Disk;
import kestrel.simworld.Halt;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveTest {
    private final TestLog source = new TestLog(1);
    private final SimDisk disk = new SimDisk(new SplittableRandom(2));
    private final Folder folder = new Folder(disk, "ledger", TestLog.CLUSTER);
    private final Archive archive = new Archive(folder, "settlement-0");
    private final Block scratch = new Block(128);

    @BeforeEach
    void fillThreeSegments() {
        source.fill(24);
    }

    @Test
    void aStoreThatIsInterruptedAnywhereCanBeRepeatedAndIsThenDurable() {
        for (int calls = 0; calls < 40; calls++) {
            disk.wipe();
            disk.haltAfter(calls / 2, true);
            try {
                store(0);
            } catch (Halt _) {
                if (calls % 2 == 0) {
                    disk.losePower();
                }
            }
            disk.disarm();

            assertThat(store(0)).isTrue();
            disk.losePower();
            assertThat(readable()).isEqualTo(512);
        }
    }

    @Test
    void aTwinWritesNothingThatIsAlreadyThere() {
        assertThat(store(0) && store(512)).isTrue();
        disk.capacity(disk.usedBytes());

        assertThat(new Archive(folder, "settlement-1").store(source.log.segments(), 512, 1024, scratch))
                .isTrue();
        assertThat(readable()).isEqualTo(1024);
    }

    @Test
    void repairsADamagedCopyWhileItStillHasTheSegment() {
        store(0);
        disk.flipBit(new Segments(folder).path(0), 300, 0);
        assertThat(readable()).isEqualTo(192);

        assertThat(store(0)).isTrue();
        assertThat(readable()).isEqualTo(512);
    }

    @ParameterizedTest
    @CsvSource({"256, 512", "512, 256"})
    void twinsThatStoreTheSameStartAtOnceKeepTheLongerEnd(long ownEnd, long twinEnd) {
        AtomicBoolean raced = new AtomicBoolean();
        InvocationHandler twinGetsInFirst = (_, method, arguments) -> {
            if (method.getName().startsWith("rename") && !raced.getAndSet(true)) {
                assertThat(archive.store(source.log.segments(), 0, twinEnd, new Block(128)))
                        .isTrue();
            }
            return method.invoke(disk, arguments);
        };
        Disk shared = (Disk)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, twinGetsInFirst);
        Archive own = new Archive(new Folder(shared, "ledger", TestLog.CLUSTER), "settlement-1");

        assertThat(own.store(source.log.segments(), 0, ownEnd, scratch)).isTrue();
        assertThat(raced).isTrue();
        assertThat(readable()).isEqualTo(512);
    }

    @Test
    void replacesAFileThatIsDamagedFromItsStart() {
        store(0);
        disk.flipBit(new Segments(folder).path(0), 70, 0);
        assertThat(readable()).isZero();

        assertThat(store(0)).isTrue();
        assertThat(readable()).isEqualTo(512);
    }

    @Test
    void refusesADamagedSegment() {
        source.disk.flipBit(source.segment(0), 300, 0);

        assertThat(store(0)).isFalse();
        assertThat(readable()).isZero();
    }

    private boolean store(long start) {
        return archive.store(source.log.segments(), start, start + 512, scratch);
    }

    private long readable() {
        Cursor at = Cursor.START;
        while (archive.readAfter(at, Long.MAX_VALUE, 128, scratch)) {
            at = scratch.endCursor();
        }
        return at.position();
    }
}
