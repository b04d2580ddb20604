package kestrel.simworld;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import org.jspecify.annotations.Nullable;

/** A machine: its disks, its clocks, and at most one process at a time. */
public final class Host {
    public static final Duration USUAL_WORK_TIME = Duration.ofNanos(30_000);

    private final Packets packets = new Packets();
    private final World world;
    private final String name;
    private final SplittableRandom random;
    private final Map<String, SimDisk> disks = new LinkedHashMap<>();
    private @Nullable SimProcess process;
    private @Nullable Consumer<RuntimeException> crashHandler;
    private boolean powered = true;
    private int collections;
    private long garbageBytes;
    private double starvedShare;
    private long workNanos = USUAL_WORK_TIME.toNanos();
    private long heapBytes = 25L << 30;
    private double clockRate = 1;
    private long clockSetAtNanos;
    private long clockWhenSetNanos;
    private long suspendedNanos;
    private long wallOffsetMicros = World.EPOCH_MICROS;

    Host(World world, String name, SplittableRandom random) {
        this.world = world;
        this.name = name;
        this.random = random;
    }

    public String name() {
        return name;
    }

    public Packets packets() {
        return packets;
    }

    /** What its processes are told that they have. Nothing holds them to it. */
    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    public SimDisk disk() {
        return disk("data");
    }

    /** The disk with this name, made on first use. */
    public SimDisk disk(String diskName) {
        return disks.computeIfAbsent(diskName, _ -> new SimDisk(random.split()));
    }

    /** Starts a process, and returns its agent, or null if it stopped while it was being built. */
    public <A extends Agent> @Nullable A tryStart(Function<Platform, A> program) {
        if (process != null) {
            throw new IllegalStateException(name + " is already running");
        }
        world.note(name, "* starts");
        powered = true;
        SimProcess started = new SimProcess(world, this, random.split());
        process = started;
        AtomicReference<@Nullable A> agent = new AtomicReference<>();
        started.guard(() -> {
            A built = program.apply(started);
            agent.set(built);
            started.drive(built);
        });
        return agent.get();
    }

    public <A extends Agent> A start(Function<Platform, A> program) {
        A agent = tryStart(program);
        if (agent == null) {
            throw new IllegalStateException(name + " stopped while starting");
        }
        return agent;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Runs {@code action} on the process's thread, at the start of its next turn. Ignored if nothing runs. */
    public void post(Runnable action) {
        if (process != null) {
            process.post(action);
        }
    }

    /** Hears what stopped a process. Without a handler, all but a {@link DiskFault} is thrown out of the run. */
    public void onCrash(Consumer<RuntimeException> handler) {
        crashHandler = handler;
    }

    /** Like {@code kill -9}: the disks keep everything, synced or not, and peers see the connections close. */
    public void kill() {
        world.note(name, "* killed");
        stopProcess();
    }

    /** The disks lose some of what is unsynced, and peers hear nothing until the machine is back. */
    public void cutPower() {
        world.note(name, "* loses power");
        powered = false;
        stopProcess();
        disks.values().forEach(SimDisk::losePower);
    }

    /** Stops the process and its workers, but not their clocks. */
    public void pause(Duration duration) {
        if (process != null) {
            world.note(name, "* paused for " + duration.toMillis() + " ms");
            process.pause(duration.toNanos());
        }
    }

    /** A pause that the monotonic clock leaves out. The system may not know of it, as when a hypervisor does it. */
    public void suspend(Duration duration, boolean known) {
        pause(duration.plusNanos(1));
        world.after(duration.toNanos(), () -> {
            clockWhenSetNanos -= duration.toNanos();
            wallOffsetMicros += duration.toNanos() / 1000;
            suspendedNanos += known ? duration.toNanos() : 0;
        });
    }

    long suspendedNanos() {
        return suspendedNanos;
    }

    /** Has the machine say that other programs take its processors. Simulated work takes no time, so it is no slower. */
    public void starve(double share) {
        starvedShare = share;
    }

    /** Work takes no simulated time, so this only sets what the process measures. */
    public void setWorkTime(Duration time) {
        workNanos = time.toNanos();
    }

    /** How often its processes have asked for their garbage to be collected. */
    public int collections() {
        return collections;
    }

    /** Has its heap hold this much more, until the next collection. */
    public void addGarbage(long bytes) {
        garbageBytes += bytes;
    }

    public long garbageBytes() {
        return garbageBytes;
    }

    void onCollection() {
        collections++;
        garbageBytes = 0;
    }

    long workNanos() {
        return workNanos;
    }

    double starvedShare() {
        return starvedShare;
    }

    public void jumpWallClock(Duration by) {
        world.note(name, "* wall clock jumps " + by);
        wallOffsetMicros += by.toNanos() / 1000;
    }

    /** Makes both clocks run fast (above 1) or slow. */
    public void driftClocks(double rate) {
        world.note(name, "* clocks run at " + rate);
        clockWhenSetNanos = clockNanos();
        clockSetAtNanos = world.nanos();
        clockRate = rate;
    }

    @Override
    public String toString() {
        return name;
    }

    boolean isPowered() {
        return powered;
    }

    long clockNanos() {
        return clockWhenSetNanos + (long) ((world.nanos() - clockSetAtNanos) * clockRate);
    }

    /** The true time that this machine's clock takes to advance by {@code nanos}. */
    long trueNanos(long nanos) {
        return (long) Math.ceil(nanos / clockRate);
    }

    long wallMicros() {
        return wallOffsetMicros + clockNanos() / 1000;
    }

    /** The time that disk calls have taken since this was last asked. */
    long takeDiskNanos() {
        long nanos = 0;
        for (SimDisk disk : disks.values()) {
            nanos += disk.takeBusyNanos();
        }
        return nanos;
    }

    void crashed(RuntimeException cause) {
        world.note(name, "* stopped by " + cause);
        stopProcess();
        if (crashHandler != null) {
            crashHandler.accept(cause);
        } else if (!DiskFault.caused(cause)) {
            throw cause;
        }
    }

    private void stopProcess() {
        SimProcess stopped = process;
        process = null;
        if (stopped != null) {
            stopped.stop(powered);
        }
        disks.values().forEach(SimDisk::processEnded);
    }
}
