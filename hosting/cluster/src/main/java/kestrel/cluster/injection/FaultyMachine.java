package kestrel.cluster.injection;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Disk;
import kestrel.platform.Network;
import kestrel.platform.OffloadThread;
import kestrel.platform.Platform;
import kestrel.platform.SpareThread;
import kestrel.platform.Tls;
import kestrel.platform.Worker;

/** A process's machine, with whatever {@link InjectedFault} it has been given. */
public final class FaultyMachine implements Platform {
    private static final long LOOK_NANOS = 20_000_000;

    private final ClusterFolder cluster;
    private final String process;
    private final Platform real;
    private final List<FaultyConnection> connections = new ArrayList<>();
    private final Bottleneck sent = new Bottleneck();
    private final Bottleneck received = new Bottleneck();
    private volatile InjectedFault injectedFault;
    private long lookAt;

    public FaultyMachine(ClusterFolder cluster, String process, Platform real) {
        this.cluster = cluster;
        this.process = process;
        this.real = real;
        injectedFault = InjectedFault.of(cluster, process);
    }

    /** Only in a test cluster that asks for it, so that no other pays for this or can be harmed by it. */
    public static boolean isWanted(ClusterFolder cluster) {
        return cluster.file().test() && cluster.file().tuning().get(Setting.AILMENTS) != 0;
    }

    public Disk disk(Disk sound) {
        return new FaultyDisk(sound, () -> injectedFault);
    }

    /** The agent, with the frames that are held back passed on around each of its steps. */
    public Agent around(Agent node) {
        return nowNanos -> {
            if (nowNanos >= lookAt) {
                lookAt = nowNanos + LOOK_NANOS;
                injectedFault = InjectedFault.of(cluster, process);
                connections.removeIf(FaultyConnection::isClosed);
            }
            long dueNanos = Math.min(lookAt, release(nowNanos, true));
            dueNanos = Math.min(dueNanos, node.step(nowNanos));
            return Math.min(dueNanos, release(nowNanos, false));
        };
    }

    @Override
    public void requireOwnThread() {
        real.requireOwnThread();
    }

    @Override
    public long nanos() {
        return real.nanos();
    }

    @Override
    public long wallMicros() {
        return real.wallMicros();
    }

    @Override
    public long suspendedNanos() {
        return real.suspendedNanos();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }

    @Override
    public Network network() {
        return new FaultyNetwork(real.network());
    }

    @Override
    public Worker newWorker(String name) {
        return real.newWorker(name);
    }

    @Override
    public Worker newUrgentWorker(String name) {
        return real.newUrgentWorker(name);
    }

    @Override
    public OffloadThread newOffloadThread(String name) {
        return real.newOffloadThread(name);
    }

    @Override
    public SpareThread newSpareThread(String name) {
        return real.newSpareThread(name);
    }

    @Override
    public void expectMemory(long bytes) {
        real.expectMemory(bytes);
    }

    @Override
    public long usedHeapBytes() {
        return real.usedHeapBytes();
    }

    @Override
    public void collectGarbage() {
        real.collectGarbage();
    }

    @Override
    public long heapBytes() {
        return real.heapBytes();
    }

    @Override
    public long freeFiles() {
        return real.freeFiles();
    }

    @Override
    public boolean polls() {
        return real.polls();
    }

    @Override
    public void setAwaited(boolean awaited) {
        real.setAwaited(awaited);
    }

    @Override
    public double starvedShare() {
        return real.starvedShare();
    }

    @Override
    public long processId() {
        return real.processId();
    }

    @Override
    public boolean isEnding(long processId) {
        return real.isEnding(processId);
    }

    @Override
    public long stalledNanos() {
        return real.stalledNanos();
    }

    @Override
    public long workNanos() {
        return real.workNanos();
    }

    @Override
    public void note(String message) {
        real.note(message);
    }

    long departure(int bytes) {
        return sent.pass(bytes, injectedFault.linkBytesPerSecond(), nanos()) + injectedFault.delayMillis() * 1_000_000;
    }

    long arrival(int bytes) {
        return received.pass(bytes, injectedFault.linkBytesPerSecond(), nanos());
    }

    private long release(long nowNanos, boolean incoming) {
        long dueNanos = Agent.IDLE;
        for (int i = 0; i < connections.size(); i++) {
            dueNanos = Math.min(dueNanos, connections.get(i).release(nowNanos, incoming));
        }
        return dueNanos;
    }

    private FaultyConnection watch(Connection.Listener listener, BooleanSupplier isCut) {
        connections.add(new FaultyConnection(this, listener, isCut));
        return connections.getLast();
    }

    private final class FaultyNetwork implements Network {
        private final Network network;

        FaultyNetwork(Network network) {
            this.network = network;
        }

        @Override
        public void listen(Address address, Supplier<Connection.Listener> listeners) {
            network.listen(address, () -> watch(listeners.get(), () -> false));
        }

        @Override
        public Connection connect(Address address, Connection.Listener listener) {
            String peer = cluster.members().stream()
                    .filter(member -> member.address().equals(address))
                    .map(member -> member.name())
                    .findFirst()
                    .orElse("");
            FaultyConnection connection =
                    watch(listener, () -> injectedFault.cutFrom().contains(peer));
            return connection.over(network.connect(address, connection));
        }

        @Override
        public void paceFor(int partitions) {
            network.paceFor(partitions);
        }

        @Override
        public Network secured(Tls tls) {
            return new FaultyNetwork(network.secured(tls));
        }
    }
}
