package kestrel.audit;

import java.util.BitSet;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Decoder;
import kestrel.protocol.SliceReader;

/**
 * Tracks which upstream logs a lane reads while a tool replays it. A partition's fork opens a new one, and a handover
 * to the order log closes one. The numbers are those of {@link Wiring#inputs}.
 */
public final class LaneSources {
    private final BitSet open = new BitSet();

    public LaneSources(Wiring wiring, int lane, SnapshotHeader from) {
        int orderLog = wiring.venue().listing().partitions();
        open.set(orderLog);
        int met = Math.max(
                wiring.firstInputs(lane), from.stamp() == 0 ? 0 : from.inputs().size());
        for (int partition = 0; partition < Math.min(met, orderLog); partition++) {
            open.set(partition, !LaneCursors.isHandedOver(wiring.inputCursor(lane, from, partition)));
        }
    }

    public boolean isOpen(int source) {
        return open.get(source);
    }

    /** For each slice that the lane takes. It reads nothing. */
    public void follow(int source, Decoder slice) {
        if (SliceReader.isHandover(slice)) {
            open.clear(source);
        } else if (SliceReader.isMarker(slice)) {
            open.set(SliceReader.forkedPartition(slice));
        }
    }
}
