package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A maker's limit across two pairs, which fills of 10 on one and then 20 on the other trip in the middle of a sweep. */
class ValueLimitPromisesTest {
    private static final List<Pair> PAIRS =
            List.of(new Pair(0, 1, 0, 1, 1, 0, 0, 1000), new Pair(1, 2, 0, 1, 1, 0, 0, 1000));

    private static final String TRIP = """
            funded 1 0 1000
            funded 2 1 10
            funded 2 2 10
            time 10
            value 1 1 0 25 100
            accepted 1 1 0 0 0
            quoted 1 1 0 1 APPLIED 0 0
            quote 1 2 0 BUY 10 2
            accepted 1 2 0 0 20
            BUY 10 resting 1 2 0 2 BUY 10 2
            quoted 1 2 0 2 APPLIED 20 0
            quote 1 3 1 BUY 20 1 BUY 19 1
            accepted 1 3 1 0 39
            BUY 20 resting 1 3 1 1 BUY 20 1
            BUY 19 resting 1 3 1 1 BUY 19 1
            quoted 1 3 1 1 APPLIED 39 0

            limit 2 1 0 SELL IOC 10 1
            accepted 2 1 0 0 1
            fill 2 1 0 3 SELL 10 1 1 TAKER 0
            done 2 1 0 3 FILLED
            BUY 10 fill 1 2 0 3 BUY 10 1 1 MAKER 0
            cancel 2 9 0 1
            accepted 2 9 0 0 0
            done 2 9 0 4 TOO_LATE

            limit 2 2 1 SELL IOC 19 2
            accepted 2 2 1 0 2
            fill 2 2 1 2 SELL 20 1 1 TAKER 0
            done 2 2 1 2 EXPIRED
            BUY 20 fill 1 3 1 2 BUY 20 1 1 MAKER 0
            BUY 20 done 1 3 1 2 FILLED
            pulled 1 1 3 VALUE_LIMIT
            BUY 19 removed 1 3 1 3 CANCELLED VALUE_LIMIT
            """;

    private static final String HISTORY = TRIP + """
            pulled 1 0 5 VALUE_LIMIT
            BUY 10 removed 1 2 0 5 CANCELLED VALUE_LIMIT
            quote 1 4 0 BUY 9 1
            accepted 1 4 0 0 9
            quoted 1 4 0 6 PROTECTION_TRIPPED 9 0
            """;

    @Test
    void theRightHistoryPasses() {
        assertThat(broken(HISTORY)).isEmpty();
    }

    @Test
    void itMustNotTripBelowItsValue() {
        assertThat(broken(HISTORY.replace("25 100", "31 100"))).containsExactly(Promise.MAKER_PROTECTION);
    }

    @Test
    void onePairsFillsMustTripItAtOnce() {
        assertThat(broken(HISTORY.replace("25 100", "10 100"))).containsExactly(Promise.MAKER_PROTECTION);
    }

    @Test
    void itMustReachTheOtherPair() {
        assertThat(broken(TRIP)).containsExactly(Promise.MAKER_PROTECTION);
    }

    @Test
    void noQuoteStandsBeforeTheNextLimit() {
        String stands = "BUY 9 resting 1 4 0 6 BUY 9 1\nquoted 1 4 0 6 APPLIED";

        assertThat(broken(HISTORY.replace("quoted 1 4 0 6 PROTECTION_TRIPPED", stands)))
                .contains(Promise.MAKER_PROTECTION);
    }

    private static List<Promise> broken(String history) {
        return Script.check(history, PAIRS).examples().stream()
                .map(Violation::promise)
                .toList();
    }
}
