package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Order 1 has sold 8 lots at E, which stands for 10^18, so the value of its fills has room for one more at that price. */
class OverflowPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000);

    private static final String START = """
            funded 1 1 100
            funded 2 0 8E
            limit 1 1 0 SELL GTC 1E 9
            accepted 1 1 0 0 9
            resting 1 1 0 1 SELL 1E 9
            limit 2 1 0 BUY GTC 1E 8
            accepted 2 1 0 0 8E
            fill 2 1 0 2 BUY 1E 8 1 TAKER 0
            done 2 1 0 2 FILLED
            fill 1 1 0 2 SELL 1E 8 1 MAKER 0
            transfers back 1
            transferred back 1 0 -8E
            transfers again 2
            transferred again 2 0 8E
            """;

    private static final String AS_MAKER = """
            replace 1 2 0 1 500000000000000000 18
            accepted 1 2 0 0 9
            resting 1 1 0 3 SELL 500000000000000000 10
            done 1 2 0 3 APPLIED
            limit 2 2 0 BUY IOC 1E 3
            accepted 2 2 0 0 3E
            fill 2 2 0 4 BUY 500000000000000000 2 2 TAKER 0
            done 2 2 0 4 EXPIRED
            fill 1 1 0 4 SELL 500000000000000000 2 2 MAKER 0
            done 1 1 0 4 OVERFLOW
            read after
            answer after 1 0 1E 1E 0 1 90 90 0
            """;

    private static final String AUCTION = """
            asked 0 AUCTION 0
            phase 0 3 AUCTION 0 0 0
            replace 1 2 0 1 500000000000000000 18
            accepted 1 2 0 0 9
            resting 1 1 0 4 SELL 500000000000000000 10
            done 1 2 0 4 APPLIED
            asked 0 UNCROSS 0
            """;

    private static final String TWO_LOTS = AUCTION + """
            limit 2 2 0 BUY GTC 1E 2
            accepted 2 2 0 0 2E
            resting 2 2 0 5 BUY 1E 2
            """;

    private static final String ONE_LOT = AUCTION + """
            limit 2 2 0 BUY GTC 1E 1
            accepted 2 2 0 0 1E
            resting 2 2 0 5 BUY 1E 1
            """;

    private static final String ENDS_FIRST = """
            removed 1 1 0 6 OVERFLOW OVERFLOW
            phase 0 7 UNCROSS 0 0 0
            """;

    private static final String TRADES_ONE = """
            phase 0 6 UNCROSS 1E 1 0
            fill 1 1 0 6 SELL 1E 1 2 MAKER 0
            fill 2 2 0 6 BUY 1E 1 2 TAKER 0
            done 2 2 0 6 FILLED
            """;

    @Test
    void aMakerTradesWhatFitsAndEnds() {
        assertThat(check(AS_MAKER).examples()).isEmpty();
        assertThat(check(AS_MAKER.replace("done 1 1 0 4 OVERFLOW", "")).passed())
                .isFalse();
        assertThat(check(AS_MAKER.replace(" 2 2 TAKER", " 3 2 TAKER").replace(" 2 2 MAKER", " 3 2 MAKER"))
                        .counts())
                .containsKey(Promise.TRADING_RULES);
    }

    @Test
    void soDoesATaker() {
        String history = """
                replace 1 2 0 1 1000000000000000001 9
                accepted 1 2 0 0 0
                resting 1 1 0 3 SELL 1000000000000000001 1
                done 1 2 0 3 APPLIED
                limit 2 2 0 BUY GTC 1E 3
                accepted 2 2 0 0 3E
                resting 2 2 0 4 BUY 1E 3
                replace 1 3 0 1 1 18
                accepted 1 3 0 0 9
                fill 1 1 0 5 SELL 1E 1 2 TAKER 0
                done 1 1 0 5 OVERFLOW
                done 1 3 0 5 APPLIED
                fill 2 2 0 5 BUY 1E 1 2 MAKER 0
                """;

        assertThat(check(history).examples()).isEmpty();
        assertThat(check(history.replace("1E 1 2", "1E 3 2")).counts()).containsKey(Promise.TRADING_RULES);
    }

    @Test
    void anUncrossFirstEndsAnOrderThatItWouldOverflow() {
        assertThat(check(TWO_LOTS + ENDS_FIRST).examples()).isEmpty();
        assertThat(check(TWO_LOTS + TRADES_ONE.replace("1E 1", "1E 2"))
                        .examples()
                        .toString())
                .contains("past 63 bits");
        assertThat(check(ONE_LOT + ENDS_FIRST).counts()).containsKey(Promise.REMOVAL_HAS_CAUSE);
    }

    @Test
    void anOrderThatAnUncrossLeavesWithNoRoomEndsNext() {
        assertThat(check(ONE_LOT + TRADES_ONE + "removed 1 1 0 7 OVERFLOW OVERFLOW")
                        .examples())
                .isEmpty();
        assertThat(check(ONE_LOT + TRADES_ONE).examples().toString()).contains("no room for its value");
    }

    private static Verdict check(String history) {
        String text = (START + history).replaceAll("(\\d)E\\b", "$1" + "0".repeat(18));
        return Script.check(text, List.of(PAIR));
    }
}
