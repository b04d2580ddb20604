package kestrel.simworld;

import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.platform.RarePath;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, and everything that happens in it. The seed decides the whole run.
 *
 * {@snippet :
 * World world = new World(seed);
 * Host host = world.host("funds-0");
 * Server server = host.start(platform -> new Server(platform, host.disk()));
 * world.runUntil(server::isReady, Duration.ofSeconds(5));
 * host.cutPower();
 * }
 */
public final class World {
    static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    private record Event(long nanos, long order, Runnable action) {}

    private static final Comparator<Event> BY_TIME =
            (a, b) -> a.nanos != b.nanos ? Long.compare(a.nanos, b.nanos) : Long.compare(a.order, b.order);

    final Set<Long> livingProcesses = new HashSet<>();
    long lastProcessId;

    private final PriorityQueue<Event> events = new PriorityQueue<>(BY_TIME);
    private final Map<String, Host> hosts = new LinkedHashMap<>();
    private final Map<RarePath, Long> rarePaths = new EnumMap<>(RarePath.class);
    private final SplittableRandom random;
    private final SimNetwork network;
    private @Nullable Consumer<String> trace;
    private long nanos;
    private long scheduled;
    private long fingerprint;

    public World(long seed) {
        random = new SplittableRandom(seed);
        network = new SimNetwork(this, random.split());
    }

    public long nanos() {
        return nanos;
    }

    /** What a wall clock reads that nobody has tampered with. */
    public long trueWallMicros() {
        return EPOCH_MICROS + nanos / 1000;
    }

    /** A stream of its own, so that one user's draws don't shift another's. */
    public SplittableRandom newRandom() {
        return random.split();
    }

    public SimNetwork network() {
        return network;
    }

    /** The machine with this name, made on first use. */
    public Host host(String name) {
        return hosts.computeIfAbsent(name, _ -> new Host(this, name, random.split()));
    }

    public void after(long delayNanos, Runnable action) {
        events.add(new Event(nanos + Math.max(0, delayNanos), scheduled++, action));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs until the condition holds, asking after every event, and returns whether it did within the limit. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long endNanos = nanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.nanos > endNanos) {
                nanos = endNanos;
                return false;
            }
            events.remove();
            nanos = next.nanos;
            witness(nanos);
            next.action.run();
        }
        return true;
    }

    /** Sends every process's notes, and every fault, to {@code lines}. */
    public void traceTo(Consumer<String> lines) {
        trace = lines;
    }

    public void note(String who, String message) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%10.6f %-14s %s", nanos / 1e9, who, message));
        }
    }

    public Map<RarePath, Long> rarePaths() {
        return new EnumMap<>(rarePaths);
    }

    /** A hash of every event's time and every byte sent. Two runs of one seed agree on it. */
    public long fingerprint() {
        return fingerprint;
    }

    void witness(long value) {
        fingerprint = Long.rotateLeft((fingerprint ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    void reached(RarePath path) {
        rarePaths.merge(path, 1L, Long::sum);
    }
}
