package kestrel.bench.load;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import kestrel.bench.Summary;
import kestrel.checker.History;
import kestrel.client.Client;
import kestrel.protocol.funds.OpenOrder;

/** The senders of a run, on this machine or on others. Times are those of this machine's {@link System#nanoTime}. */
public interface Generators extends AutoCloseable {
    void awaitConnections();

    /** Waits for a call made on a client that gets no reports. The client's own timeouts bound the wait. */
    <T> T call(Function<Client, CompletableFuture<T>> call);

    /**
     * Until this is called, events only move the origin. Each sending thread of this machine takes a history, in their order. Those
     * of other machines have their own.
     */
    void recordInto(Supplier<History> ownHistories);

    /** After this the checker may be finished. */
    void endRecord();

    /** Cancels orders, untimed, and waits for the results. */
    void cancel(List<OpenOrder> orders);

    void placeDeepOrders();

    void start(long startNanos, long measureFromNanos, boolean readAfterFills);

    /** Just after the start: raises the rate in steps during the first half of the warm-up. */
    void rampUp(Duration warmUp);

    /** Has the senders keep a sample of their requests' times from now on. The supplier fetches it. */
    Supplier<List<SampledRequests.Journey>> recordJourneys();

    void stopAt(long nanos);

    /**
     * After the stop, waits up to {@code grace} for what is overdue to be sent and answered, and then sends nothing
     * more. Returns whether everything was sent.
     */
    boolean finishSchedule(Duration grace);

    /** Waits for every result, then for every maker's fill. Returns false if results stopped coming. */
    boolean drain();

    /** Requests that have got a result, the untimed ones included. */
    long results();

    long refusals();

    /** The longest gap that has ended since the last call. */
    long takeRecentGapNanos();

    long inFlight();

    Summary summary();

    /** Stops recording and sending, so that the checker can finish even if answers are still on their way. */
    void disconnect();

    /** After {@link #disconnect}. The ledger knows these orders only by the hashes of their ClOrdIDs. */
    void forEachTradedFixOrder(LongConsumer action);

    @Override
    void close();
}
