package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class RepairNearEndTest {
    private final SimDisk disk = new SimDisk(new SplittableRandom(1));
    private final ManualWorker worker = new ManualWorker();

    @Test
    void aRepairOutlastsTheNextAppend() {
        Folder folder = new Folder(withDirectAppends(), "log", TestLog.CLUSTER);
        Log log = Log.open(new Segments(folder), Cursor.START, TestLog.OPTIONS, worker, worker);
        append(log);
        Block good = new Block(0);
        log.segments().read(0, log.end(), 512, good);
        log.close();
        disk.flipBit(log.segments().path(0), Segments.HEADER_BYTES + 2, 0);
        append(log);

        log.repair(good, log.end(), () -> {});
        worker.finish();
        append(log);

        assertThat(log.segments().scan(Cursor.START, log.end(), new Block(512)).position())
                .isEqualTo(log.end());
    }

    private void append(Log log) {
        log.append(log.end() + 1, Decoder.of(new byte[20]));
        log.flush();
        worker.finish();
    }

    /** As on a real disk, where each append writes the start of its block again, as it was when first read. */
    private Disk withDirectAppends() {
        return (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> method.getName().equals("openForAppends")
                        ? new Appender(
                                disk.open((String) arguments[0]),
                                new Encoder().raw(Decoder.of(disk.readAll((String) arguments[0]))))
                        : method.invoke(disk, arguments));
    }

    private record Appender(DiskFile file, Encoder block) implements DiskFile {
        @Override
        public long size() {
            return file.size();
        }

        @Override
        public int read(long position, byte[] into, int offset, int length) {
            return file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int length) {
            block.rewind((int) position);
            file.write(0, block.raw(bytes, offset, length).array(), 0, block.size());
        }

        @Override
        public void sync() {
            file.sync();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
