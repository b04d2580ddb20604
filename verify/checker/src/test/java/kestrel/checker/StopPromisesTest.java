package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.PromisesTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A trade at 100 triggers two buy stops. The first of them trades at 102, which triggers a third. */
class StopPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000);
    private static final String HISTORY = """
            funded 1 0 1000
            funded 2 1 10
            funded 3 0 100
            stop 100 limit 1 1 0 BUY GTC 90 1
            accepted 1 1 0 0 90
            stop 100 resting 1 1 0 1 BUY 90 1
            stop 99 limit 1 2 0 BUY IOC 105 1
            accepted 1 2 0 0 105
            stop 99 resting 1 2 0 2 BUY 105 1
            stop 110 market 1 3 0 BUY 5 150
            accepted 1 3 0 0 150
            stop 110 resting 1 3 0 3 BUY 0 5
            stop 102 replace 1 4 0 3 0 5
            accepted 1 4 0 0 0
            stop 102 resting 1 3 0 4 BUY 0 5
            done 1 4 0 4 APPLIED
            limit 2 1 0 SELL GTC 100 1
            accepted 2 1 0 0 1
            resting 2 1 0 5 SELL 100 1
            limit 2 2 0 SELL GTC 102 3
            accepted 2 2 0 0 3
            resting 2 2 0 6 SELL 102 3
            limit 3 1 0 BUY GTC 100 1
            accepted 3 1 0 0 100
            fill 3 1 0 7 BUY 100 1 1 TAKER 0
            done 3 1 0 7 FILLED
            fill 2 1 0 7 SELL 100 1 1 MAKER 0
            done 2 1 0 7 FILLED
            triggered 1 2 0 8
            fill 1 2 0 8 BUY 102 1 2 TAKER 0
            read amid
            answer amid 1 0 898 658 240 1 1 1 0
            done 1 2 0 8 FILLED
            fill 2 2 0 8 SELL 102 1 2 MAKER 0
            triggered 1 1 0 9
            resting 1 1 0 9 BUY 90 1
            triggered 1 3 0 10
            fill 1 3 0 10 BUY 102 1 3 TAKER 0
            done 1 3 0 10 EXPIRED
            fill 2 2 0 10 SELL 102 1 3 MAKER 0
            stop 102 market 2 3 0 SELL 1 0
            accepted 2 3 0 0 1
            done 2 3 0 11 WOULD_TRIGGER
            stop 120 replace 1 5 0 1 90 1
            accepted 1 5 0 0 0
            done 1 5 0 12 WRONG_TYPE
            stop 101 market 2 4 0 SELL 2 0
            accepted 2 4 0 0 2
            stop 101 resting 2 4 0 13 SELL 0 2
            balance 1 0 796 706 90
            balance 1 1 2 2 0
            balance 2 0 304 304 0
            balance 2 1 7 4 3
            balance 3 1 1 1 0
            order 1 1 0 BUY 90 1
            order 2 2 0 SELL 102 1
            waiting 2 4 0 SELL 0 2 101
            trade 0 1 2 1 3 1 100 1 0 0
            trade 0 2 2 2 1 2 102 1 0 0
            trade 0 3 2 2 1 3 102 1 0 0
            """;

    @Test
    void theRightHistoryPasses() {
        assertThat(check(HISTORY).examples()).isEmpty();
    }

    static Stream<Fault> faults() {
        return Stream.of(
                new Fault(Promise.STOPS, "a younger stop enters first", "stop 99", "stop 100"),
                new Fault(Promise.STOPS, "a stop enters though no trade reached it", "stop 102 re", "stop 103 re"),
                new Fault(
                        Promise.TRADING_RULES, "a stop waits though the last trade reached it", "stop 101", "stop 102"),
                new Fault(
                        Promise.TRADING_RULES,
                        "a stop ends though the last trade is short of it",
                        "stop 102 market",
                        "stop 101 market"),
                new Fault(
                        Promise.TRADING_RULES, "a stop waits at another price", "stop 110 resting", "stop 111 resting"),
                new Fault(Promise.TRADING_RULES, "an order on the book is given a stop price", "WRONG_TYPE", "APPLIED"),
                new Fault(Promise.LOCKS, "a stop locks nothing", "accepted 1 3 0 0 150", "accepted 1 3 0 0 0"),
                new Fault(Promise.BALANCE_READ, "a read lacks a stop's fill", "898 658 240 1 1 1 0", "1000 655 345"),
                new Fault(Promise.FINAL_ORDERS, "a stop is not listed", "waiting 2 4 0 SELL 0 2 101", ""));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aDoctoredHistoryIsCaught(Fault fault) {
        assertThat(check(HISTORY.replace(fault.right(), fault.wrong())).counts())
                .containsKey(fault.promise());
    }

    @Test
    void aTriggeredStopMustEnter() {
        assertThat(check(HISTORY.substring(0, HISTORY.indexOf("triggered 1 3"))).examples())
                .extracting(Violation::promise)
                .containsExactly(Promise.STOPS);
    }

    /** Trades at 101 and 99 put a stop of 1% at 99.99, which is rounded down. */
    @ParameterizedTest
    @CsvSource({"0 100, true", "2 0, true", "3 0, false", "0 199, false"})
    void aTrailingStopEntersOnceATradeIsFarEnoughFromTheBest(String trail, boolean isRight) {
        Verdict verdict = check("""
                funded 1 1 1
                funded 2 1 2
                funded 3 0 200
                trail %s market 1 1 0 SELL 1 0
                accepted 1 1 0 0 1
                resting 1 1 0 1 SELL 0 1
                limit 3 1 0 BUY GTC 101 1
                accepted 3 1 0 0 101
                resting 3 1 0 2 BUY 101 1
                limit 3 2 0 BUY GTC 99 1
                accepted 3 2 0 0 99
                resting 3 2 0 3 BUY 99 1
                limit 2 1 0 SELL GTC 99 2
                accepted 2 1 0 0 2
                fill 2 1 0 4 SELL 101 1 1 TAKER 0
                fill 2 1 0 4 SELL 99 1 2 TAKER 0
                done 2 1 0 4 FILLED
                fill 3 1 0 4 BUY 101 1 1 MAKER 0
                done 3 1 0 4 FILLED
                fill 3 2 0 4 BUY 99 1 2 MAKER 0
                done 3 2 0 4 FILLED
                triggered 1 1 0 5
                done 1 1 0 5 EXPIRED
                balance 1 1 1 1 0
                balance 2 0 200 200 0
                balance 3 1 2 2 0
                trade 0 1 3 1 2 1 101 1 0 0
                trade 0 2 3 2 2 1 99 1 0 0
                """.formatted(trail));

        assertThat(verdict.counts().containsKey(Promise.STOPS)).isNotEqualTo(isRight);
        assertThat(verdict.examples().isEmpty()).isEqualTo(isRight);
    }

    private static Verdict check(String history) {
        return Script.check(history, List.of(PAIR));
    }
}
