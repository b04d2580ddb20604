package kestrel.funds.operations;

import java.util.HashMap;
import java.util.Map;
import kestrel.funds.Waiters;

/**
 * A rate limit on the freezes and unfreezes of each firm's key. Each makes a new version of the venue's configuration,
 * which is logged whole and sent to every process, so one firm could otherwise slow the whole venue.
 */
final class FirmPace {
    /** What a version costs beside its bytes. */
    private static final long VERSION_BYTES = 8192;

    /** A freeze may be urgent, and a key soon runs out of accounts to freeze unless it unfreezes them. */
    private static final long FREEZE_NANOS_PER_BYTE = 500;

    private static final long UNFREEZE_NANOS_PER_BYTE = 4000;
    private static final long AHEAD_NANOS = 100_000_000;

    private record Kind(long keyTag, boolean freezes) {}

    private final Waiters clock;
    private final Map<Kind, Long> paidAtNanos = new HashMap<>();

    FirmPace(Waiters clock) {
        this.clock = clock;
    }

    boolean allows(long keyTag, boolean freezes) {
        return clock.hasPassed(paidAtNanos.getOrDefault(new Kind(keyTag, freezes), 0L) - AHEAD_NANOS);
    }

    void charge(long keyTag, boolean freezes, int venueBytes) {
        Kind kind = new Kind(keyTag, freezes);
        long nanos = (VERSION_BYTES + venueBytes) * (freezes ? FREEZE_NANOS_PER_BYTE : UNFREEZE_NANOS_PER_BYTE);
        paidAtNanos.put(kind, Math.max(clock.now(), paidAtNanos.getOrDefault(kind, 0L)) + nanos);
    }
}
