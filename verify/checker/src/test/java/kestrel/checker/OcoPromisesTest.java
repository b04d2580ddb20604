package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.PromisesTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two oco buys of account 1 rest. The first fills in part, and then a trade at 102 triggers both. */
class OcoPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000);
    private static final String HISTORY = """
            funded 1 0 1000
            funded 2 1 10
            funded 3 0 102
            oco 101 0 400 limit 1 1 0 BUY GTC 95 4
            accepted 1 1 0 0 400
            resting 1 1 0 1 BUY 95 4
            oco 110 100 0 limit 1 2 0 BUY GTC 90 2
            accepted 1 2 0 0 200
            resting 1 2 0 2 BUY 90 2
            oco 102 101 0 replace 1 3 0 2 90 2
            accepted 1 3 0 0 2
            resting 1 2 0 3 BUY 90 2
            done 1 3 0 3 APPLIED
            replace 1 4 0 2 102 2
            accepted 1 4 0 0 2
            done 1 4 0 4 BAD_PRICE
            limit 2 1 0 SELL GTC 95 1
            accepted 2 1 0 0 1
            fill 2 1 0 5 SELL 95 1 1 TAKER 0
            done 2 1 0 5 FILLED
            fill 1 1 0 5 BUY 95 1 1 MAKER 0
            limit 2 2 0 SELL GTC 102 9
            accepted 2 2 0 0 9
            resting 2 2 0 6 SELL 102 9
            limit 3 1 0 BUY GTC 102 1
            accepted 3 1 0 0 102
            fill 3 1 0 7 BUY 102 1 2 TAKER 0
            done 3 1 0 7 FILLED
            fill 2 2 0 7 SELL 102 1 2 MAKER 0
            triggered 1 1 0 8
            fill 1 1 0 8 BUY 102 2 3 TAKER 0
            done 1 1 0 8 EXPIRED
            fill 2 2 0 8 SELL 102 2 3 MAKER 0
            triggered 1 2 0 9
            resting 1 2 0 9 BUY 101 2
            oco 102 103 0 limit 1 5 0 BUY GTC 90 1
            accepted 1 5 0 0 103
            done 1 5 0 10 WOULD_TRIGGER
            oco 50 0 0 limit 1 6 0 SELL GTC 120 1
            accepted 1 6 0 0 1
            resting 1 6 0 11 SELL 120 1
            balance 1 0 701 499 202
            balance 1 1 3 2 1
            balance 2 0 401 401 0
            balance 2 1 6 0 6
            balance 3 1 1 1 0
            order 1 2 0 BUY 101 2
            order 2 2 0 SELL 102 6
            waiting 1 6 0 SELL 120 1 50
            order 1 6 0 SELL 120 1
            trade 0 1 1 1 2 1 95 1 0 0
            trade 0 2 2 2 3 1 102 1 0 0
            trade 0 3 2 2 1 1 102 2 0 0
            """;

    @Test
    void theRightHistoryPasses() {
        assertThat(check(HISTORY).examples()).isEmpty();
    }

    static Stream<Fault> faults() {
        return Stream.of(
                new Fault(
                        Promise.LOCKS,
                        "a buy locks only its cheaper way",
                        "accepted 1 2 0 0 200",
                        "accepted 1 2 0 0 180"),
                new Fault(Promise.STOPS, "it enters though no trade reached it", "oco 102 101", "oco 103 101"),
                new Fault(Promise.STOPS, "its stop price is on the wrong side", "oco 50 0 0", "oco 120 0 0"),
                new Fault(Promise.TRADING_RULES, "it enters at its old limit", "0 9 BUY 101 2", "0 9 BUY 100 2"),
                new Fault(Promise.TRADING_RULES, "it spends max_spend twice over", "8 BUY 102 2 3", "8 BUY 102 3 3"),
                new Fault(Promise.TRADING_RULES, "a replace puts its price at its stop", "BAD_PRICE", "APPLIED"),
                new Fault(Promise.TRADING_RULES, "it ends though it is not reached", "oco 102 103", "oco 103 103"),
                new Fault(Promise.FINAL_ORDERS, "it is listed as a plain order", "waiting 1 6 0 SELL 120 1 50", ""));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aDoctoredHistoryIsCaught(Fault fault) {
        assertThat(check(HISTORY.replace(fault.right(), fault.wrong())).counts())
                .containsKey(fault.promise());
    }

    private static Verdict check(String history) {
        return Script.check(history.lines().toList(), new DirectChecker(List.of(PAIR)));
    }
}
