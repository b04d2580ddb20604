package kestrel.marketdata;

import java.util.Objects;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a market data reader is up to date: that it has taken all that a shard's log held at a given time. A twin
 * that is cut off from funds stays live and looks like a quiet market, so one twin's word is not enough. It takes that
 * of every twin, or else that of funds.
 */
final class Freshness {
    static final long NEVER = Long.MIN_VALUE;

    private static final long RETRY_NANOS = 50_000_000;

    /** A position or a stamp that the log had not passed at a time. */
    private record Mark(long end, long nanos) {}

    private final Upstream log;
    private final Leaders leaders;
    private @Nullable Mark twinsPosition;
    private @Nullable Mark fundsStamp;
    private long askNanos;
    private long freshNanos = NEVER;

    Freshness(Upstream log, Leaders leaders) {
        this.log = log;
        this.leaders = leaders;
    }

    /** Call it in each turn in which somebody waits. Returns the latest time as of which all has been taken. */
    long check(long nowNanos) {
        passMarks();
        if (log.hasAllCopiesLive()) {
            twinsPosition = twinsPosition == null ? new Mark(log.tip(), nowNanos) : twinsPosition;
            passMarks();
        } else if (nowNanos >= askNanos) {
            askNanos = nowNanos + RETRY_NANOS;
            askFunds(nowNanos);
        }
        return freshNanos;
    }

    private void passMarks() {
        if (twinsPosition != null && log.position() >= twinsPosition.end) {
            freshNanos = Math.max(freshNanos, twinsPosition.nanos);
            twinsPosition = null;
        }
        if (fundsStamp != null && log.watermark() >= fundsStamp.end) {
            freshNanos = Math.max(freshNanos, fundsStamp.nanos);
            fundsStamp = null;
            askNanos = 0;
        }
    }

    /** Shards read the order log if there is one, so a partition that is away hides nothing from them. */
    private void askFunds(long nowNanos) {
        int partitions = Objects.requireNonNull(leaders.venue()).ownership().partitions();
        Link leader = leaders.leader(partitions > 1 ? ClusterSpec.ORDER : 0);
        if (leader == null) {
            return;
        }
        leader.call(MessageType.ASK_LAST_STAMP, new Encoder(0), answer -> {
            long stamp = answer == null ? 0 : answer.i64();
            if (stamp > 0) {
                // A mark stays until it is passed, or a busy shard might never reach one.
                fundsStamp = fundsStamp == null ? new Mark(stamp, nowNanos) : fundsStamp;
                leaders.demand(fundsStamp.end);
            }
        });
    }
}
