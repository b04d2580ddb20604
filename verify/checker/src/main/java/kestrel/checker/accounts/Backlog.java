package kestrel.checker.accounts;

import java.nio.ByteBuffer;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Sink;
import kestrel.checker.recording.Varints;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Compact storage for the {@link Effect}s that the {@link AccountStage}'s sweep will not reach for a while, as during
 * an outage. They are packed to about a quarter of their size, in one parcel for each span of ticks.
 */
final class Backlog {
    private static final int MAX_EFFECT_BYTES = Effect.WORDS * Varints.MAX_BYTES;

    /** Each word is kept as its difference from the same word of the effect before. */
    private static final class Parcel {
        final long[] previous = new long[Effect.WORDS];
        ByteBuffer packed = ByteBuffer.allocate(0);
    }

    private final Long2ObjectHashMap<Parcel> parcels = new Long2ObjectHashMap<>();
    private final int spanBits;
    private long bytes;

    Backlog(int spanTicks) {
        spanBits = Integer.numberOfTrailingZeros(spanTicks);
    }

    /** Whether a sweep that stands at {@code now} has yet to take the parcel of this tick. */
    boolean isAhead(long tick, long now) {
        return tick >> spanBits > now >> spanBits;
    }

    long bytes() {
        return bytes;
    }

    void add(long[] words, int at) {
        Parcel parcel = parcels.computeIfAbsent(words[at + Header.TICK] >> spanBits, (long _) -> new Parcel());
        if (parcel.packed.remaining() < MAX_EFFECT_BYTES) {
            int more = MAX_EFFECT_BYTES + parcel.packed.capacity() / 4;
            parcel.packed = ByteBuffer.allocate(parcel.packed.capacity() + more).put(parcel.packed.flip());
            bytes += more;
        }
        for (int word = 0; word < Effect.WORDS; word++) {
            Varints.putSigned(parcel.packed, words[at + word] - parcel.previous[word]);
            parcel.previous[word] = words[at + word];
        }
    }

    /** Hands over, and forgets, the effects of the span that starts at this tick, if one does. */
    void take(long tick, Sink sink) {
        Parcel parcel = Long.numberOfTrailingZeros(tick) >= spanBits ? parcels.remove(tick >> spanBits) : null;
        if (parcel == null) {
            return;
        }
        bytes -= parcel.packed.capacity();
        long[] words = new long[Effect.WORDS];
        for (parcel.packed.flip(); parcel.packed.hasRemaining(); sink.accept(words, 0)) {
            for (int word = 0; word < Effect.WORDS; word++) {
                words[word] += Varints.getSigned(parcel.packed);
            }
        }
    }
}
