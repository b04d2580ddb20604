package kestrel.gateway;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.log.Cursor;
import kestrel.platform.Agent;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.LaneEntry;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.MissedFill;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.ledger.LedgerReader;
import org.jspecify.annotations.Nullable;

/**
 * Serves subscriptions whose cursors point into a part of a shard's log that has been trimmed. Their fills come from
 * the ledger instead, which also has all of the transfer lane. A worker of settlement's does the searching, and this
 * only passes on its small pages. A subscription's cursor keeps its old position meanwhile and moves by stamp, so it
 * can resume from anywhere in the gap.
 */
final class Gaps implements Agent {
    private static final int MAX_PASSES = 4;
    private static final int MAX_RIDERS = 64;
    /** Lets a subscription's other shards, and the rest of a crowd, be found trimmed too. */
    private static final long GATHERING_NANOS = 20_000_000;

    private static final long RETRY_NANOS = 50_000_000;
    static final long PATIENCE_NANOS = 30_000_000_000L;

    private static final class Rider {
        final Subscription subscription;
        /** For each shard, the stamp at which its gap ends, or zero. */
        final long[] toStamps;

        Rider(Subscription subscription) {
            this.subscription = subscription;
            toStamps = new long[subscription.feeds.length];
        }
    }

    private final Backend backend;
    private final ObjIntConsumer<Subscription> onCrossed;
    private final Map<Subscription, Rider> waiting = new LinkedHashMap<>();
    private final List<Pass> passes = new ArrayList<>();
    private final LedgerReader reader = new LedgerReader();
    private final ResumedGaps resumed;
    private long startNanos = IDLE;

    /** {@code onCrossed} gets a subscription, and a shard in whose log it now needs a feed. */
    Gaps(Backend backend, ObjIntConsumer<Subscription> onCrossed) {
        this.backend = backend;
        this.onCrossed = onCrossed;
        resumed = new ResumedGaps(backend, this::onResumed);
    }

    void add(Subscription subscription, int shard) {
        if (subscription.cursor.isInGap(shard) && shard != subscription.cursor.transferLane()) {
            resumed.add(subscription, shard);
        } else {
            open(subscription, shard);
        }
    }

    /** What is left of the gap is then empty. It is told all the same, since a program that has restarted must still reconcile. */
    private void onResumed(Subscription subscription, int shard, @Nullable Cursor place) {
        if (place == null) {
            open(subscription, shard);
            return;
        }
        long stamp = subscription.cursor.stamp(shard);
        subscription.sink.onGap(shard, stamp, stamp);
        if (!subscription.closed) {
            subscription.cursor.advance(shard, place.position(), place.chain(), stamp);
            goOn(subscription, shard);
        }
    }

    private void goOn(Subscription subscription, int shard) {
        subscription.sink.onStarted();
        onCrossed.accept(subscription, shard);
    }

    /** The gap runs from the subscription's cursor to its {@link Subscription#present}. */
    private void open(Subscription subscription, int shard) {
        long toStamp = subscription.present().stamp(shard);
        enqueue(subscription, shard, toStamp);
        if (shard != subscription.cursor.transferLane()) {
            subscription.sink.onGap(shard, subscription.cursor.stamp(shard), toStamp);
        }
    }

    @Override
    public long step(long nowNanos) {
        long resumedNanos = resumed.step(nowNanos);
        if (waiting.isEmpty() && passes.isEmpty()) {
            return resumedNanos;
        }
        if (startNanos == IDLE && !waiting.isEmpty()) {
            startNanos = nowNanos + GATHERING_NANOS;
        } else if (nowNanos >= startNanos) {
            startNanos = IDLE;
            startPass(nowNanos);
        }
        passes.removeIf(pass -> pass.step(nowNanos));
        return nowNanos + GATHERING_NANOS;
    }

    private void enqueue(Subscription subscription, int shard, long toStamp) {
        waiting.computeIfAbsent(subscription, Rider::new).toStamps[shard] = toStamp;
    }

    private void startPass(long nowNanos) {
        waiting.keySet().removeIf(subscription -> subscription.closed);
        List<Rider> riders = new ArrayList<>();
        Accounts accounts = Accounts.none();
        Iterator<Rider> queue = waiting.values().iterator();
        while (passes.size() < MAX_PASSES && riders.size() < MAX_RIDERS && queue.hasNext()) {
            Rider next = queue.next();
            Accounts wanted = next.subscription.accounts;
            if (accounts.slices().size() + wanted.slices().size() > Accounts.MAX_SLICES) {
                break;
            }
            if (!next.subscription.sink.isCongested()) {
                queue.remove();
                riders.add(next);
                accounts = accounts.plus(wanted);
            }
        }
        if (!riders.isEmpty()) {
            passes.add(new Pass(riders, accounts, nowNanos));
        }
    }

    /** One reading of the ledger, shared by its riders. One that is congested gets off, and waits for a later pass. */
    private final class Pass {
        private final List<Rider> riders;
        private final Search search;
        private final int transferLane;
        private long position;
        private int failures;
        private boolean asking;
        private @Nullable Page page;
        private long askNanos;
        private long deadlineNanos;

        Pass(List<Rider> riders, Accounts accounts, long nowNanos) {
            this.riders = riders;
            transferLane = riders.getFirst().subscription.cursor.transferLane();
            long from = Long.MAX_VALUE;
            long to = 0;
            for (Rider rider : riders) {
                for (int shard = 0; shard < rider.toStamps.length; shard++) {
                    if (rider.toStamps[shard] != 0) {
                        from = Math.min(from, rider.subscription.cursor.stamp(shard));
                        to = Math.max(to, rider.toStamps[shard]);
                    }
                }
            }
            search = Search.gapOf(accounts).between(Math.min(from, to) + 1, to + 1);
            deadlineNanos = nowNanos + PATIENCE_NANOS;
        }

        /** Returns whether the pass is over. */
        boolean step(long nowNanos) {
            if (page != null) {
                page.entries().forEach(this::deliver);
                position = page.next();
                page = null;
                askNanos = nowNanos;
                deadlineNanos = nowNanos + PATIENCE_NANOS;
            }
            riders.removeIf(rider -> rider.subscription.closed);
            if (position == Page.END) {
                riders.forEach(rider -> forEachGap(rider, this::cross));
                return true;
            }
            if (nowNanos > deadlineNanos) {
                riders.forEach(rider ->
                        forEachGap(rider, (subscription, shard) -> giveUp(subscription, shard, rider.toStamps[shard])));
                return true;
            }
            riders.removeIf(this::getsOff);
            if (!asking && nowNanos >= askNanos && !riders.isEmpty()) {
                asking = true;
                askNanos = nowNanos + RETRY_NANOS;
                backend.searchLedger(search.from(position), failures, found -> {
                    asking = false;
                    page = found;
                    failures += found == null ? 1 : 0;
                });
            }
            return riders.isEmpty();
        }

        private void deliver(Page.Found entry) {
            int shard = reader.wrap(entry.read()).lane();
            Consumer<Subscription> tell = shard == transferLane ? notices(entry.stamp()) : fills(shard, entry.stamp());
            for (Rider rider : riders) {
                Subscription subscription = rider.subscription;
                if (entry.stamp() <= rider.toStamps[shard] && entry.stamp() > subscription.cursor.stamp(shard)) {
                    subscription.cursor.passStamp(shard, entry.stamp());
                    tell.accept(subscription);
                }
            }
        }

        private Consumer<Subscription> notices(long stamp) {
            LaneEntry entry = LaneEntry.ofLedger(stamp, reader);
            return subscription -> {
                List<LaneEvent> own = entry.events().stream()
                        .filter(event -> event.account() == LaneEvent.EVERYONE
                                || subscription.accounts.contains(event.account()))
                        .toList();
                if (!own.isEmpty()) {
                    subscription.sink.onNotices(
                            new GatewayMessage.Notices(ReportCursor.UNSET, 0, stamp, own), entry.venueVersion());
                }
            };
        }

        private Consumer<Subscription> fills(int shard, long stamp) {
            List<MissedFill> fills = new ArrayList<>();
            while (reader.hasNext()) {
                reader.next();
                Side taker = reader.trade.takerSide;
                fills.add(MissedFill.of(reader.trade, taker));
                fills.add(MissedFill.of(reader.trade, taker.opposite()));
            }
            return subscription -> {
                List<MissedFill> own = only(subscription.accounts, fills);
                if (!own.isEmpty()) {
                    subscription.sink.onMissed(shard, stamp, own);
                }
            };
        }

        /** Notices hold up no order, so they wait for the ledger however long it takes. */
        private void giveUp(Subscription subscription, int shard, long toStamp) {
            if (shard == transferLane) {
                enqueue(subscription, shard, toStamp);
            } else {
                subscription.sink.onLedgerUnavailable();
            }
        }

        private static List<MissedFill> only(Accounts accounts, List<MissedFill> fills) {
            List<MissedFill> own = new ArrayList<>(0);
            for (MissedFill fill : fills) {
                if (accounts.contains(fill.account())) {
                    own.add(fill);
                }
            }
            return own;
        }

        private boolean getsOff(Rider rider) {
            boolean congested = rider.subscription.sink.isCongested();
            if (congested) {
                forEachGap(rider, (subscription, shard) -> enqueue(subscription, shard, rider.toStamps[shard]));
            }
            return congested;
        }

        private void cross(Subscription subscription, int shard) {
            if (!subscription.closed) {
                subscription.cursor.advance(shard, subscription.present());
                goOn(subscription, shard);
            }
        }

        private static void forEachGap(Rider rider, ObjIntConsumer<Subscription> action) {
            for (int shard = 0; shard < rider.toStamps.length; shard++) {
                if (rider.toStamps[shard] != 0) {
                    action.accept(rider.subscription, shard);
                }
            }
        }
    }
}
