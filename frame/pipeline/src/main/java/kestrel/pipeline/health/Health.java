package kestrel.pipeline.health;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What each process tells the funds members about itself.
 *
 * @param liveServices the placement indexes of the derived services that it runs and that have caught up
 * @param wholeServices those of them that are {@link ReplicaIntegrity#VERIFIED}, or would be but for a shard's archive
 * @param lacksOnlyArchive whether it runs settlement, which is live and would be verified but for its archive
 * @param shortOfDisk whether its own logs are taking up its room, so that no more orders may be added to them
 */
public record Health(
        boolean shortOfDisk,
        List<Integer> liveServices,
        List<Integer> wholeServices,
        boolean lacksOnlyArchive,
        @Nullable Degradation degradation) {
    public void write(Encoder out) {
        out.flag(shortOfDisk).list(liveServices, (index, item) -> item.varint(index));
        out.list(wholeServices, (index, item) -> item.varint(index));
        Degradation.write(degradation, out.flag(lacksOnlyArchive));
    }

    public static Health read(Decoder in) {
        return new Health(in.flag(), in.list(Decoder::count), in.list(Decoder::count), in.flag(), Degradation.read(in));
    }
}
