package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.log.Cursor;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way back into a shard's log for a client that left in the middle of a gap. Its cursor has a stamp and no place. If the log
 * still has all that follows the stamp, a new gap up to the present would cost the client events that the grace has kept for it.
 */
final class ResumedGaps implements Agent {
    private static final long RETRY_NANOS = 50_000_000;
    private static final int TWINS = 2;

    interface Outcome {
        /** The place is null if the log no longer reaches back to the cursor's stamp. */
        void accept(Subscription subscription, int shard, @Nullable Cursor place);
    }

    private final Backend backend;
    private final Outcome outcome;
    private final List<Inquiry> inquiries = new ArrayList<>();

    ResumedGaps(Backend backend, Outcome outcome) {
        this.backend = backend;
        this.outcome = outcome;
    }

    void add(Subscription subscription, int shard) {
        inquiries.add(new Inquiry(subscription, shard));
    }

    @Override
    public long step(long nowNanos) {
        if (inquiries.isEmpty()) {
            return IDLE;
        }
        inquiries.removeIf(inquiry -> inquiry.step(nowNanos));
        return nowNanos + RETRY_NANOS;
    }

    private final class Inquiry {
        private final Subscription subscription;
        private final int shard;
        private @Nullable Cursor place;
        private int answers;
        private boolean isDenied;
        private boolean asking;
        private long askNanos;
        private long deadlineNanos = IDLE;

        Inquiry(Subscription subscription, int shard) {
            this.subscription = subscription;
            this.shard = shard;
        }

        /** Returns whether it is over. A shard that is down is waited for, but not for longer than the ledger would be. */
        boolean step(long nowNanos) {
            deadlineNanos = Math.min(deadlineNanos, nowNanos + Gaps.PATIENCE_NANOS);
            if (subscription.closed) {
                return true;
            }
            if (place != null || (isDenied && answers >= TWINS) || nowNanos >= deadlineNanos) {
                outcome.accept(subscription, shard, place);
                return true;
            }
            if (!asking && (answers < TWINS || nowNanos >= askNanos)) {
                asking = true;
                askNanos = nowNanos + RETRY_NANOS;
                backend.searchShard(shard, Search.placeAfter(subscription.cursor.stamp(shard)), answers, this::take);
            }
            return false;
        }

        private void take(@Nullable Page page) {
            asking = false;
            answers++;
            if (page != null) {
                place = page.entries().stream()
                        .map(entry -> Cursor.read(entry.read()))
                        .filter(found -> found.position() > subscription.cursor.position(shard))
                        .findAny()
                        .orElse(null);
                isDenied = place == null;
            }
        }
    }
}
