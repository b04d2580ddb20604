package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Buys by amount, and a level that a fill in flight cuts down. Ticks, lots and units are all one, and there are no fees. */
class AmountPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000, new Guards(0, 0, 6, Breaker.NONE));

    private static final String QUOTED = """
            funded 1 1 100
            funded 2 0 10000
            quote 1 1 0 SELL 100 5 SELL 105 5
            accepted 1 1 0 0 0
            SELL 100 resting 1 1 0 1 SELL 100 5
            SELL 105 resting 1 1 0 1 SELL 105 5
            quoted 1 1 0 1 APPLIED 0 10
            """;

    private static final String REQUOTED = QUOTED + """
            market 2 1 0 BUY 0 199
            quote 1 2 0 SELL 100 5 SELL 105 5
            accepted 2 1 0 0 199
            fill 2 1 0 2 BUY 100 1 1 TAKER 0
            done 2 1 0 2 FILLED
            SELL 100 fill 1 1 0 2 SELL 100 1 1 MAKER 0
            accepted 1 2 0 0 0
            SELL 100 done 1 1 0 3 CANCELLED
            """;

    private static final String CUT = """
            SELL 100 resting 1 2 0 3 SELL 100 5
            SELL 105 resting 1 1 0 3 SELL 105 4
            quoted 1 2 0 3 APPLIED 0 0
            """;

    private static final String LEFT_OUT = """
            SELL 105 done 1 1 0 3 SHORT_LOCK
            SELL 100 resting 1 2 0 3 SELL 100 5
            quoted 1 2 0 3 APPLIED 0 0
            """;

    @ParameterizedTest
    @CsvSource({
        "99, 0, 0, EXPIRED, FILLED",
        "604, 5, 0, FILLED, EXPIRED",
        "605, 5, 1, FILLED, EXPIRED",
        "5000, 5, 1, FILLED, EXPIRED"
    })
    void aBuyByAmountHasOneRightOutcome(long amount, int first, int second, String right, String wrong) {
        String trades = "market 2 1 0 BUY 0 %d\naccepted 2 1 0 0 %d\n".formatted(amount, amount)
                + (first == 0
                        ? ""
                        : "fill 2 1 0 2 BUY 100 5 1 TAKER 0\nSELL 100 fill 1 1 0 2 SELL 100 5 1 MAKER 0\nSELL 100 done 1 1 0 2 FILLED\n")
                + (second == 0 ? "" : "fill 2 1 0 2 BUY 105 1 2 TAKER 0\nSELL 105 fill 1 1 0 2 SELL 105 1 2 MAKER 0\n");

        assertThat(check(QUOTED + trades + "done 2 1 0 2 " + right, false).examples())
                .isEmpty();
        assertThat(check(QUOTED + trades + "done 2 1 0 2 " + wrong, false).counts())
                .containsOnlyKeys(Promise.TRADING_RULES);
    }

    @Test
    void aShortLevelKeepsTheLotsThatItsLockPaysFor() {
        assertThat(check(REQUOTED + CUT, false).examples()).isEmpty();
        assertThat(check(REQUOTED + CUT.replace("105 4", "105 5"), false).passed())
                .isFalse();
        assertThat(check(REQUOTED + CUT.replace("105 4", "105 3"), false).passed())
                .isFalse();
        assertThat(check(REQUOTED + LEFT_OUT, false).passed()).isFalse();
    }

    @Test
    void onlyTheOldRulesLeaveItOutWhole() {
        assertThat(check(REQUOTED + LEFT_OUT, true).examples()).isEmpty();
        assertThat(check(REQUOTED + CUT, true).examples()).isEmpty();
    }

    private static Verdict check(String history, boolean oldRules) {
        if (!oldRules) {
            return Script.check(history, List.of(PAIR));
        }
        DirectChecker checker = new DirectChecker(List.of(PAIR));
        checker.allowOldRules();
        return Script.check(history.lines().toList(), checker);
    }
}
