package kestrel.apis;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ServerChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.platform.Agent;
import kestrel.platform.BugNotes;
import kestrel.platform.Platform;
import kestrel.runtime.ArrivalQueue;
import kestrel.runtime.EventLoop;

/**
 * One thread of an API. Its sockets and its clients of the binary protocol share it, so nothing is handed between
 * threads. Each turn it reads the sockets, steps the clients, and runs what waits for the end of the turn.
 */
public final class ApiLoop implements Agent {
    private static final long GOODBYE_MILLIS = 2000;
    /** So many connections are asked to end at once, and then one a millisecond, which the other gateways can take in. */
    private static final int FIRST_GOODBYES = 32;

    private final ApiServers apis;
    private final EventLoop loop;
    private final ClientGroup clients;
    private final BugNotes bugs;
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final FairTurns turns;
    private final Set<Channel> channels = new HashSet<>();
    private final ArrivalQueue arrivals = new ArrivalQueue();

    ApiLoop(ApiServers apis, EventLoop loop) {
        this.apis = apis;
        this.loop = loop;
        clients = new ClientGroup(loop);
        bugs = new BugNotes(loop);
        turns = new FairTurns(loop::nanos);
    }

    public ApiServers apis() {
        return apis;
    }

    /** The clock, and notes for the operator. For timers, use a channel's {@code eventLoop().schedule}. */
    public Platform platform() {
        return loop;
    }

    /** Runs the task on this loop. Safe from any thread. */
    public void post(Runnable task) {
        loop.post(task);
    }

    /**
     * A new client, which this loop steps until it is closed. See {@link ApiServers#clientOptions}. The listener must
     * override {@code onFailure}. If it or the client throws, that client fails as {@code internal}.
     */
    public Client connect(ClientOptions options, ReportListener listener) {
        return clients.add(options, listener, bugs::note);
    }

    /** Tells the operator of a bug that has ended a request or a session. */
    public void noteBug(Throwable bug) {
        bugs.note(bug);
    }

    /** Runs the task once, after this turn's reads. Flushing there gives a connection one write for a turn. */
    public void atEndOfTurn(Runnable task) {
        endOfTurn.add(task);
    }

    /** For work that a client can make as much of as it likes. See {@link FairTurns#add}. */
    public void inTurn(FairTurns.Work work) {
        turns.add(work);
    }

    @Override
    public long step(long nowNanos) {
        // Tasks may offer requests, and clients may make tasks, so the clients get their step between two rounds.
        runWaitingTasks();
        turns.run();
        long dueNanos = clients.step(nowNanos);
        dueNanos = Math.min(dueNanos, arrivals.step(nowNanos));
        return runWaitingTasks() || turns.isWaiting() ? nowNanos : dueNanos;
    }

    /** Registers an accepted socket once its turn has come, after {@code prepare}. It closes one whose turn does not come. */
    void admitInTurn(Channel channel, Runnable prepare) {
        arrivals.add(
                loop.nanos(),
                () -> {
                    prepare.run();
                    var _ = register(channel);
                },
                () -> {
                    // Only a registered channel tells the listeners of its end.
                    var _ = register(channel);
                    ApiServers.shut(channel);
                });
    }

    /** See {@link EventLoop#workedNanos}. */
    long workedNanos() {
        return loop.workedNanos();
    }

    ChannelFuture register(Channel channel) {
        channels.add(channel);
        var _ = channel.closeFuture().addListener(_ -> channels.remove(channel));
        return loop.netty().register(channel);
    }

    /** Completes when this loop's sockets have closed. Safe from any thread. */
    CompletableFuture<Void> drain() {
        CompletableFuture<Void> drained = new CompletableFuture<>();
        loop.post(() -> {
            arrivals.refuseAll();
            List<CompletableFuture<Boolean>> ends = new ArrayList<>();
            for (Channel channel : List.copyOf(channels)) {
                CompletableFuture<Boolean> end = new CompletableFuture<>();
                var _ = channel.closeFuture().addListener(_ -> end.complete(true));
                after(Math.max(0, ends.size() - FIRST_GOODBYES), () -> askToEnd(channel));
                ends.add(end);
            }
            var _ = CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new))
                    .thenAccept(drained::complete);
        });
        return drained;
    }

    private void askToEnd(Channel channel) {
        if (channel instanceof ServerChannel) {
            ApiServers.shut(channel);
        } else {
            channel.pipeline().fireUserEventTriggered(ApiServer.STOPPING);
            after(GOODBYE_MILLIS, () -> ApiServers.shut(channel));
        }
    }

    private void after(long millis, Runnable task) {
        var _ = loop.netty().schedule(task, millis, TimeUnit.MILLISECONDS);
    }

    void closeChannels() {
        arrivals.refuseAll();
        List.copyOf(channels).forEach(ApiServers::shut);
    }

    private boolean runWaitingTasks() {
        int waiting = endOfTurn.size();
        for (int i = 0; i < waiting; i++) {
            endOfTurn.removeFirst().run();
        }
        return waiting > 0;
    }
}
