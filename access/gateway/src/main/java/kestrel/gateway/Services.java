package kestrel.gateway;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import kestrel.platform.Agent;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/** What every API shares, once the venue is known: keys, the way to funds, reports, and the gateway's health. */
final class Services implements Agent {

    private static final long DRAIN_CHECK_NANOS = 1_000_000;

    final Forwarder forwarder;
    final Reports reports;
    final Freshness freshness;
    final LogReachability reach;
    final Lease lease;
    final Stopwatch stopwatch = new Stopwatch();

    /** Whether funds finds this gateway much slower than the others. */
    boolean degraded;

    boolean stopping;

    /** See {@link GatewayMessage.Dedicated}. */
    int dedicatedPartition;

    private final Backend backend;
    private final Map<String, Key> keys = new HashMap<>();
    private Venue venue;

    Services(Backend backend, Venue venue, Lease lease, MemoryBudget memory, Limits limits, Platform platform) {
        this.backend = backend;
        this.lease = lease;
        this.venue = venue;
        forwarder = new Forwarder(backend, venue.listing().partitions(), stopwatch, memory.linksBytes());
        reports = new Reports(
                backend,
                venue.listing().shards(),
                stopwatch,
                newProbe(() -> reachedPartition(0)),
                memory.catchUpBytes(),
                limits.tail().toNanos(),
                platform);
        freshness = new Freshness(backend, forwarder, () -> reachedPartition(1));
        reach = new LogReachability(backend, ledger() + 1, this::reachedLogs);
        backend.start(forwarder);
        configure(venue);
    }

    Probe newProbe(IntSupplier partitionToAsk) {
        return new Probe(backend, forwarder, partitionToAsk);
    }

    Venue venue() {
        return venue;
    }

    void configure(Venue next) {
        venue = next;
        dedicatedPartition = backend.dedicatedPartition(next.listing().partitions());
        forwarder.setPartitions(next.listing().partitions());
        reports.onListing(next.listing());
        keys.clear();
        next.keys().forEach(key -> keys.put(key.id(), key));
    }

    @Nullable
    Key authenticate(String keyId, String secret) {
        Key key = keys.get(keyId);
        return key != null && key.matches(secret) ? key : null;
    }

    boolean isCurrent(Key key) {
        return key.equals(keys.get(key.id()));
    }

    /** Zero while every funds leader and shard is reached, about as quickly as by other gateways. Clients move to a gateway with a lower number. */
    int impairment() {
        int partitions = Math.max(forwarder.unreachablePartitions(), lease.isHeld() ? 0 : 1);
        // No order waits for the last two logs, so clients are spared the search while every gateway lacks them.
        int others = (reach.isCutFrom(ledger() - 1) ? 1 : 0) + (reach.isCutFrom(ledger()) ? 1 : 0);
        return partitions * GatewayMessage.Status.PARTITION_IMPAIRMENT
                + reach.weigh(reports.unreachableShards(), venue.listing().shards())
                + others
                + (degraded ? 1 : 0);
    }

    /** None unless it is fit to take clients. */
    BitSet logsToOffer() {
        return lease.isHeld() && !degraded && !stopping && forwarder.unreachablePartitions() == 0
                ? reachedLogs()
                : new BitSet();
    }

    private int ledger() {
        return venue.listing().lanes();
    }

    BitSet reachedLogs() {
        BitSet reached = reports.reachedLogs();
        reached.set(ledger(), backend.reachesLedger());
        return reached;
    }

    /** The first partition, if none is reached from that one on. */
    private int reachedPartition(int least) {
        return IntStream.range(least, venue.listing().partitions())
                .filter(backend::reachesFunds)
                .findFirst()
                .orElse(0);
    }

    @Override
    public long step(long nowNanos) {
        stopwatch.step(nowNanos);
        forwarder.fills.step(nowNanos);
        long due = Math.min(freshness.step(nowNanos), lease.step(nowNanos));
        due = Math.min(due, reach.step(nowNanos));
        if (lease.isHeld()) {
            due = Math.min(due, reports.step(nowNanos));
        }
        return forwarder.resumeCallers(nowNanos) ? Math.min(due, nowNanos + DRAIN_CHECK_NANOS) : due;
    }
}
