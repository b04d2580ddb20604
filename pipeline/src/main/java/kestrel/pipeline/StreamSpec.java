package kestrel.pipeline;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a consumer wants of a log.
 *
 * @param lane the slice of each entry to send, or {@link #WHOLE}
 * @param paceNanos the least time between two sends of entries; zero sends each at once
 * @param progressNanos the same for a send that only moves the cursor or the watermark
 */
public record StreamSpec(String service, int lane, long paceNanos, long progressNanos) {
    public static final int WHOLE = -1;
    /** Every copy says this often where its log ends, so that a consumer notices when the one it uses falls behind. */
    public static final long TIP_NANOS = 20_000_000;

    public StreamSpec {
        progressNanos = Math.min(Math.max(progressNanos, paceNanos), TIP_NANOS);
    }

    /** Every entry at once, and progress at leisure. */
    public static StreamSpec prompt(String service) {
        return new StreamSpec(service, WHOLE, 0, TIP_NANOS);
    }

    void write(Encoder out) {
        out.text(service).signed(lane).varint(paceNanos).varint(progressNanos);
    }

    static StreamSpec read(Decoder in) {
        return new StreamSpec(in.text(), (int) in.signed(), in.varint(), in.varint());
    }
}
