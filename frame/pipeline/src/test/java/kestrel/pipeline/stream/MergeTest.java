package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import kestrel.log.Cursor;
import kestrel.pipeline.Rig;
import kestrel.pipeline.StampLog;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class MergeTest {
    private record Taken(long stamp, int source) {}

    @Test
    void waitsUntilAnIdleInputHasPassedTheStamp() {
        Merging merging = new Merging(1);
        merging.stampLogs.get(0).record(LongStream.of(5, 9));
        merging.stampLogs.get(1).promise(9);
        merging.stampLogs.get(2).promise(4);
        merging.rig.runMillis(500);
        assertThat(merging.taken).isEmpty();
        assertThat(merging.merge.watermark()).isEqualTo(4);

        merging.stampLogs.get(2).promise(5);
        merging.rig.runMillis(500);
        assertThat(merging.taken).containsExactly(new Taken(5, 0));
        assertThat(merging.merge.watermark()).isEqualTo(5);
    }

    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void ordersByStampAndThenFromTheFirstInputWhateverArrivesWhen(@ForAll long seed) {
        Merging merging = new Merging(seed);
        SplittableRandom random = new SplittableRandom(seed);
        List<Taken> expected = new ArrayList<>();
        for (long stamp = 1; stamp <= 100; stamp++) {
            for (int source : new int[] {2, 0, 1}) {
                if (random.nextBoolean()) {
                    merging.stampLogs.get(source).record(LongStream.of(stamp));
                    expected.add(new Taken(stamp, source));
                }
                merging.stampLogs.get(source).promise(stamp);
            }
            merging.rig.world.host(Rig.NAMES.get(random.nextInt(3))).pause(Duration.ofMillis(random.nextInt(100)));
            merging.rig.runMillis(random.nextInt(30));
        }
        merging.rig.await(() -> merging.merge.watermark() == 100);

        assertThat(merging.taken).isEqualTo(expected);
    }

    private static final class Merging {
        final Rig rig;
        final List<StampLog> stampLogs = new ArrayList<>();
        final List<Taken> taken = new ArrayList<>();
        final Merge merge;

        Merging(long seed) {
            rig = new Rig(seed);
            for (String name : Rig.NAMES) {
                stampLogs.add(rig.stampLog(name, name));
            }
            Upstreams upstreams = rig.tool(this::take);
            merge = new Merge(
                    Rig.NAMES.stream()
                            .map(name -> upstreams.open(StreamSpec.prompt(name), List.of(name), Cursor.START))
                            .toList(),
                    2);
        }

        private void take() {
            for (long next = merge.nextStamp(); next != Merge.NOT_YET; next = merge.nextStamp()) {
                merge.take(next, (source, stamp, _) -> taken.add(new Taken(stamp, source)));
            }
        }
    }
}
