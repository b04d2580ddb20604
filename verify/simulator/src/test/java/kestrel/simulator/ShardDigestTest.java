package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import org.junit.jupiter.api.Test;

/** What a shard of a venue with two partitions sends to a consumer that wants only the first one's accounts. */
class ShardDigestTest extends FixScene {
    ShardDigestTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @Test
    void nothingIsCutForAConsumerThatKnowsOfMoreOrFewerPartitions() {
        ann.send(buy("22", 2, 2, 10)).expectOnly("150=0");
        bob.send(buy("99", BOB, 2, 10)).expectOnly("150=0");
        StreamSpec all = StreamSpec.prompt(ServiceNames.shard(0));
        List<Integer> whole = entrySizes(all);

        assertThat(entrySizes(all.only(1, 2))).hasSameSizeAs(whole).isNotEqualTo(whole);
        assertThat(entrySizes(all.only(1, 1))).isEqualTo(whole);
        assertThat(entrySizes(all.only(1, 3))).isEqualTo(whole);
    }

    private List<Integer> entrySizes(StreamSpec spec) {
        List<String> twins =
                cluster.holders(spec.service()).stream().map(Machine::name).toList();
        List<Upstream> opened = new ArrayList<>();
        cluster.watcher.post(() -> opened.add(cluster.inspector.open(spec, twins, Cursor.START)));
        run(200);

        List<Integer> sizes = new ArrayList<>();
        for (Upstream stream = opened.getFirst(); stream.hasNext(); stream.advance()) {
            sizes.add(stream.entry().remaining());
        }
        return sizes;
    }
}
