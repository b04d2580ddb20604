package kestrel.fix;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import kestrel.apis.ApiLoop;
import kestrel.apis.ApiServer;
import kestrel.apis.Directory;
import kestrel.apis.FairTurns;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.fix.wire.Wire;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;

/** Serves FIX 4.4: trading sessions and drop copies. */
public final class FixApi implements ApiServer {
    private final Map<ApiLoop, Wire> wires = new ConcurrentHashMap<>();
    private final Map<MemoryBudget, SessionQuotas> seatsByBudget = new ConcurrentHashMap<>();

    @Override
    public void accept(Channel channel, ApiLoop loop) {
        ApiThread thread = new LoopThread(loop, channel.eventLoop());
        Wire wire = wires.computeIfAbsent(loop, _ -> new Wire());
        SessionQuotas seats = seatsByBudget.computeIfAbsent(
                loop.apis().memory(), memory -> new SessionQuotas(memory.fixSessionsBytes()));
        channel.pipeline()
                .addLast(new NettySocket(
                        channel,
                        loop.apis().memory(),
                        loop::post,
                        socket -> new Connection(socket, thread, wire, seats)));
    }

    private record LoopThread(ApiLoop loop, ScheduledExecutorService timers) implements ApiThread {
        @Override
        public Platform platform() {
            return loop.platform();
        }

        @Override
        public Directory directory() {
            return loop.apis().directory();
        }

        @Override
        public CompletableFuture<Boolean> isSurelyBad(String keyId, String secret) {
            return loop.apis().isSurelyBad(keyId, secret, loop);
        }

        @Override
        public ClientOptions clientOptions(Login login) {
            return loop.apis().clientOptions(login);
        }

        @Override
        public Client connect(ClientOptions options, ReportListener listener) {
            return loop.connect(options, listener);
        }

        @Override
        public void atEndOfTurn(Runnable task) {
            loop.atEndOfTurn(task);
        }

        @Override
        public void inTurn(FairTurns.Work work) {
            loop.inTurn(work);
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
