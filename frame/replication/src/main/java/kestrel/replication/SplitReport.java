package kestrel.replication;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Origin;
import kestrel.protocol.Split;
import org.jspecify.annotations.Nullable;

/**
 * A funds member's progress in a partition split, which it broadcasts to the other members. The leader of partition 0
 * advances the split by these reports, in {@link SplitSteps}.
 *
 * @param split the {@link Split#version} that it speaks of
 * @param life see {@link SplitSteps#life}
 * @param ready for a member that is copying, whether it has caught up; for any other, whether it leads, and after the
 *     copying also whether its partition has committed the division of the accounts
 * @param start where the new partition's own log starts, if the member knows
 */
record SplitReport(
        long split,
        Split.Stage stage,
        int partition,
        long life,
        boolean ready,
        @Nullable Origin start) {
    void write(Encoder out) {
        out.varint(split).code(stage).varint(partition).i64(life).flag(ready).flag(start != null);
        if (start != null) {
            start.write(out);
        }
    }

    static SplitReport read(Decoder in) {
        return new SplitReport(
                in.varint(),
                in.code(Split.Stage.values()),
                in.count(),
                in.i64(),
                in.flag(),
                in.flag() ? Origin.read(in) : null);
    }
}
