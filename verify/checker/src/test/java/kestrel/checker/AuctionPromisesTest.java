package kestrel.checker;

import static kestrel.checker.Promise.AUCTIONS;
import static kestrel.checker.Promise.BALANCE_READ;
import static kestrel.checker.Promise.BREAKER;
import static kestrel.checker.Promise.FEES;
import static kestrel.checker.Promise.JUSTIFIED_REJECTION;
import static kestrel.checker.Promise.PAIR_SEQUENCE;
import static kestrel.checker.Promise.TRADING_RULES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.PromisesTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An opening auction and a trip of the breaker, worked out by hand, and ways in which a venue could get them wrong. */
class AuctionPromisesTest {
    private static final Pair PAIR =
            new Pair(0, 1, 0, 100, 10, 10, 25, 1000, new Guards(0, 0, 0, new Breaker(1000, 1000, 500)));

    private static final String HISTORY = """
            funded 1 0 100000
            funded 1 1 100
            funded 2 1 10000
            funded 3 0 100000

            asked 0 AUCTION 0
            time 10
            phase 0 1 AUCTION 0 0 0
            limit 1 1 0 BUY GTC 104 5
            accepted 1 1 0 0 5200
            resting 1 1 0 2 BUY 104 5
            limit 2 1 0 SELL POST_ONLY 100 3
            accepted 2 1 0 0 300
            resting 2 1 0 3 SELL 100 3
            limit 2 2 0 SELL IOC 100 1
            accepted 2 2 0 0 100
            done 2 2 0 4 AUCTION
            limit 2 9 0 SELL FOK 100 1
            rejected 2 9 0 AUCTION
            limit 2 3 0 SELL GTC 102 4
            accepted 2 3 0 0 400
            resting 2 3 0 5 SELL 102 4
            limit 1 2 0 SELL GTC 103 1
            accepted 1 2 0 0 100
            done 1 2 0 6 SELF_TRADE

            asked 0 UNCROSS 0
            read early
            answer early 1 0 94850 94850 0 1 598 598 0
            time 100
            phase 0 7 UNCROSS 103 5 0
            fill 1 1 0 7 BUY 103 3 1 MAKER 1
            fill 1 1 0 7 BUY 103 2 2 MAKER 1
            done 1 1 0 7 FILLED
            phase 0 7 UNCROSS 103 5 0
            fill 2 1 0 7 SELL 103 3 1 TAKER 4
            done 2 1 0 7 FILLED
            fill 2 3 0 7 SELL 103 2 2 TAKER 3
            read late
            answer late 1 0 94850 94850 0 1 598 598 0

            limit 2 4 0 SELL GTC 112 1
            accepted 2 4 0 0 100
            resting 2 4 0 8 SELL 112 1
            limit 2 5 0 SELL GTC 113 1
            accepted 2 5 0 0 100
            resting 2 5 0 9 SELL 113 1
            limit 3 1 0 BUY FOK 113 4
            accepted 3 1 0 0 4520
            done 3 1 0 10 NOT_FILLABLE
            time 200
            limit 3 2 0 BUY GTC 113 4
            accepted 3 2 0 0 4520
            fill 2 3 0 11 SELL 102 2 3 MAKER 3
            done 2 3 0 11 FILLED
            fill 2 4 0 11 SELL 112 1 4 MAKER 2
            done 2 4 0 11 FILLED
            fill 3 2 0 11 BUY 102 2 3 TAKER 1
            fill 3 2 0 11 BUY 112 1 4 TAKER 1
            resting 3 2 0 11 BUY 113 1
            phase 0 12 BREAKER 0 0 700
            time 699
            cancel 3 3 0 99
            accepted 3 3 0 0 0
            done 3 3 0 13 TOO_LATE
            time 700
            phase 0 14 UNCROSS 113 1 0
            fill 3 2 0 14 BUY 113 1 5 TAKER 1
            done 3 2 0 14 FILLED
            fill 2 5 0 14 SELL 113 1 5 MAKER 2
            done 2 5 0 14 FILLED
            """;

    static Stream<Fault> faults() {
        return Stream.of(
                new Fault(AUCTIONS, "a tie goes to the lowest tick", "UNCROSS 103 5", "UNCROSS 102 5"),
                new Fault(AUCTIONS, "the book is left crossed", "UNCROSS 113 1", "UNCROSS 0 0"),
                new Fault(TRADING_RULES, "a fill is at its order's price", "7 SELL 103 3", "7 SELL 100 3"),
                new Fault(TRADING_RULES, "the worse offer fills first", "7 SELL 103 2 2", "7 SELL 103 4 2"),
                new Fault(TRADING_RULES, "the later order is the maker", "103 3 1 TAKER", "103 3 1 MAKER"),
                new Fault(FEES, "the later order pays the taker's fee", "1 TAKER 4", "1 TAKER 8"),
                new Fault(
                        BALANCE_READ,
                        "a buyer keeps a lock on what it saved",
                        "late 1 0 94850 94850 0",
                        "late 1 0 94850 94800 50"),
                new Fault(AUCTIONS, "a later piece has its own time", "fill 2 3 0 7", "time 101\nfill 2 3 0 7"),
                new Fault(
                        PAIR_SEQUENCE,
                        "two clients hear different prices",
                        "FILLED\nphase 0 7 UNCROSS 103",
                        "FILLED\nphase 0 7 UNCROSS 104"),
                new Fault(PAIR_SEQUENCE, "an auction takes no pair_seq", "phase 0 1 AUCTION 0 0 0\n", ""),
                new Fault(AUCTIONS, "nobody began the auction", "asked 0 AUCTION 0\n", ""),
                new Fault(AUCTIONS, "nobody opened the pair", "asked 0 UNCROSS 0\n", ""),
                new Fault(
                        TRADING_RULES,
                        "a post-only order may not cross",
                        "resting 2 1 0 3 SELL 100 3",
                        "done 2 1 0 3 WOULD_CROSS"),
                new Fault(TRADING_RULES, "an ioc order joins", "done 2 2 0 4 AUCTION", "resting 2 2 0 4 SELL 100 1"),
                new Fault(JUSTIFIED_REJECTION, "a gtc order is turned away", "9 0 SELL FOK", "9 0 SELL GTC"),
                new Fault(
                        TRADING_RULES,
                        "an account's orders cross",
                        "done 1 2 0 6 SELF_TRADE",
                        "resting 1 2 0 6 SELL 103 1"),
                new Fault(TRADING_RULES, "a fok trips the breaker", "10 NOT_FILLABLE", "10 BREAKER"),
                new Fault(
                        BREAKER,
                        "a sweep's own trades do not count",
                        "resting 3 2 0 11 BUY 113 1",
                        "fill 3 2 0 11 BUY 113 1 5 TAKER 1\ndone 3 2 0 11 FILLED"),
                new Fault(
                        BREAKER,
                        "the breaker trips a tick early",
                        "fill 3 2 0 11 BUY 112 1 4 TAKER 1\nresting 3 2 0 11 BUY 113 1",
                        "resting 3 2 0 11 BUY 113 2"),
                new Fault(
                        TRADING_RULES, "the rest does not join", "resting 3 2 0 11 BUY 113 1", "done 3 2 0 11 BREAKER"),
                new Fault(BREAKER, "a trip starts no pause", "phase 0 12 BREAKER 0 0 700", "phase 0 12 AUCTION 0 0 0"),
                new Fault(BREAKER, "the pause is too long", "BREAKER 0 0 700", "BREAKER 0 0 701"),
                new Fault(BREAKER, "the pause is too short", "BREAKER 0 0 700", "BREAKER 0 0 699"),
                new Fault(AUCTIONS, "the pause ends early", "time 700", "time 699"),
                new Fault(BREAKER, "the pause outlasts its end", "time 699", "time 700"));
    }

    @Test
    void theTrueHistoryPasses() {
        assertThat(check(HISTORY).examples()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aDoctoredHistoryIsCaught(Fault fault) {
        assertThat(HISTORY).contains(fault.right());
        assertThat(check(HISTORY.replace(fault.right(), fault.wrong())).counts())
                .containsKey(fault.promise());
    }

    @ParameterizedTest
    @CsvSource({"89, true", "90, false"})
    void anOrderThatExpiredWhileJoiningMayHaveTrippedTheBreaker(long bid, boolean outside) {
        String history = """
                funded 1 0 100000
                funded 2 1 10000
                asked 0 REFERENCE 100
                time 10
                phase 0 1 REFERENCE 100 0 0
                limit 1 1 0 BUY GTC BID 1
                accepted 1 1 0 0 BID0
                resting 1 1 0 2 BUY BID 1
                options plain CANCEL_TAKER 25 0
                limit 2 1 0 SELL GTC 80 1
                accepted 2 1 0 0 100
                time 30
                done 2 1 0 3 EXPIRED
                """.replace("BID", Long.toString(bid));
        assertThat(check(history).passed()).isTrue();
        assertThat(check(history + "phase 0 4 BREAKER 0 0 520").passed()).isEqualTo(outside);
    }

    @ParameterizedTest
    @CsvSource({"89, true", "90, false"})
    void soMayAStopThatExpiredAsItEntered(long bid, boolean outside) {
        String history = """
                funded 1 0 100000
                funded 2 1 10000
                funded 3 1 10000
                time 10
                limit 1 1 0 BUY GTC BID 1
                accepted 1 1 0 0 BID0
                resting 1 1 0 1 BUY BID 1
                limit 1 2 0 BUY GTC 100 1
                accepted 1 2 0 0 1000
                resting 1 2 0 2 BUY 100 1
                options plain CANCEL_TAKER 25 0
                stop 100 limit 2 1 0 SELL GTC 80 1
                accepted 2 1 0 0 100
                stop 100 resting 2 1 0 3 SELL 80 1
                time 20
                limit 3 1 0 SELL GTC 100 1
                accepted 3 1 0 0 100
                fill 3 1 0 4 SELL 100 1 1 TAKER 3
                done 3 1 0 4 FILLED
                fill 1 2 0 4 BUY 100 1 1 MAKER 1
                done 1 2 0 4 FILLED
                time 30
                triggered 2 1 0 5
                done 2 1 0 5 EXPIRED
                """.replace("BID", Long.toString(bid));
        assertThat(check(history).examples()).isEmpty();
        assertThat(check(history + "phase 0 6 BREAKER 0 0 520").passed()).isEqualTo(outside);
    }

    @ParameterizedTest
    @CsvSource({"519, 520, true", "519, 521, false", "520, 520, false"})
    void aPauseGoesOnAfterAHaltOnlyUntilItsOwnEnd(long opened, long end, boolean right) {
        String history = """
                funded 1 0 100000
                funded 2 1 10000
                asked 0 REFERENCE 100
                time 20
                phase 0 1 REFERENCE 100 0 0
                limit 1 1 0 BUY GTC 89 1
                accepted 1 1 0 0 890
                resting 1 1 0 2 BUY 89 1
                limit 2 1 0 SELL GTC 80 1
                accepted 2 1 0 0 100
                resting 2 1 0 3 SELL 80 1
                phase 0 4 BREAKER 0 0 520
                asked 0 SUSPENDED 0
                phase 0 5 SUSPENDED 0 0 0
                time %d
                phase 0 6 BREAKER 0 0 %d
                """.formatted(opened, end);
        assertThat(check(history).passed()).isEqualTo(right);
    }

    /** A bid is a price and lots. An offer has negative lots. */
    @ParameterizedTest
    @CsvSource({
        "105 2 100 -2, 0, 102, 2",
        "105 2 100 -2, 104, 104, 2",
        "105 2 100 -2, 900, 105, 2",
        "105 2 102 1 100 -2, 1, 103, 2",
        "105 2 101 9 100 -5, 104, 101, 5",
        "105 2 102 1 100 -2 103 -1, 0, 102, 2",
        "100 2 101 -2, 100, 0, 0"
    })
    void thePriceTradesMostThenLeavesLeastThenIsNearest(String orders, long reference, long price, long volume) {
        Book book = new Book();
        String[] words = orders.split(" ", -1);
        for (int i = 0; i < words.length; i += 2) {
            long lots = Long.parseLong(words[i + 1]);
            book.add(
                    1,
                    i + 1L,
                    lots > 0 ? Side.BUY : Side.SELL,
                    false,
                    Long.parseLong(words[i]),
                    Math.abs(lots),
                    new Book.Origin());
        }
        assertThat(Clearing.of(book, reference)).isEqualTo(new Clearing(price, volume));
    }

    @Test
    void aTradeBindsUntilItsWindowEndsAndThenTheReferenceDoes() {
        RecentTrades recent = new RecentTrades(PAIR.guards().breaker());
        recent.traded(100, 0);
        recent.traded(110, 500);
        recent.refer(200);
        assertThat(recent.allow(111, 0, 999)).isFalse();
        assertThat(recent.allow(121, 0, 1000)).isTrue();
        assertThat(recent.allow(121, 0, 1500)).isFalse();
        assertThat(recent.allow(180, 0, 1500)).isTrue();
    }

    private static Verdict check(String history) {
        return Script.check(history, List.of(PAIR));
    }
}
