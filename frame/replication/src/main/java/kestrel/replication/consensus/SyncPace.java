package kestrel.replication.consensus;

import kestrel.log.Log;
import kestrel.pipeline.Host;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;

/**
 * When a follower syncs. A commit needs two members, so where all three share a host, the syncs of a follower that feeds no
 * shard would only queue ahead of the two that requests wait for. It gathers its entries for a few milliseconds instead.
 */
final class SyncPace {
    private static final long GAP_NANOS = 4_000_000;
    private static final int MOST_GATHERED_BYTES = Integer.parseInt(System.getenv().getOrDefault("KP_GATHER", "64")) * 1024;

    private final Host host;
    private final String service;
    private final boolean sharesHost;
    private long flushedEnd;
    private long flushAt;

    SyncPace(Host host, String service) {
        this.host = host;
        this.service = service;
        sharesHost = !host.mesh().spec().isSpread();
    }

    /** Whether no request waits for this follower to hear of a commit. */
    boolean isAtLeisure() {
        Source source = host.source(service);
        return source == null || !host.isAwaited(source);
    }

    /** Returns when it must be called again. */
    long flush(Log log, boolean urgent, long nowNanos) {
        if (log.durable() == log.end()) {
            return Agent.IDLE;
        }
        boolean gathers = !urgent && sharesHost && isAtLeisure();
        if (gathers && nowNanos < flushAt && log.end() - flushedEnd < MOST_GATHERED_BYTES) {
            return flushAt;
        }
        if (log.end() != flushedEnd) {
            flushedEnd = log.end();
            flushAt = nowNanos + GAP_NANOS;
        }
        log.flush();
        return Agent.IDLE;
    }
}
