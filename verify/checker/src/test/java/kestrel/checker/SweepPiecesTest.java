package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A buy of two lots meets two asks, and ends after the first. */
class SweepPiecesTest {
    private static final long DUE = 2_000_000;
    private static final long NOT_DUE = 9_000_000;

    @Test
    void aLaterPieceMayEndWhereAnExpiryTimeHasCome() {
        assertThat(passes(1, DUE, 0, Outcome.WORK_LIMIT)).isTrue();
        assertThat(passes(1, 0, DUE, Outcome.EXPIRED)).isTrue();
    }

    @Test
    void theFirstPieceMayNot() {
        assertThat(passes(2, DUE, 0, Outcome.WORK_LIMIT)).isFalse();
        assertThat(passes(2, 0, DUE, Outcome.EXPIRED)).isFalse();
    }

    @Test
    void noPieceMayBeforeThatTimeOrWithoutOne() {
        assertThat(passes(1, NOT_DUE, 0, Outcome.WORK_LIMIT)).isFalse();
        assertThat(passes(1, 0, NOT_DUE, Outcome.EXPIRED)).isFalse();
        assertThat(passes(1, 0, DUE, Outcome.WORK_LIMIT)).isFalse();
        assertThat(passes(1, DUE, 0, Outcome.EXPIRED)).isFalse();
    }

    private static boolean passes(int piece, long makerExpiry, long takerExpiry, Outcome outcome) {
        String history = """
            funded 1 2 1000
            funded 2 0 10000
            clock 1000000
            limit 1 1 1 SELL GTC 100 1
            accepted 1 1 1 0 7
            resting 1 1 1 1 SELL 100 1
            options plain CANCEL_TAKER %d 0
            limit 1 2 1 SELL GTC 100 1
            accepted 1 2 1 0 7
            resting 1 2 1 2 SELL 100 1
            options plain CANCEL_TAKER %d 0
            limit 2 1 1 BUY GTC 100 2
            accepted 2 1 1 0 600
            fill 2 1 1 3 BUY 100 1 1 TAKER 1
            fill 1 1 1 3 SELL 100 1 1 MAKER 0
            done 1 1 1 3 FILLED
            clock 2000010
            done 2 1 1 3 %s
            """.formatted(makerExpiry, takerExpiry, outcome);
        return Script.check(history.lines().toList(), new DirectChecker(Script.PAIRS, piece))
                .passed();
    }
}
