package kestrel.bench.chaos;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a scenario, apart from its traffic.
 *
 * @param time how long {@code random} and {@code long-run} go on
 * @param outage how long a victim stays away, and how long the calm lasts before and after
 * @param restingOrders the deep book of {@code snapshot-stall} and {@code replay-storm}, and the most that one key rests
 * @param lagRequests how far {@code settlement-lag} lets settlement fall behind
 * @param surge how many times the rate {@code overload} offers
 * @param nextRelease the launcher of the release that {@code rolling-upgrade} goes to
 */
public record Scale(
        Duration time,
        Duration outage,
        long restingOrders,
        long lagRequests,
        int surge,
        long linkMbit,
        @Nullable Path nextRelease) {}
