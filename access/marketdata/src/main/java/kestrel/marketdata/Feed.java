package kestrel.marketdata;

import java.util.ArrayDeque;
import kestrel.protocol.Reason;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Reversal;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's queue: a {@link Depth}, then the updates that follow on from it. Nothing waits for the subscriber.
 * If it lets the queue fill, or is slowest when all {@link Queues} together are full, the queue is dropped, and starts again with a depth once the subscriber next asks.
 */
public final class Feed implements AutoCloseable {
    static final int MAX_QUEUED = 8192;

    /** A queue that has held more is replaced once it is empty, since it keeps its largest size. */
    private static final int FEW_QUEUED = 16;

    /** Tells the market-data thread, from any thread. */
    interface Source {
        void start(Feed feed);

        void stop(Feed feed);
    }

    /** The last prices given of a book that takes several messages. Zero is a side that is complete. Any orders follow, from a slot on. */
    record Rest(long afterBid, long afterAsk, int orderSlot) {
        static final Rest ALL_ORDERS = new Rest(0, 0, 1);
    }

    private enum State {
        AWAITING_DEPTH,
        FLOWING,
        DROPPED,
        CLOSED
    }

    /** Only the market-data thread uses it. */
    int pair;

    private final Runnable wake;
    private final Source source;
    private final Queues queues;
    private ArrayDeque<Queues.Shared> queue = new ArrayDeque<>(FEW_QUEUED);
    private boolean hasGrown;
    /** A new depth stands in for lost updates, but not for news or reversals. */
    private boolean hasLostNews;

    final boolean wantsOrders;
    private boolean hasMoved;
    private long unreadSinceRound;
    private State state = State.AWAITING_DEPTH;
    private boolean asleep = true;
    private @Nullable MarketDataException failure;
    private @Nullable Rest rest;
    /** Once this has been read, the next piece is asked for. */
    private @Nullable Item lastPiece;

    Feed(int pair, boolean wantsOrders, Runnable wake, Source source, Queues queues) {
        this.queues = queues;
        this.pair = pair;
        this.wantsOrders = wantsOrders;
        this.wake = wake;
        this.source = source;
    }

    /** The next item. After null, the subscriber is woken when there is another. Throws once the feed has failed. */
    @SuppressWarnings("ReferenceEquality") // That very item, and comparing a piece would take long.
    public @Nullable Item poll() {
        Item item;
        synchronized (this) {
            if (failure != null) {
                throw failure;
            } else if (hasLostNews && state != State.CLOSED) {
                throw missedNews();
            }
            item = take();
            unreadSinceRound = queues.round();
            asleep = item == null;
            if (state == State.DROPPED) {
                state = State.AWAITING_DEPTH;
            } else if (item == null || item != lastPiece) {
                return item;
            }
            lastPiece = null;
        }
        source.start(this);
        return item;
    }

    @Override
    public void close() {
        synchronized (this) {
            if (state == State.CLOSED) {
                return;
            }
            state = State.CLOSED;
            clear();
        }
        source.stop(this);
    }

    /** The market-data thread has let go of it. */
    void fail(MarketDataException cause) {
        synchronized (this) {
            if (state == State.CLOSED) {
                return;
            }
            failure = cause;
            state = State.CLOSED;
            clear();
        }
        wake.run();
    }

    /** To its pair's next listing, whose depth will come after what is still queued. */
    synchronized void moveTo(int next) {
        pair = next;
        rest = null;
        lastPiece = null;
        hasMoved = true;
    }

    synchronized boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Null unless the feed is part of the way through a book. */
    synchronized @Nullable Rest rest() {
        return state == State.FLOWING ? rest : null;
    }

    /** Since when what is queued has waited for the subscriber. */
    synchronized long unreadSinceRound() {
        return queue.isEmpty() ? Long.MAX_VALUE : unreadSinceRound;
    }

    /** A subscriber with something queued has been woken, so it will ask again. */
    synchronized void drop() {
        if (!queue.isEmpty()) {
            state = State.DROPPED;
            lastPiece = null;
            clear();
        }
    }

    /** The last piece of the levels leads on to the orders, if those are wanted. */
    void offerLevels(Queues.Shared piece, @Nullable Rest after) {
        offerPiece(piece, after == null && wantsOrders ? Rest.ALL_ORDERS : after);
    }

    void offerPiece(Queues.Shared piece, @Nullable Rest after) {
        synchronized (this) {
            rest = after;
            lastPiece = after == null || state == State.DROPPED ? null : piece.item;
        }
        offer(piece);
    }

    void offer(Queues.Shared shared) {
        synchronized (this) {
            if (shared.item instanceof Depth && (state == State.AWAITING_DEPTH || state == State.FLOWING)) {
                state = State.FLOWING;
                if (!hasMoved) {
                    clear();
                }
                hasMoved = false;
            }
            if (queue.size() == MAX_QUEUED) {
                drop();
            }
            if (state != State.FLOWING) {
                lose(shared.item);
                return;
            }
            if (queue.isEmpty()) {
                unreadSinceRound = queues.round();
            }
            queue.add(shared);
            queues.add(shared);
            hasGrown |= queue.size() > FEW_QUEUED;
            if (!asleep) {
                return;
            }
            asleep = false;
        }
        wake.run();
    }

    private @Nullable Item take() {
        Queues.Shared first = queue.poll();
        if (first == null) {
            return null;
        }
        queues.remove(first);
        if (hasGrown && queue.isEmpty()) {
            hasGrown = false;
            queue = new ArrayDeque<>(FEW_QUEUED);
        }
        return first.item;
    }

    private void clear() {
        while (!queue.isEmpty()) {
            lose(take());
        }
    }

    private void lose(@Nullable Item item) {
        hasLostNews |= item instanceof PairNews || item instanceof Reversal;
    }

    static MarketDataException missedNews() {
        return new MarketDataException(Reason.NOT_READY, "the feed may have missed news or reversals; subscribe again");
    }
}
