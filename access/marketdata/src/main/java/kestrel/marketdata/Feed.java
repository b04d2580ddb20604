package kestrel.marketdata;

import java.util.ArrayDeque;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's queue: a {@link Depth}, then the updates that follow on from it. Nothing waits for the subscriber.
 * If it lets the queue fill, the queue is dropped, and starts again with a depth once the subscriber next asks.
 */
public final class Feed implements AutoCloseable {
    static final int MAX_QUEUED = 8192;

    /** Tells the market-data thread, from any thread. */
    interface Source {
        void start(Feed feed);

        void stop(Feed feed);
    }

    /** The last prices given of a book that takes several messages. Zero is a side that is complete. */
    record Rest(long afterBid, long afterAsk) {}

    private enum State {
        AWAITING_DEPTH,
        FLOWING,
        DROPPED,
        CLOSED
    }

    final int pair;
    private final Runnable wake;
    private final Source source;
    private final ArrayDeque<Item> queue = new ArrayDeque<>();
    private State state = State.AWAITING_DEPTH;
    private boolean asleep = true;
    private @Nullable Rest rest;
    /** Once this has been read, the next piece is asked for. */
    private @Nullable Item lastPiece;

    Feed(int pair, Runnable wake, Source source) {
        this.pair = pair;
        this.wake = wake;
        this.source = source;
    }

    /** The next item. After null, the subscriber is woken when there is another. */
    @SuppressWarnings("ReferenceEquality") // That very item, and comparing a piece would take long.
    public @Nullable Item poll() {
        Item item;
        synchronized (this) {
            item = queue.poll();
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
            queue.clear();
        }
        source.stop(this);
    }

    synchronized boolean isClosed() {
        return state == State.CLOSED;
    }

    /** Null unless the feed is part of the way through a book. */
    synchronized @Nullable Rest rest() {
        return state == State.FLOWING ? rest : null;
    }

    void offerPiece(Item piece, @Nullable Rest after) {
        synchronized (this) {
            rest = after;
            lastPiece = after == null ? null : piece;
        }
        offer(piece);
    }

    void offer(Item item) {
        synchronized (this) {
            if (item instanceof Depth && (state == State.AWAITING_DEPTH || state == State.FLOWING)) {
                state = State.FLOWING;
                queue.clear();
            }
            if (state != State.FLOWING) {
                return;
            }
            if (queue.size() == MAX_QUEUED) {
                state = State.DROPPED;
                queue.clear();
                return;
            }
            queue.add(item);
            if (!asleep) {
                return;
            }
            asleep = false;
        }
        wake.run();
    }
}
