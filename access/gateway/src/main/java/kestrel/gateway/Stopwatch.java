package kestrel.gateway;

import java.util.Arrays;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.Request;

/**
 * Samples a gateway's latency for its metrics: it counts requests, and times one in every two milliseconds from its
 * forwarding to its first result. It reads no clock and allocates nothing. A result costs one look at a table of 2 KiB.
 */
final class Stopwatch {
    private static final long[] BOUNDS_MICROS = {
        200, 300, 500, 700, 1000, 1500, 2000, 3000, 5000, 7000, 10_000, 15_000, 20_000, 30_000, 50_000, 100_000,
        200_000, 300_000, 500_000, 1_000_000, 2_000_000, 5_000_000
    };
    private static final int SLOT_BITS = 8;
    private static final long GAP_NANOS = 2_000_000;
    /** A request that was not accepted has no result, and its id may be used again. */
    private static final long FORGET_NANOS = 10_000_000_000L;

    private static final long SCATTER = 0x9E37_79B9_7F4A_7C15L;
    private static final long NONE = 0;

    private final long[] keys = new long[1 << SLOT_BITS];
    private final long[] startedNanos = new long[1 << SLOT_BITS];
    private final long[] counts = new long[BOUNDS_MICROS.length + 1];
    private long sumMicros;
    private long requests;
    private long latestKey = NONE;
    private long nowNanos;
    private long sampleNanos;

    void onForwarded(int count, Request last) {
        if (count > 0) {
            requests += count;
            latestKey = keyOf(last.account, last.clientOrderId);
        }
    }

    /** Call it in each turn, after the forwarding and before the results. */
    void step(long turnNanos) {
        nowNanos = turnNanos;
        if (latestKey != NONE && nowNanos >= sampleNanos) {
            int slot = slotOf(latestKey);
            // An older sample keeps its place, or the slowest requests would be the ones left out.
            if (keys[slot] == NONE || nowNanos - startedNanos[slot] > FORGET_NANOS) {
                keys[slot] = latestKey;
                startedNanos[slot] = nowNanos;
                sampleNanos = nowNanos + GAP_NANOS;
            }
        }
        latestKey = NONE;
    }

    void onResult(long account, long clientOrderId) {
        long key = keyOf(account, clientOrderId);
        if (keys[slotOf(key)] == key) {
            stop(slotOf(key));
        }
    }

    void report(Vitals out) {
        out.add(Vital.GATEWAY_REQUESTS_TOTAL, requests);
        for (int i = 0; i < counts.length; i++) {
            out.add(
                    Vital.GATEWAY_RESULT_BUCKET,
                    i < BOUNDS_MICROS.length ? Long.toString(BOUNDS_MICROS[i]) : "",
                    counts[i]);
        }
        out.add(Vital.GATEWAY_RESULT_SUM_SECONDS, sumMicros);
    }

    private void stop(int slot) {
        keys[slot] = NONE;
        long nanos = nowNanos - startedNanos[slot];
        if (nanos <= FORGET_NANOS) {
            int found = Arrays.binarySearch(BOUNDS_MICROS, nanos / 1000);
            counts[found >= 0 ? found : -found - 1]++;
            sumMicros += nanos / 1000;
        }
    }

    private static long keyOf(long account, long clientOrderId) {
        return (account * SCATTER + clientOrderId) * SCATTER | 1;
    }

    private static int slotOf(long key) {
        return (int) (key >>> (Long.SIZE - SLOT_BITS));
    }
}
