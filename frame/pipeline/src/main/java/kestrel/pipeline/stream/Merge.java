package kestrel.pipeline.stream;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.SliceReader;
import org.jspecify.annotations.Nullable;

/** Takes several streams in order of stamp, and within a stamp in a fixed order, whatever order they arrive in. */
public final class Merge {
    /** What {@link #nextStamp} returns while some stream may still bring an earlier entry. */
    public static final long NOT_YET = -1;

    private Upstream[] inputs;
    private final int first;
    private @Nullable Markers markers;

    /** Within a stamp the input at {@code first} comes first, then those after it, wrapping round. */
    public Merge(List<Upstream> inputs, int first) {
        this.inputs = inputs.toArray(Upstream[]::new);
        this.first = first;
    }

    @FunctionalInterface
    public interface Sink {
        void accept(int source, long stamp, Decoder entry);
    }

    /** Changes the inputs after a slice that is a marker. */
    @FunctionalInterface
    public interface Markers {
        /** It takes the marker from its input. Returns all inputs. */
        List<Upstream> follow(Upstream marked);
    }

    /**
     * For a lane. The entry at which a log starts or ends says so itself, so every twin and every replay changes its inputs at
     * the same place, whatever they have heard of the venue.
     */
    public void followMarkers(Markers follower) {
        markers = follower;
    }

    public long nextStamp() {
        long earliest = Long.MAX_VALUE;
        long known = Long.MAX_VALUE;
        for (Upstream input : inputs) {
            if (input.hasNext()) {
                earliest = Math.min(earliest, input.stamp());
            } else {
                known = Math.min(known, input.watermark());
            }
        }
        return earliest <= known ? earliest : NOT_YET;
    }

    /** Gives every entry with the stamp from {@link #nextStamp}, and returns their size. */
    public int take(long stamp, Sink sink) {
        int bytes = 0;
        for (int i = 0; i < inputs.length; i++) {
            int source = i + first < inputs.length ? i + first : i + first - inputs.length;
            Upstream input = inputs[source];
            if (input.hasNext() && input.stamp() == stamp) {
                Decoder entry = input.entry();
                bytes += entry.remaining();
                Markers follower = markers != null && SliceReader.isMarker(entry) ? markers : null;
                sink.accept(source, stamp, entry);
                if (follower == null) {
                    input.advance();
                } else {
                    inputs = follower.follow(input).toArray(Upstream[]::new);
                }
            }
        }
        return bytes;
    }

    /** Every entry with a stamp up to this has been taken. */
    public long watermark() {
        long watermark = Long.MAX_VALUE;
        for (Upstream input : inputs) {
            watermark = Math.min(watermark, input.watermark());
        }
        return watermark;
    }
}
