package kestrel.gateway;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.pipeline.health.Condition;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * A gateway process: the clients' way in. It forwards their requests to the funds leaders, and sends them their reports
 * from the shards' logs. It stores nothing, so a client that loses it resumes on another.
 */
public final class Gateway implements Agent {
    public static final String MOVED = "the venue has moved to its other site, so this gateway stops";

    /** The longest that {@link #leave} should be waited for. */
    public static final long LEAVING_NANOS = 18_000_000_000L;

    /** How long a new gateway waits for missing shards before it serves the pairs that it can. */
    private static final long START_GRACE_NANOS = 2_000_000_000;

    private final Platform platform;
    private final Backend backend;
    private final BinaryApi api;
    private final Lease lease;
    private volatile @Nullable Services services;
    private BooleanSupplier isDegraded = () -> false;
    private BooleanSupplier isStalled = () -> false;
    private long graceEndNanos;
    private boolean live;
    private boolean stopping;
    private long drainDelayNanos;
    private @Nullable Drain drain;
    private Consumer<Runnable> otherApis = Runnable::run;
    private Consumer<Venue> venueListener = _ -> {};

    /** Listens for clients at once. It takes the mesh's stream and desk messages, and its owner steps the mesh. */
    public Gateway(Platform platform, Mesh mesh, Leaders leaders, Condition condition, Address address) {
        this(
                platform,
                mesh.network(),
                new MeshBackend(mesh, leaders),
                address,
                Limits.DEFAULT.withTailOfAtMost(mesh.spec().tuning().nanos(Setting.RESUME_GRACE_MS)),
                new MemoryBudget(
                        MemoryBudget.usableBytes(
                                platform.heapBytes(), mesh.spec().tuning().get(Setting.MEMORY_BYTES)),
                        mesh.spec().tls() != null,
                        platform::freeFiles));
        degradeWhile(() -> condition.degradation() != null);
        drainDelayNanos = mesh.spec().tuning().nanos(Setting.DRAIN_DELAY_MS);
        isStalled = leaders::isStalled;
        // Clients must hear of a new partition before any reply that assumes they have.
        leaders.onVenue(this::followVenue);
        // Every kind of client tries its next gateway once its connection closes.
        mesh.on(MessageType.SITE_ENDED, (_, _) -> {
            throw new ConfigurationException(MOVED);
        });
    }

    Gateway(Platform platform, Network network, Backend backend, Address address, Limits limits, MemoryBudget memory) {
        this.platform = platform;
        this.backend = backend;
        lease = new Lease(platform, backend);
        api = new BinaryApi(platform, network, address, limits, memory);
    }

    /** What the process's other APIs share with this one. */
    public MemoryBudget memory() {
        return api.memory;
    }

    /** Whether it lets clients log on. Once true it stays so, and clients hear what it cannot reach. */
    public boolean isLive() {
        return live;
    }

    /** Whether its site is a standby. It then serves nobody, and opens once that is promoted. */
    public boolean standsBy() {
        Venue venue = backend.venue();
        return venue != null && venue.sites().stage() == Sites.Stage.FOLLOWING;
    }

    /** The listener hears the venue when the gateway goes live, and at each change from then on. */
    public void onVenue(Consumer<Venue> listener) {
        venueListener = listener;
    }

    /** See {@link Freshness#confirm}. The listener hears of any newer venue first. */
    public void confirmVenue(Consumer<Boolean> answer) {
        if (services == null) {
            answer.accept(false);
        } else {
            services.freshness.confirm(answer);
        }
    }

    /** See {@link Freshness#confirmDoneChanges}. The listener hears of any newer venue first. */
    public void confirmDoneChanges(Consumer<Boolean> answer) {
        if (services == null) {
            answer.accept(false);
        } else {
            services.freshness.confirmDoneChanges(answer);
        }
    }

    /** Whether the keys that the listener has heard of may be acted on. Safe from any thread. */
    public boolean holdsLease() {
        return lease.isHeldNow();
    }

    /** Whether other gateways reach a shard's log, or after those the transfer lane's, and this one does not. Safe from any thread. */
    public boolean isCutFrom(int lane) {
        Services known = services;
        return known != null && known.reach.isCutFrom(lane);
    }

    void degradeWhile(BooleanSupplier isFoundSlow) {
        isDegraded = isFoundSlow;
    }

    boolean isOutdone() {
        return services != null && services.reach.isOutdone();
    }

    /** {@code drainApis} is called once the gateway stops, and must run its argument on this thread when the other APIs are drained. */
    public void onDrain(Consumer<Runnable> drainApis) {
        otherApis = drainApis;
    }

    /** Starts to hand its clients over, unless it has already. Returns whether that is done. */
    public boolean leave() {
        if (!stopping && live && services != null) {
            platform.note("the gateway is stopping, and hands its clients over");
            services.stopping = true;
            drain = new Drain(api, services, otherApis, drainDelayNanos, platform.nanos());
        }
        stopping = true;
        return drain == null || drain.isOver();
    }

    int pausedConnections() {
        return api.paused.size();
    }

    long resumingBytes() {
        return services == null ? 0 : services.reports.resumingBytes();
    }

    public void report(Vitals out) {
        out.add(Vital.LIVE, live || standsBy());
        // If all gateways gave up for one partition's outage, a load balancer would make it everyone's.
        boolean reachesFunds =
                services != null && (services.forwarder.unreachablePartitions() == 0 || isStalled.getAsBoolean());
        out.add(Vital.READY, live && !stopping && !isDegraded.getAsBoolean() && reachesFunds && !isOutdone());
        out.add(Vital.GATEWAY_CONNECTIONS, api.inUse);
        if (services != null) {
            out.add(Vital.GATEWAY_UNREACHABLE_PARTITIONS, services.forwarder.unreachablePartitions());
            out.add(Vital.GATEWAY_UNREACHABLE_SHARDS, services.reports.unreachableShards());
            services.stopwatch.report(out);
        }
    }

    public int connections() {
        return api.connections.size();
    }

    @Override
    public long step(long nowNanos) {
        Venue venue = backend.venue();
        api.standsBy = standsBy();
        if (venue != null && services == null && !api.standsBy) {
            services = new Services(backend, venue, lease, api.memory, api.limits, platform);
            graceEndNanos = nowNanos + START_GRACE_NANOS;
        }
        long due = IDLE;
        if (services != null) {
            followVenue();
            services.degraded = isDegraded.getAsBoolean();
            due = services.step(nowNanos);
        }
        due = Math.min(due, backend.step(nowNanos));
        if (services != null && !live && !stopping && (services.impairment() == 0 || nowNanos >= graceEndNanos)) {
            live = true;
            api.open(services);
            venueListener.accept(services.venue());
            platform.note("the gateway is open to clients");
        }
        if (drain != null) {
            due = Math.min(due, drain.step(nowNanos));
        }
        return Math.min(due, api.step(nowNanos));
    }

    private void followVenue() {
        Venue venue = backend.venue();
        if (services != null && venue != null && venue.isLaterThan(services.venue())) {
            services.configure(venue);
            if (live) {
                venueListener.accept(venue);
                api.followVenue();
            }
        }
    }
}
