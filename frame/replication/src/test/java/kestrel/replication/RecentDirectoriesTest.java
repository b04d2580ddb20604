package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class RecentDirectoriesTest {
    private static final int LANES = 300;
    /** More than it keeps, so that they displace each other. */
    private static final int BATCHES = 1000;

    @Test
    void givesEachLaneItsSliceInWhateverOrderTheBatchesAreAskedFor() {
        Random random = new Random(1);
        BatchWriter writer = new BatchWriter(LANES);
        Encoder[] batches = new Encoder[BATCHES];
        Map<List<Integer>, String> slices = new HashMap<>();
        for (int batch = 0; batch < BATCHES; batch++) {
            double share = batch % 10 == 0 ? 0 : random.nextDouble();
            for (int lane = 0; lane < LANES; lane++) {
                if (random.nextDouble() < share) {
                    String slice = batch + "/" + lane + "x".repeat(random.nextInt(150));
                    slices.put(List.of(batch, lane), slice);
                    writer.slice(lane).text(slice);
                }
            }
            writer.body.text("body");
            batches[batch] = new Encoder().raw(writer.finish(random.nextInt(1000), random.nextInt(100_000)));
        }

        RecentDirectories directories = new RecentDirectories();
        for (int i = 0; i < 50_000; i++) {
            int batch = random.nextInt(BATCHES);
            int lane = random.nextInt(LANES);
            Decoder payload = new Decoder().wrap(batches[batch]);
            boolean found = directories.narrow(batch, payload, lane);
            assertThat(found ? payload.text() : null).isEqualTo(slices.get(List.of(batch, lane)));
            assertThat(found && payload.hasRemaining()).isFalse();
        }
    }
}
