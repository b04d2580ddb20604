package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An iceberg of 5 shows 2, with an order of 1 behind it. A fok for 4 takes its part, that order, and 1 of its next part. */
class IcebergPromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 1, 1, 0, 0, 1000);
    private static final String HISTORY = """
            funded 1 1 5
            funded 2 1 1
            funded 3 0 40
            shows 2 limit 1 1 0 SELL GTC 10 5
            accepted 1 1 0 0 5
            resting 1 1 0 1 SELL 10 5
            limit 2 1 0 SELL GTC 10 1
            accepted 2 1 0 0 1
            resting 2 1 0 2 SELL 10 1
            limit 3 1 0 BUY FOK 10 4
            accepted 3 1 0 0 40
            fill 3 1 0 3 BUY 10 2 1 TAKER 0
            fill 3 1 0 3 BUY 10 1 2 TAKER 0
            fill 3 1 0 3 BUY 10 1 3 TAKER 0
            done 3 1 0 3 FILLED
            fill 1 1 0 3 SELL 10 2 1 MAKER 0
            fill 2 1 0 3 SELL 10 1 2 MAKER 0
            done 2 1 0 3 FILLED
            fill 1 1 0 3 SELL 10 1 3 MAKER 0
            balance 1 0 30 30 0
            balance 1 1 2 0 2
            balance 2 0 10 10 0
            balance 3 1 4 4 0
            order 1 1 0 SELL 10 2
            trade 0 1 1 1 3 1 10 2 0 0
            trade 0 2 2 1 3 1 10 1 0 0
            trade 0 3 1 1 3 1 10 1 0 0
            """;

    @ParameterizedTest
    @CsvSource({"2, true", "1, false", "3, false", "0, false"})
    void onlyItsOwnDisplayQuantityExplainsItsFills(long shows, boolean isRight) {
        Verdict verdict = Script.check(
                HISTORY.replace("shows 2", "shows " + shows).lines().toList(), new DirectChecker(List.of(PAIR)));

        assertThat(verdict.examples().isEmpty()).as("%s", verdict.examples()).isEqualTo(isRight);
    }
}
