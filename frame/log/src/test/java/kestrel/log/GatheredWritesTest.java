package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Decoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class GatheredWritesTest {
    private static final LogOptions SMALL_BLOCKS = new LogOptions(1 << 20, 1 << 18, 0);

    private final SimDisk disk = new SimDisk(new SplittableRandom(1));
    private final ManualWorker worker = new ManualWorker();
    private final Log log = Log.open(
            new Segments(new Folder(countingAppends(), "log", TestLog.CLUSTER)),
            Cursor.START,
            SMALL_BLOCKS,
            worker,
            worker);
    private int writes;

    @Test
    void aBacklogThatASyncWaitsForTakesOneWriteForEachSegment() {
        appendUpTo(2_500_000);
        log.flush();
        worker.finish();

        assertThat(writes).isEqualTo(3);
        assertThat(log.segments().scan(Cursor.START, log.end(), new Block(512)).position())
                .isEqualTo(log.end());
    }

    @Test
    void entriesThatNobodyWaitsForGoAPieceAtATime() {
        appendUpTo(DiskFile.PIECE_BYTES * 7 / 2);
        log.spill();
        worker.finish();

        assertThat(writes).isEqualTo(4);
    }

    private void appendUpTo(long position) {
        while (log.end() < position) {
            log.append(log.end() + 1, Decoder.of(new byte[51]));
        }
    }

    private Disk countingAppends() {
        return (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> method.getName().equals("openForAppends")
                        ? counting(disk.open((String) arguments[0]))
                        : method.invoke(disk, arguments));
    }

    private DiskFile counting(DiskFile file) {
        return (DiskFile) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DiskFile.class}, (_, method, arguments) -> {
                    writes += method.getName().startsWith("write") ? 1 : 0;
                    return method.invoke(file, arguments);
                });
    }
}
