package kestrel.marketdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.matching.PriceLevels;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Side;
import kestrel.protocol.client.Notice;
import kestrel.protocol.market.Auction;
import kestrel.protocol.market.AuctionNews;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.PairNews;
import kestrel.protocol.market.Update;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;

class FeedTest {
    private static final Notice.PairChanged OPENED =
            new Notice.PairChanged(1, Notice.Change.STATE, new Pair(0, "A", 0, 1, 1, 1, 0, 0, 1000, 0));

    private final Market market = new Market(0, new PriceLevels(new Memory()), (_, _) -> 0);
    private final Queues queues = new Queues();
    private final List<Feed> restarts = new ArrayList<>();
    private final Feed.Source source = new Feed.Source() {
        @Override
        public void start(Feed feed) {
            restarts.add(feed);
        }

        @Override
        public void stop(Feed feed) {
            market.feeds.remove(feed);
        }
    };

    private static Market.Heading at(long timeMicros) {
        return new Market.Heading(timeMicros, 0, PairState.OPEN, 0);
    }

    @Test
    void aDepthThatSubscribersShareDoesNotOutliveThePairsState() {
        Feed late = new Feed(0, false, () -> {}, source, queues);
        market.start(new Feed(0, false, () -> {}, source, queues), at(0));
        market.start(late, new Market.Heading(0, 0, PairState.HALTED, 0));

        assertThat(late.poll()).isEqualTo(new Depth(0, 0, 0, List.of(), List.of(), 0, PairState.HALTED, Auction.NONE));
    }

    @Test
    void anUpdateDoesNotNameALevelThatHasOnlyLostHiddenLots() {
        market.change(Side.SELL, 100, 2, 48, 1);
        Feed feed = started();

        market.change(Side.SELL, 100, 0, -10, 0);
        market.publish(1);

        assertThat(feed.poll())
                .isInstanceOfSatisfying(
                        Update.class, update -> assertThat(update.asks()).isEmpty());
    }

    @Test
    void theLanesNewsOfARelistingIsLeftToTheMoveOfTheFeed() {
        Feed feed = started();
        Pair old = OPENED.pair();

        market.tell(new Notice.PairChanged(1, Notice.Change.RELISTED, old.withState(PairState.RELISTED)));
        market.tell(new Notice.PairChanged(1, Notice.Change.RELISTED, old.succeeding(old, 1)));
        market.tell(new Notice.PairChanged(1, Notice.Change.LISTED, old.succeeding(old, 1)));
        market.tellState(new Market.Heading(1, 0, PairState.RELISTED, 0));

        assertThat(feed.poll()).isNull();
    }

    @Test
    void newsThatComesAfterThePauseHasResumedDoesNotCallThePairOpen() {
        market.auction.startAt(Phase.BREAKER, 9, 100);
        Feed feed = started();

        market.tell(OPENED);

        assertThat(feed.poll())
                .isInstanceOfSatisfying(
                        PairNews.class,
                        news -> assertThat(news.notice().pair().state()).isEqualTo(PairState.AUCTION));
    }

    @Test
    void norDoesNewsThatComesBeforeThat() {
        market.auction.startAt(Phase.SUSPENDED, 9, 100);
        Feed feed = started();

        market.tell(OPENED);

        assertThat(feed.poll())
                .isInstanceOfSatisfying(
                        PairNews.class,
                        news -> assertThat(news.notice().pair().state()).isEqualTo(PairState.AUCTION));
    }

    @Test
    void aStateOfWhichNoNewsComesIsToldOnce() {
        Feed feed = started();

        market.tellState(at(1));
        market.tellState(new Market.Heading(2, 0, PairState.HALTED, 0));
        market.tellState(new Market.Heading(3, 0, PairState.HALTED, 0));

        assertThat(feed.poll()).isEqualTo(new AuctionNews(0, 0, 2, PairState.HALTED, Auction.NONE));
        assertThat(feed.poll()).isNull();
    }

    @Test
    void aSlowSubscriberThatLosesNewsIsTold() {
        Feed feed = started();

        market.tell(OPENED);
        feed.drop();

        assertThatThrownBy(feed::poll).isInstanceOf(MarketDataException.class).hasMessageContaining("missed");
    }

    private Feed started() {
        Feed feed = new Feed(0, false, () -> {}, source, queues);
        market.start(feed, at(0));
        assertThat(feed.poll()).isInstanceOf(Depth.class);
        return feed;
    }

    @Test
    void aSubscriberThatStopsReadingCostsOthersNothingAndStartsAgainFromADepth() {
        Feed slow = new Feed(0, false, () -> {}, source, queues);
        Feed quick = new Feed(0, false, () -> {}, source, queues);
        market.start(slow, at(0));
        market.start(quick, at(0));
        assertThat(quick.poll()).isInstanceOf(Depth.class);

        int updates = 2 * Feed.MAX_QUEUED;
        for (int seq = 1; seq <= updates; seq++) {
            market.onRequest(seq);
            market.change(Side.BUY, 100, 1, 0, 1);
            market.publish(seq);
            assertThat(quick.poll()).extracting(Item::seq).isEqualTo((long) seq);
        }
        assertThat(restarts).isEmpty();

        assertThat(slow.poll()).isNull();
        assertThat(restarts).containsExactly(slow);
        market.start(slow, at(7));
        assertThat(slow.poll())
                .isEqualTo(new Depth(
                        0,
                        updates,
                        7,
                        List.of(new Level(100, updates, updates)),
                        List.of(),
                        0,
                        PairState.OPEN,
                        Auction.NONE));
    }

    @Test
    void whenAllQueuesTogetherAreFullTheSlowestStartAgainAndSharedItemsCountOnce() {
        long limitBytes = 100_000;
        List<Feed> slow = Stream.generate(() -> new Feed(0, false, () -> {}, source, queues))
                .limit(20)
                .toList();
        Feed quick = new Feed(0, false, () -> {}, source, queues);
        market.start(quick, at(0));
        slow.forEach(feed -> market.start(feed, at(0)));

        for (int seq = 1; seq <= 1000; seq++) {
            market.onRequest(seq);
            market.change(Side.BUY, 100, 1, 0, 1);
            market.publish(seq);
            queues.trim(market.feeds, limitBytes);
            assertThat(quick.poll()).extracting(Item::seq).isEqualTo(seq - 1L);
            if (seq == 100) {
                assertThat(slow).allMatch(feed -> feed.unreadSinceRound() == 0);
            }
        }

        assertThat(slow).allMatch(feed -> feed.poll() == null);
        assertThat(restarts).isEqualTo(slow);
    }

    @Test
    void aDeepBookComesInPiecesThatAddUpToItWhileItChanges() {
        int levels = 5 * Market.LEVELS_PER_PIECE / 2;
        Map<Long, Long> expected = new TreeMap<>();
        for (long price = 1; price <= levels; price++) {
            market.change(Side.SELL, price, 1, 0, 1);
            expected.put(price, 1L);
        }
        Feed feed = new Feed(0, false, () -> {}, source, queues);
        market.start(feed, at(0));
        Map<Long, Long> book = new TreeMap<>();
        long seq = 0;

        for (Item item = feed.poll(); item != null; item = feed.poll()) {
            List<Level> asks = item instanceof Depth depth ? depth.asks() : ((Update) item).asks();
            assertThat(asks.size()).isLessThanOrEqualTo(Market.LEVELS_PER_PIECE);
            assertThat(item instanceof Update update ? update.previousSeq() : 0).isEqualTo(seq);
            seq = item.seq();
            asks.forEach(
                    level -> book.compute(level.price(), (_, _) -> level.quantity() == 0 ? null : level.quantity()));
            if (!restarts.isEmpty()) {
                // The level that the next piece follows goes, and so does one that it would have held.
                market.onRequest(market.seq() + 1);
                for (long price : List.of(asks.getLast().price(), asks.getLast().price() + 5)) {
                    market.change(Side.SELL, price, -1, 0, -1);
                    expected.remove(price);
                }
                market.publish(0);
                market.start(restarts.removeLast(), at(0));
            }
        }

        assertThat(book).isEqualTo(expected).hasSize(levels - 4);
    }

    @Test
    void aFeedThatJoinedInAShortOpeningIsToldOfTheNextHaltWithoutNews() {
        Market.Heading halted = new Market.Heading(0, 0, PairState.HALTED, 0);
        market.start(new Feed(0, false, () -> {}, source, queues), halted);
        Feed later = new Feed(0, false, () -> {}, source, queues);
        market.start(later, new Market.Heading(0, 0, PairState.OPEN, 0));

        market.tellState(halted);
        market.tellState(halted);

        assertThat(later.poll()).isInstanceOf(Depth.class);
        assertThat(later.poll()).isEqualTo(new AuctionNews(0, 0, 0, PairState.HALTED, Auction.NONE));
        assertThat(later.poll()).isNull();
    }
}
