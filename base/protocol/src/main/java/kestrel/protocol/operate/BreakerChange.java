package kestrel.protocol.operate;

import static java.util.Objects.requireNonNullElse;

import kestrel.protocol.Breaker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Some of a breaker's terms. Those that are null stay, or have their defaults if the breaker was off. Zero bps turns it off. */
public record BreakerChange(
        @Nullable Integer bps,
        @Nullable Integer windowMillis,
        @Nullable Integer pauseMillis) {
    public static final BreakerChange NONE = new BreakerChange(null, null, null);

    static BreakerChange read(Decoder in) {
        return new BreakerChange(
                in.flag() ? in.count() : null, in.flag() ? in.count() : null, in.flag() ? in.count() : null);
    }

    void write(Encoder out) {
        ChangeGuards.write(bps, out);
        ChangeGuards.write(windowMillis, out);
        ChangeGuards.write(pauseMillis, out);
    }

    /** The result has yet to be checked. */
    public Breaker applyTo(Breaker now) {
        int nextBps = requireNonNullElse(bps, now.bps());
        Breaker rest = nextBps == 0 ? Breaker.NONE : now.isOn() ? now : Breaker.DEFAULT;
        return new Breaker(
                nextBps,
                requireNonNullElse(windowMillis, rest.windowMillis()),
                requireNonNullElse(pauseMillis, rest.pauseMillis()));
    }
}
