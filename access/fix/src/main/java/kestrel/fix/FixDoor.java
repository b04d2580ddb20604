package kestrel.fix;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.doors.Directory;
import kestrel.doors.Door;
import kestrel.doors.DoorLoop;
import kestrel.doors.Login;
import kestrel.fix.wire.Wire;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;

/** Serves FIX 4.4: trading sessions and drop copies. */
public final class FixDoor implements Door {
    private final Map<DoorLoop, Wire> wires = new ConcurrentHashMap<>();
    private final Map<MemoryBudget, Seats> seatsByBudget = new ConcurrentHashMap<>();

    @Override
    public void accept(Channel channel, DoorLoop loop) {
        DoorThread thread = new LoopThread(loop, channel.eventLoop());
        Wire wire = wires.computeIfAbsent(loop, _ -> new Wire());
        Seats seats =
                seatsByBudget.computeIfAbsent(loop.doors().memory(), memory -> new Seats(memory.fixSessionsBytes()));
        channel.pipeline()
                .addLast(new NettySocket(
                        channel,
                        loop.doors().memory(),
                        loop::post,
                        socket -> new Connection(socket, thread, wire, seats)));
    }

    private record LoopThread(DoorLoop loop, ScheduledExecutorService timers) implements DoorThread {
        @Override
        public Platform platform() {
            return loop.platform();
        }

        @Override
        public Directory directory() {
            return loop.doors().directory();
        }

        @Override
        public CompletableFuture<Boolean> isSurelyBad(String keyId, String secret) {
            return loop.doors().isSurelyBad(keyId, secret, loop);
        }

        @Override
        public ClientOptions clientOptions(Login login) {
            return loop.doors().clientOptions(login);
        }

        @Override
        public Client connect(ClientOptions options, ReportListener listener) {
            return loop.connect(options, listener);
        }

        @Override
        public void atEndOfTurn(Runnable task) {
            loop.atEndOfTurn(task);
        }

        /** Netty would swallow what a timer throws. At the end of a turn, it is heard of. */
        @Override
        public void after(Duration delay, Runnable task) {
            var _ = timers.schedule(() -> loop.atEndOfTurn(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public void onBug(RuntimeException bug) {
            loop.noteBug(bug);
        }
    }
}
