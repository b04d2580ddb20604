package kestrel.pipeline.health;

import java.util.List;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;

/**
 * What a process tells the funds members of its memory.
 *
 * @param heapBytes what it can count on: its heap, or its share of the host if that is less
 */
public record MemoryUse(long heapBytes, List<Twin> twins) {
    /** The size of the state at a placement index, and for a shard its {@link kestrel.state.DerivedMachine#orderPlaces}. */
    public record Twin(int service, long bytes, BookUse places) {
        private static final int PRECISE_BITS = 4;

        /** So that a growing state makes few reports, bytes are rounded up by at most an eighth, and places down by less. */
        public static Twin about(int service, long bytes, BookUse places) {
            long step = Math.max(1 << 20, Long.highestOneBit(bytes) >> (PRECISE_BITS - 1));
            return new Twin(
                    service,
                    Math.ceilDiv(bytes, step) * step,
                    new BookUse(roundDown(places.made()), roundDown(places.taken())));
        }

        private static BookPlaces roundDown(BookPlaces places) {
            return new BookPlaces(roundDown(places.orders()), roundDown(places.notes()));
        }

        private static long roundDown(long places) {
            long step = Math.max(1024, Long.highestOneBit(places) >> (PRECISE_BITS + 1));
            return places / step * step;
        }
    }

    public static long heapBytes(Platform platform, Tuning tuning) {
        long share = tuning.get(Setting.MEMORY_BYTES);
        return Math.min(platform.heapBytes(), share == 0 ? Long.MAX_VALUE : share);
    }

    public void write(Encoder out) {
        out.i64(heapBytes).list(twins, (twin, item) -> {
            item.varint(twin.service).varint(twin.bytes);
            for (BookPlaces places : List.of(twin.places.made(), twin.places.taken())) {
                item.varint(places.orders()).varint(places.notes());
            }
        });
    }

    public static MemoryUse read(Decoder in) {
        return new MemoryUse(
                in.i64(),
                in.list(item ->
                        new Twin(item.count(), item.varint(), new BookUse(readPlaces(item), readPlaces(item)))));
    }

    private static BookPlaces readPlaces(Decoder in) {
        return new BookPlaces(in.varint(), in.varint());
    }
}
