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

    @Test
    void anOrderThatCancelledAnOwnMakerInItsFirstPieceDidNotExpireOnArrival() {
        assertThat(passes("""
                funded 1 2 1000
                funded 1 0 10000
                clock 1000000
                limit 1 1 1 SELL GTC 100 1
                accepted 1 1 1 0 7
                resting 1 1 1 1 SELL 100 1
                limit 1 2 1 SELL GTC 100 1
                accepted 1 2 1 0 7
                resting 1 2 1 2 SELL 100 1
                options plain CANCEL_MAKER 2000000 0
                limit 1 3 1 BUY GTC 100 2
                accepted 1 3 1 0 600
                done 1 1 1 3 SELF_TRADE
                clock 2000010
                done 1 3 1 3 EXPIRED
                """, 1)).isTrue();
    }

    @Test
    void aFokMayPassAnExpiryTimeInALaterPieceOnlyWhereTheTimeIsNotKnown() {
        String history = """
                funded 1 2 1000
                funded 2 0 10000
                limit 1 1 1 SELL GTC 100 1
                accepted 1 1 1 0 7
                resting 1 1 1 1 SELL 100 1
                options plain CANCEL_TAKER 9000000 0
                limit 1 2 1 SELL GTC 100 1
                accepted 1 2 1 0 7
                resting 1 2 1 2 SELL 100 1
                limit 2 1 1 BUY FOK 100 2
                accepted 2 1 1 0 600
                fill 2 1 1 3 BUY 100 1 1 TAKER 1
                fill 1 1 1 3 SELL 100 1 1 MAKER 0
                done 1 1 1 3 FILLED
                fill 2 1 1 3 BUY 100 1 2 TAKER 1
                fill 1 2 1 3 SELL 100 1 2 MAKER 0
                done 1 2 1 3 FILLED
                done 2 1 1 3 FILLED
                """;

        assertThat(passes(history, 1)).isTrue();
        assertThat(passes("clock 1000000\n" + history, 1)).isFalse();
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
        return passes(history, piece);
    }

    private static boolean passes(String history, int piece) {
        return Script.check(history.lines().toList(), new DirectChecker(Script.PAIRS, piece))
                .passed();
    }
}
