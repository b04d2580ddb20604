package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fee classes and a firm, worked out by hand. Accounts 1 and 2 are of firm 7, and 1 has a rebate of 1.55 bps until it leaves both. */
class TermsPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 10_000, 1000, 10, 25, 1000);

    private static final String HISTORY = """
            funded 1 1 30000
            funded 2 0 100000
            funded 3 0 100000
            class 4 -155 200
            class 5 0 50
            account 1 4 7
            account 2 0 7

            limit 1 1 0 SELL GTC 10 3
            accepted 1 1 0 0 30000
            terms 1 0 1 7 -155 200
            resting 1 1 0 1 SELL 10 3
            account 1 0 0

            limit 2 1 0 BUY GTC 10 1
            accepted 2 1 0 0 10000
            terms 2 0 2 7
            done 2 1 0 2 SELF_TRADE

            limit 3 1 0 BUY GTC 10 1
            accepted 3 1 0 0 10000
            fill 3 1 0 3 BUY 10 1 1 TAKER 25
            done 3 1 0 3 FILLED
            rebate 1 fill 1 1 0 3 SELL 10 1 1 MAKER 0

            account 3 5 0
            limit 3 2 0 BUY GTC 10 2
            accepted 3 2 0 0 20000
            terms 3 0 4 0 0 50
            fill 3 2 0 4 BUY 10 2 2 TAKER 1
            done 3 2 0 4 FILLED
            rebate 1 fill 1 1 0 4 SELL 10 2 2 MAKER 0
            done 1 1 0 4 FILLED

            trade 0 1 1 1 3 1 10 1 -1 25
            trade 0 2 1 1 3 2 10 2 -1 1
            balance 0 1 24 24 0
            balance 1 0 30000 30000 0
            balance 1 1 2 2 0
            balance 2 0 100000 100000 0
            balance 3 0 70000 70000 0
            balance 3 1 29974 29974 0
            """;

    @Test
    void theRightHistoryPasses() {
        assertThat(check(HISTORY)).isEmpty();
    }

    @ParameterizedTest(name = "{1}")
    @CsvSource(textBlock = """
            FEES, a rebate is rounded up, rebate 1 fill 1 1 0 3, rebate 2 fill 1 1 0 3
            FEES, a rebate exceeds the fee of the taker, rebate 1 fill 1 1 0 4, rebate 3 fill 1 1 0 4
            FEES, an order loses its class as its account does, rebate 1 fill 1 1 0 3 SELL 10 1 1 MAKER 0, fill 1 1 0 3 SELL 10 1 1 MAKER 10
            FEES, an order is given the rates of another class, terms 3 0 4 0 0 50, terms 3 0 4 0 -155 50
            FEES, an order is given no firm, terms 2 0 2 7, ''
            TRADING_RULES, an order passes its firm, done 2 1 0 2 SELF_TRADE, resting 2 1 0 2 BUY 10 1
            SETTLED_ONCE, the ledger lacks a rebate, 10 1 -1 25, 10 1 0 25
            FINAL_BALANCES, a rebate is not taken from the fees, balance 0 1 24 24, balance 0 1 26 26
            """)
    void eachFaultIsCaught(Promise promise, String name, String right, String wrong) {
        assertThat(HISTORY).contains(right);
        assertThat(check(HISTORY.replace(right, wrong)))
                .as(name)
                .map(Violation::promise)
                .contains(promise);
    }

    private static List<Violation> check(String history) {
        return Script.check(history, List.of(PAIR)).examples();
    }
}
