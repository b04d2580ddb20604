package kestrel.bench.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import kestrel.bench.load.Guest;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;

/**
 * An innocent client in a {@link Hog} scenario. With a key of its own it keeps sending one request of each kind, and
 * reports its longest waits, which show whether the hog has slowed others. None of its requests may be turned down.
 */
final class Bystander {
    private static final Duration PAUSE = Duration.ofMillis(5);
    /** As an API sends them, so that they take a place in each of funds' tables. */
    private static final RequestOptions OPTIONS = RequestOptions.NONE.withOnce().withLabel("bystander");

    private final Guest guest;
    private final long account;
    private final Map<String, Long> longestMillis = new ConcurrentHashMap<>();
    private final Map<String, Long> denials = new ConcurrentHashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;

    /** Its account needs the quote assets. Nothing may be offered at the lowest price of either pair. */
    Bystander(Guest guest, long account, Pair samePair, Pair otherShardsPair) {
        this.guest = guest;
        this.account = account;
        keepAsking("same_shard", () -> order(samePair));
        keepAsking("other_shard", () -> order(otherShardsPair));
        keepAsking("balance_read", () -> guest.readBalances(account + 1));
        keepAsking("deposit", () -> guest.deposit(List.of(new Row(account + 1, samePair.quote(), 1))));
    }

    void stop(Stage stage) {
        stopped = true;
        stage.expect("the bystander's last answers", () -> threads.stream().noneMatch(Thread::isAlive));
        longestMillis.forEach((kind, millis) -> stage.run.figure(kind + "_wait_ms", millis));
        if (!denials.isEmpty()) {
            stage.run.violation("another key was denied: " + denials);
        }
    }

    private CompletableFuture<?> order(Pair pair) {
        return guest.send(
                        1,
                        0,
                        _ -> new Request()
                                .limit(account, 0, pair.id(), Side.BUY, TimeInForce.IOC, 1, 1)
                                .with(OPTIONS))
                .thenAccept(endings -> endings.keySet().stream()
                        .filter(ending -> !ending.equals("expired"))
                        .forEach(ending -> denials.merge(ending, 1L, Long::sum)));
    }

    private void keepAsking(String kind, Supplier<CompletableFuture<?>> question) {
        threads.add(Thread.ofPlatform().daemon().name("bystander-" + kind).start(() -> {
            try {
                while (!stopped) {
                    long startNanos = System.nanoTime();
                    question.get().join();
                    longestMillis.merge(kind, (System.nanoTime() - startNanos) / 1_000_000, Math::max);
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
            } catch (RuntimeException e) {
                denials.put(kind + ": " + e, 1L);
            }
        }));
    }
}
