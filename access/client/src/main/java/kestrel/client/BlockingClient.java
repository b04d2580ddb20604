package kestrel.client;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import kestrel.platform.Agent;
import kestrel.protocol.Request;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.Operation;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;

/**
 * A {@link Client} with a thread of its own. Any thread may call it, except the listener's, which is that thread.
 * Methods throw {@link ClientException} if they fail or the client has stopped.
 */
public final class BlockingClient implements AutoCloseable {
    private record Offer(Request request, long tag, CompletableFuture<Void> taken) {
        /** Returns false if the client has taken the request. Otherwise it never will. */
        synchronized boolean withdraw() {
            taken.cancel(false);
            return taken.isCompletedExceptionally();
        }
    }

    /** What the client's thread owns. Each calling thread has at most one offer waiting. */
    private static final class Driver implements Agent {
        final Client client;
        final Thread thread = Thread.currentThread();
        final ArrayDeque<Offer> offers = new ArrayDeque<>();
        final ArrayDeque<CompletableFuture<Void>> drains = new ArrayDeque<>();

        Driver(Client client) {
            this.client = client;
        }

        @Override
        public long step(long nowNanos) {
            offerWaiting();
            while (!drains.isEmpty() && (client.outstanding() == 0 || client.failure() != null)) {
                drains.removeFirst().complete(null);
            }
            long due = client.step(nowNanos);
            return offerWaiting() || (!drains.isEmpty() && client.outstanding() == 0) ? nowNanos : due;
        }

        /** An offer that must wait holds up no other thread's, which may be a cancel or for another partition. */
        private boolean offerWaiting() {
            int before = offers.size();
            for (int left = before; left > 0; left--) {
                Offer offer = offers.removeFirst();
                if (!settle(offer)) {
                    offers.add(offer);
                }
            }
            return offers.size() < before;
        }

        /** Returns false if it must wait. */
        private boolean settle(Offer offer) {
            ClientException failure = client.failure();
            synchronized (offer) {
                if (failure != null) {
                    offer.taken.completeExceptionally(failure);
                } else if (!offer.taken.isDone() && client.offer(offer.request, offer.tag)) {
                    offer.taken.complete(null);
                }
                return offer.taken.isDone();
            }
        }
    }

    private static final long DEADLOCK_CHECK_MILLIS = 50;

    private final LoopThread loop;
    private final Driver driver;

    private BlockingClient(ClientOptions options, ReportListener listener) {
        CompletableFuture<Driver> made = new CompletableFuture<>();
        loop = LoopThread.start("kestrel-client", EventLoop.Options.defaults(), platform -> {
            made.complete(new Driver(new Client(platform, options, listener)));
            return made.join();
        });
        driver = made.join();
    }

    /** Returns once the client is ready, or throws with what kept it from being so within the timeout. */
    public static BlockingClient connect(ClientOptions options, Duration timeout, ReportListener listener) {
        BlockingClient connecting = new BlockingClient(options, listener);
        try {
            boolean ready = connecting.await(client -> client.whenReady()
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
            if (!ready) {
                throw new ClientException(ClientException.TIMED_OUT, connecting.get(Client::describe));
            }
            return connecting;
        } catch (RuntimeException e) {
            connecting.close();
            throw e;
        }
    }

    /** The listener may call this too. */
    public Markets markets() {
        return isOwnThread() ? driver.client.markets() : get(Client::markets);
    }

    /** See {@link Client#latestMarkets}. */
    public Markets latestMarkets() {
        return await(Client::latestMarkets);
    }

    /** Waits for room in the window, but not for the answer, which goes to the listener with the tag. */
    public void send(Request request, long tag) {
        Offer offer = new Offer(request, tag, new CompletableFuture<>());
        try {
            await(_ -> {
                driver.offers.add(offer);
                return offer.taken;
            });
        } catch (RuntimeException e) {
            if (offer.withdraw()) {
                throw e;
            }
        }
    }

    public int outstanding() {
        return get(Client::outstanding);
    }

    public List<Balance> balances(long account) {
        return await(client -> client.balances(account));
    }

    /** See {@link Client#fate}. */
    public Fate fate(long account, long clientOrderId) {
        return await(client -> client.fate(account, clientOrderId));
    }

    /** See {@link Client#openOrders}. */
    public AccountOrders openOrders(long account, int pair) {
        return await(client -> client.openOrders(account, pair));
    }

    /** See {@link Client#fills}. */
    public List<Fill> fills(long account, int limit) {
        return await(client -> client.fills(account, limit));
    }

    /** See {@link Client#closedOrders}. */
    public AccountReply.ClosedOrders closedOrders(long account, int pair, int limit, FillsMark from) {
        return await(client -> client.closedOrders(account, pair, limit, from));
    }

    /** See {@link Client#cancelAfter}. */
    public boolean cancelAfter(long account, long timerName, Duration timeout) {
        return act(client -> client.cancelAfter(account, timerName, timeout));
    }

    /** See {@link Client#cancelOnDisconnect}. */
    public boolean cancelOnDisconnect(long account, long timerName, Duration grace) {
        return act(client -> client.cancelOnDisconnect(account, timerName, grace));
    }

    /** {@code rows} runs on the client's thread. */
    public void listBalances(Consumer<Balance> rows) {
        await(client -> client.listBalances(rows));
    }

    /** {@code rows} runs on the client's thread. */
    public void listOrders(Consumer<OpenOrder> rows) {
        await(client -> client.listOrders(rows));
    }

    /** See {@link Client#listBalances(IntPredicate, Consumer)}. */
    public void listBalances(IntPredicate partitions, Consumer<Balance> rows) {
        await(client -> client.listBalances(partitions, rows));
    }

    /** See {@link Client#listOrders(IntPredicate, Consumer)}. */
    public void listOrders(IntPredicate partitions, Consumer<OpenOrder> rows) {
        await(client -> client.listOrders(partitions, rows));
    }

    /** See {@link Client#absentPartitions}. */
    public List<Integer> absentPartitions() {
        return await(Client::absentPartitions);
    }

    public Map<Integer, Long> pauses() {
        return await(Client::pauses);
    }

    public Reply.Progress progress() {
        return await(Client::progress);
    }

    /** See {@link Client#transfer}. */
    public TransferBatch.Result transfer(TransferBatch batch, LongConsumer progress) {
        return act(client -> client.transfer(batch, progress));
    }

    /** See {@link Client#operate}. */
    public Venue operate(Operation operation) {
        return act(client -> client.operate(operation));
    }

    /** See {@link Client#operate(long, Operation)}. */
    public Venue operate(long id, Operation operation) {
        return act(client -> client.operate(id, operation));
    }

    /** See {@link Client#cancelOrdersOfKey}. */
    public long cancelOrdersOfKey(String keyId) {
        return act(client -> client.cancelOrdersOfKey(keyId));
    }

    /** See {@link Client#venue}. */
    public Venue venue() {
        return await(Client::venue);
    }

    /** See {@link Client#rebook}. */
    public Reply.Unbooked rebook(int partition, boolean books, long from) {
        return act(client -> client.rebook(partition, books, from));
    }

    /** See {@link Client#sync}. */
    public void sync() {
        await(Client::sync);
    }

    /** Waits for a moment with nothing outstanding, and then for {@link #sync}. */
    public void drain() {
        await(client -> {
            CompletableFuture<Void> idle = new CompletableFuture<>();
            driver.drains.add(idle);
            return idle.thenCompose(_ -> client.sync());
        });
    }

    /**
     * The state after the reports told so far. On another thread than the listener's, more may have been told by the time
     * that this returns, so to store it with the listener's own state use {@link ReportListener#onCheckpoint}.
     */
    public Checkpoint checkpoint() {
        return isOwnThread() ? driver.client.checkpoint() : get(Client::checkpoint);
    }

    /** As {@link #close}, for a session that will not be resumed. See {@link Client#endSession}. */
    public void endSession() {
        get(client -> {
            client.endSession();
            return true;
        });
        close();
    }

    /** Fails the calls that wait, each saying whether it is in doubt. Throws what the listener threw, if it did. */
    @Override
    public void close() {
        if (isOwnThread()) {
            driver.client.close();
        } else {
            CompletableFuture<Void> closed = CompletableFuture.runAsync(driver.client::close, loop::post);
            CompletableFuture.anyOf(closed, loop.ended().toCompletableFuture())
                    .handle((_, _) -> true)
                    .join();
        }
        loop.close();
    }

    private <T> T get(Function<Client, T> question) {
        return await(client -> CompletableFuture.completedFuture(question.apply(client)));
    }

    private <T> T await(Function<Client, CompletableFuture<T>> start) {
        return await(start, UnaryOperator.identity());
    }

    /** For a call with an effect, which is in doubt if the wait for it ends early. */
    private <T> T act(Function<Client, CompletableFuture<T>> start) {
        return await(start, ClientException::cutShortBy);
    }

    /** {@code onceStarted} makes the failure of a call that has started, from what has ended the wait for its result. */
    private <T> T await(Function<Client, CompletableFuture<T>> start, UnaryOperator<RuntimeException> onceStarted) {
        if (isOwnThread()) {
            throw new IllegalStateException("a listener cannot wait for its own client");
        }
        CompletableFuture<Client> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(start);
        loop.post(() -> turn.complete(driver.client));
        try {
            waitFor(result);
        } catch (RuntimeException e) {
            throw turn.cancel(false) ? e : onceStarted.apply(e);
        }
        return loop.await(result);
    }

    /** Throws if the result cannot come. */
    private void waitFor(CompletableFuture<?> result) {
        while (!isDoneSoon(result) && driver.thread.isAlive()) {
            if (holdsUpListener() && !result.isDone()) {
                throw new IllegalStateException(
                        "this call waits for the listener, which waits for a lock that the caller holds;"
                                + " call without the lock, and take checkpoints in the listener's onCheckpoint");
            }
        }
        if (result.isDone()) {
            return;
        }
        if (!loop.ended().toCompletableFuture().isCompletedExceptionally()) {
            // The thread has ended, which it does only for a client that has stopped.
            throw Objects.requireNonNull(driver.client.failure());
        }
        // This throws what has ended the thread.
        loop.await(result);
    }

    private boolean isOwnThread() {
        return Thread.currentThread().equals(driver.thread);
    }

    private static boolean isDoneSoon(CompletableFuture<?> result) {
        return result.handle((_, _) -> true)
                .completeOnTimeout(false, DEADLOCK_CHECK_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean holdsUpListener() {
        if (driver.thread.getState() == Thread.State.RUNNABLE) {
            return false;
        }
        ThreadInfo listener = ManagementFactory.getThreadMXBean().getThreadInfo(driver.thread.threadId());
        return listener != null
                && listener.getLockOwnerId() == Thread.currentThread().threadId();
    }
}
