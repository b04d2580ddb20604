package kestrel.checker;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Measures the checker on a correct history: 2 million accounts, 400 pairs, a fifth of the requests on one pair, and half
 * from ten accounts. Each recording thread owns some pairs, and answers a request a thousand requests after sending it.
 * Arguments: checker threads (0 for the direct form), recording threads, requests, resting orders. It also prints the busiest threads' processor time.
 */
final class Throughput {
    private static final int ACCOUNTS = 2_000_000;
    private static final int PAIRS = 400;
    private static final int ASSETS = 5;
    private static final int IN_FLIGHT = 1_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final History history;
    private final int thread;
    private final int threads;
    private final long[] pairSeqs = new long[PAIRS];
    private final long[] tradeSeqs = new long[PAIRS];
    private final int restingOrders;

    private Throughput(History history, int thread, int threads, int restingOrders) {
        this.history = history;
        this.thread = thread;
        this.threads = threads;
        this.restingOrders = restingOrders;
    }

    public static void main(String[] arguments) {
        int checkerThreads = Integer.parseInt(arguments[0]);
        int threads = checkerThreads == 0 ? 1 : Integer.parseInt(arguments[1]);
        long requests = Long.parseLong(arguments[2]);
        int resting = Integer.parseInt(arguments[3]);
        List<Pair> pairs = IntStream.range(0, PAIRS)
                .mapToObj(id -> new Pair(id, 1 + id % (ASSETS - 1), 0, 1, 1, 0, 0, 0))
                .toList();
        try (Checker checker =
                checkerThreads == 0 ? new DirectChecker(pairs) : new ParallelChecker(pairs, checkerThreads)) {
            History funding = checker.newHistory();
            for (long row = 0; row < (long) ACCOUNTS * ASSETS; row++) {
                funding.funded(1 + row / ASSETS, (int) (row % ASSETS), 1L << 40);
            }
            long start = System.nanoTime();
            IntStream.range(0, threads)
                    .parallel()
                    .forEach(thread -> new Throughput(checker.newHistory(), thread, threads, resting / threads)
                            .run(requests / threads));
            long recorded = System.nanoTime();
            printBusiestThreads(requests);
            FinalState state = checker.finish();
            long checked = System.nanoTime();
            System.gc();
            long heapBytes =
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
            System.out.printf(
                    "recorded %.2f M requests/s, checked %.2f M requests/s, heap %d MiB%n%s%n",
                    requests * 1e3 / (recorded - start),
                    requests * 1e3 / (checked - start),
                    heapBytes >> 20,
                    state.historyVerdict());
        }
    }

    private static void printBusiestThreads(long requests) {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("checker"))
                .map(thread -> Map.entry(thread.getName(), THREADS.getThreadCpuTime(thread.threadId()) / requests))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(4)
                .forEach(each -> System.out.printf("%s: %d ns a request%n", each.getKey(), each.getValue()));
    }

    private void run(long requests) {
        for (long step = 0; step < requests + IN_FLIGHT; step++) {
            step(step, requests);
        }
    }

    private void step(long step, long requests) {
        if (step < requests) {
            act(step, true);
        }
        if (step >= IN_FLIGHT) {
            act(step - IN_FLIGHT, false);
        }
    }

    /** After the books are filled, even steps place an order and odd steps cancel the oldest, but some pairs of steps trade. */
    private void act(long step, boolean sending) {
        long turn = step < restingOrders ? step : restingOrders + (step - restingOrders) / 2;
        boolean places = step < restingOrders || (step - restingOrders) % 2 == 0;
        long order = places || trades(turn) ? turn : turn - restingOrders;
        long hash = Table.mix(order, thread) >>> 1;
        int pair = thread + threads * (hash % 5 < threads && thread == 0 ? 0 : (int) ((hash >> 8) % (PAIRS / threads)));
        long account = 2 + (hash >> 20) % ((hash & 64) == 0 ? 10 : ACCOUNTS - 1);
        long orderId = 1 + 2 * (order * threads + thread);
        long ownId = 2 + 2 * (turn * threads + thread);
        long price = trades(order) ? 2_000 : 1_000 + (hash >> 44) % 500;
        if (sending) {
            if (places) {
                history.sentLimit(account, orderId, pair, Side.BUY, TimeInForce.GTC, price, 1);
            } else if (trades(turn)) {
                history.sentLimit(1, ownId, pair, Side.SELL, TimeInForce.IOC, price, 1);
            } else {
                history.sentCancel(account, ownId, pair, orderId);
            }
            return;
        }
        long pairSeq = ++pairSeqs[pair];
        if (places) {
            history.accepted(account, orderId, pair, 0, price);
            history.resting(account, orderId, pair, pairSeq, Side.BUY, price, 1);
        } else if (trades(turn)) {
            long tradeSeq = ++tradeSeqs[pair];
            history.accepted(1, ownId, pair, 0, 1);
            history.fill(account, orderId, pair, pairSeq, Side.BUY, price, 1, tradeSeq, Liquidity.MAKER, 0);
            history.done(account, orderId, pair, pairSeq, Outcome.FILLED);
            history.fill(1, ownId, pair, pairSeq, Side.SELL, price, 1, tradeSeq, Liquidity.TAKER, 0);
            history.done(1, ownId, pair, pairSeq, Outcome.FILLED);
        } else {
            history.accepted(account, ownId, pair, 0, 0);
            if (!trades(order)) {
                history.done(account, orderId, pair, pairSeq, Outcome.CANCELLED);
            }
            history.done(account, ownId, pair, pairSeq, trades(order) ? Outcome.TOO_LATE : Outcome.APPLIED);
        }
    }

    private boolean trades(long turn) {
        return turn >= restingOrders && turn % 13 == 0;
    }
}
