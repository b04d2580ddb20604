package kestrel.pipeline.health;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Why a process that runs is passed over. If several apply, the first is given. */
public enum Degradation {
    FULL_DISK("something else has filled its disk"),
    SLOW_DISK("its disk is much slower than its peers'"),
    BUSY_PROCESSORS("other programs have taken its processors"),
    FUNDS_LINK("its link to funds is cut, or much slower than its peers'"),
    GATEWAY_LINK("its link to the gateways is cut, or much slower than its peers'"),
    SHARD_LINK("its link to matching or settlement is cut, or much slower than its peers'"),
    SLOW_PROCESSOR("it cannot keep up, and its processor is slower than another member's");

    private static final Degradation[] ALL = values();

    private final String description;

    Degradation(String description) {
        this.description = description;
    }

    public String describe() {
        return description;
    }

    public static Encoder write(@Nullable Degradation degradation, Encoder out) {
        out.flag(degradation != null);
        return degradation == null ? out : out.code(degradation);
    }

    public static @Nullable Degradation read(Decoder in) {
        return in.flag() ? in.code(ALL) : null;
    }

    static @Nullable Degradation graver(@Nullable Degradation one, @Nullable Degradation other) {
        return one == null || (other != null && other.compareTo(one) < 0) ? other : one;
    }
}
