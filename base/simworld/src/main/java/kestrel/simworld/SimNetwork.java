package kestrel.simworld;

import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import kestrel.platform.Pacer;

/**
 * Connections that behave like TCP's. A cut loses nothing: it holds what is sent, which arrives some time after the
 * cut heals, by when both ends may have moved on to newer connections.
 */
public final class SimNetwork {
    private static final long CONNECT_TIMEOUT_NANOS = 1_000_000_000;
    private static final long MOST_RETRANSMIT_NANOS = 200_000_000;

    private record Port(SimProcess process, Supplier<Connection.Listener> listeners) {}

    private record Route(Host from, Host to) {}

    /** A machine's own link, which is a queue each way. */
    private static final class Impairment {
        final long delayNanos;
        final long bytesPerSecond;
        final long[] freeAtNanos = new long[2];

        Impairment(long delayNanos, long bytesPerSecond) {
            this.delayNanos = delayNanos;
            this.bytesPerSecond = bytesPerSecond;
        }

        long pass(boolean outward, int bytes, long fromNanos) {
            int way = outward ? 0 : 1;
            long busyNanos = bytesPerSecond == 0 ? 0 : bytes * 1_000_000_000L / bytesPerSecond;
            freeAtNanos[way] = Math.max(freeAtNanos[way], fromNanos) + busyNanos;
            return freeAtNanos[way] + (outward ? delayNanos : 0);
        }
    }

    private final World world;
    private final SplittableRandom random;
    /** For each address, the machines that listen there, the latest first. */
    private final Map<Address, List<Port>> ports = new HashMap<>();

    private final Set<Address> shared = new HashSet<>();
    private final Map<Route, Integer> cuts = new HashMap<>();
    private final Map<Host, Impairment> impairments = new HashMap<>();
    private final Set<SimConnection> open = new LinkedHashSet<>();

    /** Closed ends whose frames may still be on their way. */
    private final Set<SimConnection> draining = new LinkedHashSet<>();

    private final List<SimConnection> held = new ArrayList<>();
    private long leastGapNanos;
    private long leastDelayNanos = 30_000;
    private long mostDelayNanos = 300_000;
    private double stallChance;
    private long mostStallNanos = 1;
    private int windowBytes = 256 << 10;

    SimNetwork(World world, SplittableRandom random) {
        this.world = world;
        this.random = random;
    }

    /** The range of one-way delays. */
    public void delay(Duration least, Duration most) {
        leastDelayNanos = least.toNanos();
        mostDelayNanos = most.toNanos();
    }

    /** Holds up a share of packets, and all behind them on the same connection. */
    public void stalls(double chance, Duration most) {
        stallChance = chance;
        mostStallNanos = Math.max(1, most.toNanos());
    }

    /** How many unread bytes a connection takes before the rest count as unsent. */
    public void window(int bytes) {
        windowBytes = bytes;
    }

    /** Delays all that a machine sends, and caps its link each way. Zero lifts either. */
    public void impair(Host host, Duration delay, long bytesPerSecond) {
        if (delay.isZero() && bytesPerSecond == 0) {
            Impairment lifted = impairments.remove(host);
            if (lifted != null && lifted.bytesPerSecond > 0) {
                open.forEach(end -> end.hurry(host));
                draining.forEach(end -> end.hurry(host));
            }
        } else {
            impairments.put(host, new Impairment(delay.toNanos(), bytesPerSecond));
        }
    }

    /** When a frame that is sent now has passed the links of both machines. */
    long passedAtNanos(Host from, Host to, int bytes) {
        Impairment out = impairments.get(from);
        Impairment in = impairments.get(to);
        long leftNanos = out == null ? world.nanos() : out.pass(true, bytes, world.nanos());
        return in == null ? leftNanos : in.pass(false, bytes, leftNanos);
    }

    /** Lets several machines listen there. A caller gets the latest to do so of those that it can reach, as with a reused name. */
    public void share(Address address) {
        shared.add(address);
    }

    /** Cuts one way. Cuts stack: each needs its own {@link #heal}. */
    public void cut(Host from, Host to) {
        cuts.merge(new Route(from, to), 1, Integer::sum);
    }

    public void cutBothWays(Host one, Host other) {
        cut(one, other);
        cut(other, one);
    }

    public void heal(Host from, Host to) {
        cuts.computeIfPresent(new Route(from, to), (_, count) -> count == 1 ? null : count - 1);
        releaseHeld();
    }

    public void healAll() {
        cuts.clear();
        releaseHeld();
    }

    /** Breaks each of a machine's connections with the given chance. Both ends hear, at different times. */
    public void reset(Host host, double chance) {
        for (SimConnection end : pick(host, chance)) {
            end.reset();
        }
    }

    /** Breaks the connections between two machines. */
    public void reset(Host one, Host other) {
        open.stream()
                .filter(end -> end.host() == one && end.leadsTo(other))
                .toList()
                .forEach(SimConnection::reset);
    }

    /** Holds up what each of a machine's connections sends next, with the given chance. New connections overtake. */
    public void stall(Host host, double chance, Duration duration) {
        for (SimConnection end : pick(host, chance)) {
            end.stall(duration.toNanos());
        }
    }

    /** Holds up what one machine sends another next. */
    public void stall(Host from, Host to, Duration duration) {
        open.stream()
                .filter(end -> end.host() == from && end.leadsTo(to))
                .forEach(end -> end.stall(duration.toNanos()));
    }

    /** From now on, processes space their writes as they do on a real network with this round trip. */
    public void pace(Duration roundTrip) {
        leastGapNanos = Pacer.leastGapNanos(roundTrip.toNanos());
    }

    long leastGapNanos() {
        return leastGapNanos;
    }

    private List<SimConnection> pick(Host host, double chance) {
        return open.stream()
                .filter(end -> end.host() == host && random.nextDouble() < chance)
                .toList();
    }

    void listen(SimProcess process, Address address, Supplier<Connection.Listener> listeners) {
        List<Port> taken = ports.computeIfAbsent(address, _ -> new ArrayList<>());
        taken.removeIf(port -> !port.process.isAlive());
        if (!taken.isEmpty() && !shared.contains(address)) {
            throw new UncheckedIOException(new BindException(address + " is in use"));
        }
        taken.addFirst(new Port(process, listeners));
    }

    Connection connect(SimProcess process, Address address, Connection.Listener listener) {
        SimConnection caller = new SimConnection(world, process, () -> listener);
        world.after(nextDelayNanos(), () -> answer(caller, address));
        return caller;
    }

    private void answer(SimConnection caller, Address address) {
        List<Port> there = ports.getOrDefault(address, List.of());
        Port port = there.stream()
                .filter(each -> each.process.isAlive() && canTalk(caller.host(), each.process.host()))
                .findFirst()
                .orElse(there.isEmpty() ? null : there.getFirst());
        if (port != null && !canTalk(caller.host(), port.process.host())) {
            world.after(random.nextLong(CONNECT_TIMEOUT_NANOS), () -> caller.fail("connect timed out"));
        } else if (port == null || !port.process.isAlive()) {
            world.after(nextDelayNanos(), () -> caller.fail("connection refused"));
        } else {
            caller.join(new SimConnection(world, port.process, port.listeners));
        }
    }

    private boolean canTalk(Host caller, Host callee) {
        return callee.isPowered() && !isCut(caller, callee) && !isCut(callee, caller);
    }

    boolean isCut(Host from, Host to) {
        return !cuts.isEmpty() && cuts.containsKey(new Route(from, to));
    }

    void holdUntilHealed(SimConnection sender) {
        held.add(sender);
    }

    private void releaseHeld() {
        List<SimConnection> waiting = List.copyOf(held);
        held.clear();
        waiting.forEach(sender -> world.after(nextRetransmitNanos(), sender::transmit));
    }

    long nextRetransmitNanos() {
        return random.nextLong(MOST_RETRANSMIT_NANOS);
    }

    long nextDelayNanos() {
        long nanos = random.nextLong(leastDelayNanos, mostDelayNanos + 1);
        return stallChance > 0 && random.nextDouble() < stallChance ? nanos + random.nextLong(mostStallNanos) : nanos;
    }

    boolean toss() {
        return random.nextBoolean();
    }

    int windowBytes() {
        return windowBytes;
    }

    void opened(SimConnection end) {
        open.add(end);
    }

    void closed(SimConnection end) {
        open.remove(end);
        draining.removeIf(SimConnection::isDrained);
        draining.add(end);
    }
}
