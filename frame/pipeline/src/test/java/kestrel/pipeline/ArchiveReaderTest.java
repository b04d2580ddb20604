package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.log.Segments;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveReaderTest {
    /** A bucket's quick listing lacks what another process has stored among the older objects. */
    @Test
    void nothingIsAGapUntilAFullListingLacksIt() {
        SimDisk disk = new SimDisk(new SplittableRandom(1));
        Log.create(new Folder(disk, StampLog.FUNDS, 1), 1, new Encoder().u8(1));
        AtomicBoolean isStale = new AtomicBoolean(true);
        Disk bucket = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    isStale.compareAndSet(method.getName().equals("forgetListing"), false);
                    return isStale.get() && method.getName().equals("list")
                            ? List.of()
                            : method.invoke(disk, arguments);
                });
        ArchiveReader reader = new ArchiveReader(Archive.ofTail(new Folder(bucket, StampLog.FUNDS, 1), "a"));
        ArchivePolicy policy = new ArchivePolicy(false, Tuning.DEFAULT, ArchiveScope.ALL, 0, 0);

        assertThat(reader.check(policy, Cursor.START, Long.MAX_VALUE).first().position())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBucketThatHasDroppedAllOfAQuietLogLacksItOnlyIfItHasNotExpired(boolean hasExpired) {
        Folder log = new Folder(new SimDisk(new SplittableRandom(1)), "shard-0", 1);
        Log.create(log, Stamp.at(100), new Encoder().u8(1));
        Disk bucket = emptyBucket();
        ArchiveReader reader = new ArchiveReader(Archive.ofTail(new Folder(bucket, "shard-0", 1), "a"));
        ArchivePolicy policy = new ArchivePolicy(false, Tuning.DEFAULT, ArchiveScope.ALL, hasExpired ? 101 : 100, 0);

        Cursor first = reader.start(policy, Cursor.START, new Segments(log)).cursor();

        assertThat(reader.check(policy, first, Long.MAX_VALUE).first().position() > 0)
                .isEqualTo(hasExpired);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 6, 7})
    void aBucketMissesItsFirstObjectsFromTheOldestThatHasNotExpired(int firstDayKept) {
        Folder objects = new Folder(emptyBucket(), StampLog.FUNDS, 1);
        Archive archive = Archive.ofTail(objects, "a");
        Rig rig = new Rig(1);
        StampLog stampLog = rig.stampLog("a", StampLog.FUNDS);
        List<Cursor> days = new ArrayList<>(List.of(Cursor.START));
        for (int day = 1; day <= 9; day++) {
            stampLog.record(LongStream.of(Stamp.at(TimeUnit.DAYS.toMicros(day))));
            rig.runMillis(1000);
            Segments log = Objects.requireNonNull(stampLog.store().log()).segments();
            days.add(Objects.requireNonNull(archive.extend(log, days.getLast(), stampLog.visible(), new Block(512))));
        }
        ArchiveLandmarks landmarks = new ArchiveLandmarks(archive, stampLog.host.folder("marks"), 0);
        landmarks.survey(new ArchivePolicy(false, Tuning.DEFAULT, ArchiveScope.ALL, 0, 0));

        ArchivePolicy later =
                new ArchivePolicy(false, Tuning.DEFAULT, ArchiveScope.ALL, TimeUnit.DAYS.toMicros(firstDayKept), 0);
        ArchiveReader.Start seventhDay = new ArchiveReader.Start(days.get(6), false);
        assertThat(landmarks.expected(later, seventhDay).cursor()).isEqualTo(days.get(firstDayKept - 1));
    }

    private static Disk emptyBucket() {
        SimDisk empty = new SimDisk(new SplittableRandom(1));
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> method.getName().equals("canChangeFiles")
                        ? false
                        : MethodHandles.lookup().unreflect(method).bindTo(empty).invokeWithArguments(arguments));
    }
}
