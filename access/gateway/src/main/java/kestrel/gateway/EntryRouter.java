package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.PlainResult;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.FirmEnd;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportWriter;
import org.jspecify.annotations.Nullable;

/** Decodes an entry of a shard's log once, and hands each record to the subscriptions of the account it concerns. */
final class EntryRouter implements Router {
    private final SubscriptionIndex index;
    private final Set<Subscription> all;
    private final Stopwatch stopwatch;
    private final LongSupplier clock;
    private final ArrayDeque<FirmEnd> firmEnds = new ArrayDeque<>();
    private final ResultReader result = new ResultReader();
    private final SubscriptionIndex.Matches requesters = new SubscriptionIndex.Matches();
    private final SubscriptionIndex.Matches makers = new SubscriptionIndex.Matches();
    private final List<Subscription> served = new ArrayList<>();

    /** The keys that have subscriptions set aside, or holding reports. */
    final Set<FanOut> crowded = new LinkedHashSet<>();

    long nowNanos;
    private long crowdedEvents;
    /** The key whose surplus copies are being written, and since when. */
    private @Nullable FanOut copying;

    private long copyingSinceNanos;

    EntryRouter(SubscriptionIndex index, Set<Subscription> all, Stopwatch stopwatch, LongSupplier clock) {
        this.clock = clock;
        this.all = all;
        this.stopwatch = stopwatch;
        this.index = index;
    }

    @Override
    public List<Subscription> route(Feed feed, Decoder entry) {
        served.clear();
        // Only an event with a crowd of followers sets any of them aside.
        long crowdedBefore = crowdedEvents;
        if (result.wrap(entry).isContinued()) {
            index.find(result.request.account, feed, requesters);
            for (int i = 0, count = afforded(requesters, feed); i < count; i++) {
                reports(requesters.found[i], feed).forRequester(LaneRecord.REQUEST, result);
            }
        }
        while (result.hasNext()) {
            if (result.nextPlainTrade()) {
                routePlainTrade(feed);
            } else if (result.nextPlain()) {
                routeFirmEnds(feed);
                route(feed, result.plain);
            } else {
                route(feed, result.next());
            }
        }
        routeFirmEnds(feed);
        for (int i = 0; i < served.size(); i++) {
            Subscription each = served.get(i);
            each.inEntry = null;
            if (crowdedEvents != crowdedBefore && each.setAsideIn.get(feed.shard)) {
                each.sink.dropEntry();
            } else if (each.hasSurplus && !(each.fanOut.holding.isEmpty() && each.fanOut.affordsSending(nowNanos))) {
                each.fanOut.holding.add(each);
                crowded.add(each.fanOut);
                each.sink.holdEntry();
            } else {
                each.sink.endEntry();
            }
            each.hasSurplus = false;
        }
        if (copying != null) {
            chargeCopying();
        }
        return served;
    }

    private void route(Feed feed, PlainResult plain) {
        stopwatch.onResult(plain.account, plain.clientOrderId);
        index.find(plain.account, feed, requesters);
        for (int i = 0, count = afforded(requesters, feed); i < count; i++) {
            reports(requesters.found[i], feed).forRequester(plain);
        }
    }

    private void routePlainTrade(Feed feed) {
        for (int i = 0, count = afforded(requesters, feed); i < count; i++) {
            reports(requesters.found[i], feed).plainTradeForTaker(result);
        }
        index.find(result.plainTrade.makerAccount, feed, makers);
        // The maker has two events.
        afforded(makers, feed);
        for (int i = 0, count = afforded(makers, feed); i < count; i++) {
            reports(makers.found[i], feed).plainTradeForMaker(result);
        }
    }

    private void routeFirmEnds(Feed feed) {
        while (!firmEnds.isEmpty()) {
            FirmEnd end = firmEnds.remove();
            index.find(end.account(), feed, makers);
            for (int i = 0, count = afforded(makers, feed); i < count; i++) {
                reports(makers.found[i], feed).firmEnd(end);
            }
        }
    }

    private void route(Feed feed, LaneRecord kind) {
        FirmEnd end = FirmEnd.of(kind, result);
        if (end != null) {
            firmEnds.add(end);
            return;
        } else if (kind == LaneRecord.REQUEST || result.isUnrequested()) {
            routeFirmEnds(feed);
        }
        if (kind == LaneRecord.LADDER) {
            routeLadder(feed);
            return;
        }
        if (result.isUnrequested()) {
            routeUnrequested(feed, kind);
            return;
        }
        if (kind == LaneRecord.REQUEST) {
            stopwatch.onResult(result.request.account, result.request.clientOrderId);
            index.find(result.request.account, feed, requesters);
        } else if (kind == LaneRecord.TRADE) {
            index.find(result.trade.makerAccount, feed, makers);
        }
        boolean endsMaker = kind == LaneRecord.DONE && result.endsOthersOrder();
        if (!endsMaker) {
            for (int i = 0, count = afforded(requesters, feed); i < count; i++) {
                reports(requesters.found[i], feed).forRequester(kind, result);
            }
        }
        if (endsMaker || kind == LaneRecord.TRADE) {
            for (int i = 0, count = afforded(makers, feed); i < count; i++) {
                reports(makers.found[i], feed).forMaker(kind, result);
            }
        }
    }

    private void routeLadder(Feed feed) {
        SubscriptionIndex.Matches owners = requesters;
        if (result.isUnrequested()) {
            owners = makers;
            index.find(result.ladder.account, feed, owners);
        }
        for (int i = 0, count = afforded(owners, feed); i < count; i++) {
            reports(owners.found[i], feed).ladder(result.ladder);
        }
    }

    /** In an uncross, each side's {@code done} goes with its fill. */
    private void routeUnrequested(Feed feed, LaneRecord kind) {
        if (kind == LaneRecord.TRADE) {
            routeUncross(feed, result.request.account, false);
            routeUncross(feed, result.trade.makerAccount, true);
        } else if (kind == LaneRecord.PROMPT && result.cascade != null) {
            index.find(result.cascade.account(), feed, makers);
            for (int i = 0, count = afforded(makers, feed); i < count; i++) {
                reports(makers.found[i], feed).cascade(result.cascade);
            }
        } else if (kind == LaneRecord.PHASE) {
            feed.concernsEveryone();
            Notice.PhaseChanged notice = new Notice.PhaseChanged(Stamp.micros(feed.stream.stamp()), result.phase());
            for (Subscription each : feed.membersAmong(all)) {
                if (each.takesNotices && !each.accounts.isEmpty()) {
                    reports(each, feed).phase(notice);
                }
            }
        }
    }

    private void routeUncross(Feed feed, long account, boolean maker) {
        index.find(account, feed, makers);
        for (int i = 0, count = afforded(makers, feed); i < count; i++) {
            reports(makers.found[i], feed).forUncross(result, maker);
        }
    }

    /** Returns how many of them get the next event. */
    private int afforded(SubscriptionIndex.Matches matches, Feed feed) {
        if (matches.count > FanOut.FREE_COPIES) {
            setSurplusAside(matches, feed);
        }
        return matches.count;
    }

    private void setSurplusAside(SubscriptionIndex.Matches matches, Feed feed) {
        crowdedEvents++;
        chargeCopying();
        int kept = 0;
        for (int i = 0; i < matches.count; i++) {
            Subscription each = matches.found[i];
            if (each.feeds[feed.shard] != feed) {
                continue;
            }
            if (each.fanOut.affords(crowdedEvents, each.inEntry == null, each.sink.copyCost(), nowNanos)) {
                each.hasSurplus |= !each.fanOut.wasFree();
                copying = each.fanOut.wasFree() ? copying : each.fanOut;
                matches.found[kept++] = each;
            } else {
                feed.leaveBeforeEntry(each);
                each.setAsideIn.set(feed.shard);
                each.fanOut.setAside.add(each);
                crowded.add(each.fanOut);
            }
        }
        matches.count = kept;
    }

    private void chargeCopying() {
        long sinceNanos = copyingSinceNanos;
        copyingSinceNanos = clock.getAsLong();
        if (copying != null) {
            copying.chargeTime(copyingSinceNanos - sinceNanos);
            copying = null;
        }
    }

    private ReportWriter reports(Subscription subscription, Feed feed) {
        if (subscription.inEntry == null) {
            served.add(subscription);
            subscription.inEntry = subscription.sink.startEntry(
                    feed.shard, feed.stream.position(), feed.stream.chain(), feed.stream.stamp());
        }
        return subscription.inEntry;
    }
}
