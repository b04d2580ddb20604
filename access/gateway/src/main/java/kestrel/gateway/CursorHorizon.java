package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Detects a resuming client's cursor that lies beyond the end of the logs, which would otherwise wait for reports in
 * silence. Usually such a cursor is only ahead of this gateway. So funds is asked how far the shards have got, behind a
 * barrier that covers every report told. A cursor that is still ahead once the gateway has read that far names entries
 * which this history does not have.
 */
final class CursorHorizon implements Agent {
    /** A gateway is usually only a moment behind the one that a client comes from. */
    private static final long FIRST_WAIT_NANOS = 20_000_000;
    /** Between calls, and for an entry without a request, which the barrier does not cover, to arrive. */
    private static final long PAUSE_NANOS = 250_000_000;
    /** While funds or a shard is away nothing can be proven, and the client should be able to use the rest. */
    private static final long HOLD_NANOS = 2_000_000_000;

    private static final long CHECK_NANOS = 2_000_000;

    private final IntFunction<Backend.ShardStream> liveStreams;
    private final IntSupplier partitionToAsk;
    private final List<Claim> claims = new ArrayList<>();
    private long checkNanos;

    CursorHorizon(IntFunction<Backend.ShardStream> liveStreams, IntSupplier partitionToAsk) {
        this.partitionToAsk = partitionToAsk;
        this.liveStreams = liveStreams;
    }

    /** Sets {@link Subscription#inDoubt} for a while, if the cursor is ahead of what the gateway has read. */
    void check(Subscription subscription, Function<Caller, Forwarder.Route> toFunds) {
        Claim claim = new Claim(subscription, toFunds);
        if (!claim.isReached()) {
            subscription.inDoubt = claim.isAheadOfOpenStream();
            claims.add(claim);
        }
    }

    @Override
    public long step(long nowNanos) {
        if (!claims.isEmpty() && nowNanos >= checkNanos) {
            checkNanos = nowNanos + CHECK_NANOS;
            claims.removeIf(claim -> claim.step(nowNanos));
        }
        return claims.isEmpty() ? IDLE : checkNanos;
    }

    private final class Claim implements Caller {
        private final Subscription subscription;
        private final ReportCursor claimed;
        private final Function<Caller, Forwarder.Route> toFunds;
        private Forwarder.@Nullable Route route;
        private List<Long> reachedStamps = List.of();
        private boolean asking;
        private long sinceNanos = -1;
        private long dueNanos;

        Claim(Subscription subscription, Function<Caller, Forwarder.Route> toFunds) {
            this.subscription = subscription;
            this.toFunds = toFunds;
            claimed = subscription.cursor.copy();
        }

        /** Returns true once it is settled. */
        boolean step(long nowNanos) {
            if (sinceNanos < 0) {
                sinceNanos = nowNanos;
                dueNanos = nowNanos + FIRST_WAIT_NANOS;
            }
            boolean settled = subscription.closed || isReached();
            if (!settled && nowNanos >= dueNanos) {
                dueNanos = nowNanos + PAUSE_NANOS;
                settled = reachedStamps.isEmpty() ? ask() : judge();
            }
            if (subscription.inDoubt && !subscription.closed && (settled || nowNanos - sinceNanos > HOLD_NANOS)) {
                subscription.inDoubt = false;
                subscription.sink.onStarted();
            }
            if (settled && route != null) {
                route.close();
            }
            return settled;
        }

        boolean isReached() {
            for (int place = 0; place < subscription.feeds.length; place++) {
                if (isAhead(place)) {
                    return false;
                }
            }
            return true;
        }

        boolean isAheadOfOpenStream() {
            return places().anyMatch(place -> liveStreams.apply(place).isOpen() && isAhead(place));
        }

        @Override
        public void onFunds(int partition, Decoder message) {
            asking = false;
            if (Reply.read(message) instanceof Reply.Progress progress) {
                reachedStamps = new ArrayList<>(progress.appliedStamps());
                reachedStamps.add(progress.laneStamp());
            }
        }

        @Override
        public void onReattach(int partition) {
            asking = false;
        }

        @Override
        public void onBackPressure(boolean paused) {}

        private boolean ask() {
            if (!asking) {
                Encoder call = new Encoder();
                new Call.ReadProgress(1).write(call);
                route = route == null ? toFunds.apply(this) : route;
                asking = route.forward(partitionToAsk.getAsInt(), new Decoder().wrap(call));
            }
            return false;
        }

        private boolean judge() {
            int place = places().filter(this::isProvenAhead).findFirst().orElse(-1);
            if (place >= 0) {
                subscription.sink.onAheadOfLog(place);
            }
            return place >= 0;
        }

        private boolean isProvenAhead(int place) {
            Backend.ShardStream live = liveStreams.apply(place);
            return isAhead(place)
                    && live.isOpen()
                    && live.isReachable()
                    && live.watermark() >= reachedStamps.get(place);
        }

        private boolean isAhead(int place) {
            Backend.ShardStream live = liveStreams.apply(place);
            return claimed.position(place) > (live.isOpen() ? live.position() : 0);
        }

        private IntStream places() {
            return IntStream.range(0, subscription.feeds.length);
        }
    }
}
