package kestrel.simworld;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.OffloadThread;
import kestrel.platform.Pacer;
import kestrel.platform.Platform;
import kestrel.platform.RarePath;
import kestrel.platform.SpareThread;
import kestrel.platform.Tls;
import kestrel.platform.Worker;

/** One life of a process, from its start until it is stopped. */
final class SimProcess implements Platform, Network {
    private static final long LEAST_TURN_NANOS = 5_000;
    private static final long MOST_TURN_NANOS = 60_000;
    private static final long LONGEST_SLEEP_NANOS = 3_600_000_000_000L;
    private static final long LOOK_GAP_NANOS = 100_000_000;

    /** Simulated work takes no time, so it counts as fully loaded. */
    final Pacer pacer = new Pacer(this::nanos);

    private final World world;
    private final Host host;
    private final SplittableRandom timing;
    private final SplittableRandom random;
    private final long startNanos;
    private final long id;
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private final Set<SimConnection> connections = new LinkedHashSet<>();
    private final List<SimConnection> unflushed = new ArrayList<>();
    private Agent agent = _ -> Agent.IDLE;
    private boolean alive = true;
    private boolean inTurn;
    private boolean inTask;
    private boolean blocked;
    private long turnAtNanos = Long.MAX_VALUE;
    private long busyUntilNanos;
    private long pausedUntilNanos;
    private long stalledNanos;

    SimProcess(World world, Host host, SplittableRandom random) {
        this.world = world;
        this.host = host;
        this.timing = random.split();
        this.random = random;
        this.startNanos = host.clockNanos();
        id = ++world.lastProcessId;
        world.livingProcesses.add(id);
    }

    @Override
    public void requireOwnThread() {
        if (inTask) {
            throw new WrongThreadException(
                    "a task of a worker or an offload thread uses what belongs to the process's thread");
        }
    }

    @Override
    public long nanos() {
        requireOwnThread();
        return host.clockNanos() - startNanos;
    }

    @Override
    public long wallMicros() {
        requireOwnThread();
        return host.wallMicros();
    }

    @Override
    public long suspendedNanos() {
        return host.suspendedNanos();
    }

    @Override
    public RandomGenerator random() {
        requireOwnThread();
        return random;
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public Worker newWorker(String name) {
        requireOwnThread();
        return new SimWorker(world, this, timing);
    }

    @Override
    public OffloadThread newOffloadThread(String name) {
        return timing.nextInt(4) == 0 ? OffloadThread.NONE : new SimOffloadThread(this, newWorker(name), timing);
    }

    /** At each offer it does none, some or all of what is waiting. */
    @Override
    public SpareThread newSpareThread(String name) {
        SplittableRandom random = timing.split();
        return work -> {
            for (int left = random.nextInt(4); left > 0 && work.getAsBoolean(); ) {
                left--;
            }
            return random.nextInt(4) != 0;
        };
    }

    @Override
    public void paceFor(int partitions) {
        pacer.paceFor(partitions);
    }

    @Override
    public long heapBytes() {
        return host.heapBytes();
    }

    @Override
    public long usedHeapBytes() {
        return host.garbageBytes();
    }

    @Override
    public void collectGarbage() {
        host.onCollection();
    }

    @Override
    public double starvedShare() {
        return host.starvedShare();
    }

    @Override
    public long stalledNanos() {
        return stalledNanos;
    }

    @Override
    public long workNanos() {
        return host.workNanos();
    }

    @Override
    public long processId() {
        return id;
    }

    @Override
    public boolean isEnding(long processId) {
        return !world.livingProcesses.contains(processId);
    }

    @Override
    public void note(String message) {
        requireOwnThread();
        world.note(host.name(), message);
    }

    @Override
    public void reached(RarePath path) {
        requireOwnThread();
        world.reached(path);
    }

    @Override
    public void listen(Address address, Supplier<Connection.Listener> listeners) {
        requireOwnThread();
        world.network().listen(this, address, listeners);
    }

    @Override
    public Connection connect(Address address, Connection.Listener listener) {
        requireOwnThread();
        return world.network().connect(this, address, listener);
    }

    /** Nobody listens in on a simulated network. */
    @Override
    public Network secured(Tls tls) {
        return this;
    }

    Host host() {
        return host;
    }

    boolean isAlive() {
        return alive;
    }

    long pausedForNanos() {
        return pausedUntilNanos - world.nanos();
    }

    void drive(Agent driven) {
        agent = driven;
        wake();
    }

    void post(Runnable callback) {
        if (alive) {
            callbacks.add(callback);
            wake();
        }
    }

    void wake() {
        wakeAt(world.nanos());
    }

    void pause(long nanos) {
        long untilNanos = Math.max(pausedUntilNanos, world.nanos() + nanos);
        stalledNanos += untilNanos - Math.max(pausedUntilNanos, world.nanos());
        pausedUntilNanos = untilNanos;
    }

    void opened(SimConnection connection) {
        connections.add(connection);
    }

    void closed(SimConnection connection) {
        connections.remove(connection);
    }

    void flushLater(SimConnection connection) {
        unflushed.add(connection);
        if (!inTurn) {
            wake();
        }
    }

    void stop(boolean peersHear) {
        alive = false;
        world.livingProcesses.remove(id);
        callbacks.clear();
        List.copyOf(connections).forEach(connection -> connection.abandon(peersHear));
    }

    /** Runs what another thread might on a real machine. */
    void runAsTask(Runnable task) {
        boolean wasInTask = inTask;
        inTask = true;
        try {
            task.run();
        } finally {
            inTask = wasInTask;
        }
    }

    /** Runs the process's code, and ends the process if that throws. */
    void guard(Runnable code) {
        try {
            code.run();
        } catch (Halt halt) {
            if (halt.powerLost()) {
                host.cutPower();
            } else {
                host.kill();
            }
        } catch (RuntimeException failure) {
            host.crashed(failure);
        }
    }

    /** Work is timed when it starts. If the disk recovers meanwhile, what is left of it goes that much faster. */
    void afterDiskTime(long nanos, long timedAtSlowness, Runnable then) {
        long slowness = Math.min(timedAtSlowness, host.disk().slownessNanos());
        long left = slowness < timedAtSlowness ? (long) ((double) nanos * slowness / timedAtSlowness) : nanos;
        if (left <= LOOK_GAP_NANOS) {
            world.after(left, then);
        } else {
            world.after(LOOK_GAP_NANOS, () -> afterDiskTime(left - LOOK_GAP_NANOS, slowness, then));
        }
    }

    private void blockFor(long diskNanos) {
        if (diskNanos <= LOOK_GAP_NANOS) {
            busyUntilNanos += diskNanos;
            return;
        }
        blocked = true;
        afterDiskTime(diskNanos, host.disk().slownessNanos(), () -> {
            blocked = false;
            wake();
        });
    }

    private void wakeAt(long nanos) {
        long atNanos = Math.max(nanos, Math.max(busyUntilNanos, pausedUntilNanos));
        if (atNanos < turnAtNanos) {
            turnAtNanos = atNanos;
            world.after(atNanos - world.nanos(), this::turnIfDue);
        }
    }

    private void turnIfDue() {
        if (!alive || world.nanos() < turnAtNanos) {
            return;
        }
        turnAtNanos = Long.MAX_VALUE;
        if (pausedForNanos() > 0) {
            wake();
        } else if (!blocked) {
            guard(this::turn);
        }
    }

    private void turn() {
        inTurn = true;
        busyUntilNanos = world.nanos() + timing.nextLong(LEAST_TURN_NANOS, MOST_TURN_NANOS);
        for (int left = callbacks.size(); left > 0 && alive; left--) {
            callbacks.remove().run();
        }
        if (!alive) {
            return;
        }
        long nowNanos = nanos();
        long dueNanos = agent.step(nowNanos);
        unflushed.forEach(SimConnection::flush);
        unflushed.clear();
        inTurn = false;
        blockFor(host.takeDiskNanos());
        if (dueNanos != Agent.IDLE) {
            long sleepNanos = dueNanos <= nowNanos ? 0 : Math.min(dueNanos - nowNanos, LONGEST_SLEEP_NANOS);
            wakeAt(world.nanos() + host.trueNanos(sleepNanos));
        }
    }
}
