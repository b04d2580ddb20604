package kestrel.pipeline.stream;

import java.util.Arrays;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.protocol.Decoder;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import org.jspecify.annotations.Nullable;

/** Takes several streams in order of stamp, and within a stamp in a fixed order, whatever order they arrive in. */
public final class Merge {
    /** What {@link #nextStamp} returns while some stream may still bring an earlier entry. */
    public static final long NOT_YET = -1;

    private Upstream[] inputs;
    private final int first;
    private @Nullable Forks forks;

    /** Within a stamp the input at {@code first} comes first, then those after it, wrapping round. */
    public Merge(List<Upstream> inputs, int first) {
        this.inputs = inputs.toArray(Upstream[]::new);
        this.first = first;
    }

    @FunctionalInterface
    public interface Sink {
        void accept(int source, long stamp, Decoder entry);
    }

    /** Opens the log of a funds partition that has been added. */
    @FunctionalInterface
    public interface Forks {
        Upstream open(int partition, Cursor start);
    }

    /**
     * For a merge of the funds logs. The entry at which a new one starts says so itself, so every twin and every replay takes it
     * in at the same place, whatever they have heard of the venue.
     */
    public void followForks(Forks opener) {
        forks = opener;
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
        Upstream forked = null;
        for (int i = 0; i < inputs.length; i++) {
            int source = i + first < inputs.length ? i + first : i + first - inputs.length;
            Upstream input = inputs[source];
            if (input.hasNext() && input.stamp() == stamp) {
                Decoder entry = input.entry();
                bytes += entry.remaining();
                if (forks != null && SliceReader.forkedPartition(entry) == inputs.length) {
                    forked = forks.open(inputs.length, input.entryEnd());
                    forked.skipTo(Split.firstStamp(stamp, inputs.length));
                }
                sink.accept(source, stamp, entry);
                input.advance();
            }
        }
        if (forked != null) {
            inputs = Arrays.copyOf(inputs, inputs.length + 1);
            inputs[inputs.length - 1] = forked;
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
