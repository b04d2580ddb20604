package kestrel.marketdata;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.LaneEntry;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReversedFill;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.market.Print;
import org.jspecify.annotations.Nullable;

/** Follows the transfer lane from now on, for reversals and changes to pairs, and asks the ledger for earlier reversals. */
final class LaneFollower implements Agent {
    private static final long PACE_NANOS = 1_000_000;
    private static final long RETRY_NANOS = 20_000_000;
    private static final long ANSWER_NANOS = 2_000_000_000;

    private final Mesh mesh;
    private final Upstream lane;
    private final Freshness freshness;
    private final ObjLongConsumer<LaneEvent> news;
    private final Set<TradeId> reversed = new HashSet<>();
    private List<String> ledgerTwins = List.of();

    /** The lane brings every entry after this one. Zero until that is known. */
    private long startStamp;

    private long ledgerPosition;
    private long askNanos;
    private int asked;

    /** {@code news} gets each change to a pair, and the taker's side of each reversal, with the venue's version after it. */
    LaneFollower(
            Mesh mesh, Leaders leaders, Upstreams upstreams, List<String> laneTwins, ObjLongConsumer<LaneEvent> news) {
        this.mesh = mesh;
        this.news = news;
        lane = upstreams.open(
                new StreamSpec(ServiceNames.TRANSFERS, StreamSpec.WHOLE, PACE_NANOS, StreamSpec.TIP_NANOS),
                laneTwins,
                null);
        freshness = new Freshness(lane, leaders);
    }

    void useTwins(List<String> ofLane, List<String> ofLedger) {
        lane.useCopies(ofLane);
        ledgerTwins = ofLedger;
    }

    /** Whether it will bring all that the lane gets from now on. */
    boolean hasPlace() {
        return lane.hasCursor();
    }

    boolean hasStarted() {
        return startStamp != 0;
    }

    boolean knowsAllReversals() {
        return ledgerPosition == Page.END;
    }

    /** Whether the log no longer reaches back to it, so that it must be replaced. */
    boolean isLost() {
        return lane.isTrimmed() || lane.isUnreadableEverywhere();
    }

    /** The trades with their marks. Throws {@link MarketDataException} if one may have been reversed before the lane was followed. */
    List<Print> mark(int pair, List<Print> trades) {
        if (!knowsAllReversals() && trades.stream().anyMatch(trade -> trade.timeMicros() <= Stamp.micros(startStamp))) {
            throw new MarketDataException(
                    Reason.NOT_READY, "the ledger cannot say now which trades have been reversed");
        }
        return trades.stream()
                .map(trade -> reversed.contains(new TradeId(pair, trade.tradeSeq())) ? trade.asReversed() : trade)
                .toList();
    }

    void close() {
        lane.close();
    }

    @Override
    public long step(long nowNanos) {
        lane.requireOneHistory();
        for (; lane.hasNext(); lane.advance()) {
            LaneEntry entry = LaneEntry.ofLane(lane.stamp(), lane.entry());
            entry.events().forEach(event -> take(event, entry.venueVersion()));
        }
        if (!hasStarted() && lane.isCaughtUp() && freshness.check(nowNanos) != Freshness.NEVER) {
            startStamp = lane.watermark();
        }
        if (!hasStarted() || knowsAllReversals()) {
            return IDLE;
        }
        if (nowNanos >= askNanos) {
            askLedger(nowNanos);
        }
        return askNanos;
    }

    private void take(LaneEvent event, long venueVersion) {
        if (event instanceof Notice.PairChanged) {
            news.accept(event, venueVersion);
        } else if (event instanceof ReversedFill side && !side.fill().maker()) {
            reversed.add(new TradeId(side.fill().pair(), side.fill().tradeSeq()));
            news.accept(event, venueVersion);
        }
    }

    private void askLedger(long nowNanos) {
        int question = ++asked;
        askNanos = nowNanos + ANSWER_NANOS;
        Search search = Search.reversals().from(ledgerPosition);
        mesh.link(ledgerTwins.get(question % ledgerTwins.size()))
                .call(MessageType.SEARCH, Historian.question(ServiceNames.SETTLEMENT, startStamp, search), answer -> {
                    if (question == asked) {
                        onAnswer(Historian.pageIn(answer));
                    }
                });
    }

    private void onAnswer(@Nullable Page page) {
        askNanos = mesh.platform().nanos() + (page == null ? RETRY_NANOS : 0);
        if (page != null) {
            ledgerPosition = page.next();
            reversed.addAll(page.reversals());
        }
    }
}
