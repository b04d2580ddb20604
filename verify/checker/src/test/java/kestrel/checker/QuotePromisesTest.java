package kestrel.checker;

import static kestrel.checker.Promise.BALANCE_READ;
import static kestrel.checker.Promise.CANCEL_NOT_REJECTED;
import static kestrel.checker.Promise.FINAL_ORDERS;
import static kestrel.checker.Promise.JUSTIFIED_REJECTION;
import static kestrel.checker.Promise.LOCKS;
import static kestrel.checker.Promise.MAKER_PROTECTION;
import static kestrel.checker.Promise.NO_OVERSPEND;
import static kestrel.checker.Promise.ONE_OUTCOME;
import static kestrel.checker.Promise.QUOTES;
import static kestrel.checker.Promise.REMOVAL_HAS_CAUSE;
import static kestrel.checker.Promise.TRADING_RULES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.PromisesTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A maker's quotes and three trips of its protection, worked out by hand, and ways in which a venue could get them wrong. */
class QuotePromisesTest {
    private static final Pair PAIR = new Pair(0, 1, 0, 100, 10, 0, 0, 1000);

    /** A line that starts with a side and a price is an event of that level. */
    private static final String HISTORY = """
            funded 1 0 10000
            funded 1 1 1000
            funded 2 0 100000
            funded 2 1 10000
            time 10
            protect 1 1 0 3 100
            accepted 1 1 0 0 0
            quoted 1 1 0 1 APPLIED 0 0
            quote 1 2 0 BUY 99 2 BUY 98 2 SELL 101 2 SELL 102 2
            accepted 1 2 0 0 3940
            BUY 99 resting 1 2 0 2 BUY 99 2
            BUY 98 resting 1 2 0 2 BUY 98 2
            SELL 101 resting 1 2 0 2 SELL 101 2
            SELL 102 resting 1 2 0 2 SELL 102 2
            quoted 1 2 0 2 APPLIED 3940 400
            limit 2 1 0 BUY GTC 99 1
            accepted 2 1 0 0 990
            resting 2 1 0 3 BUY 99 1
            quote 1 3 0 BUY 99 1 BUY 98 4 SELL 101 2 SELL 102 2
            accepted 1 3 0 0 970
            BUY 98 done 1 2 0 4 CANCELLED
            BUY 99 resting 1 2 0 4 BUY 99 1
            BUY 98 resting 1 3 0 4 BUY 98 4
            SELL 101 resting 1 2 0 4 SELL 101 2
            SELL 102 resting 1 2 0 4 SELL 102 2
            quoted 1 3 0 4 APPLIED 970 0
            limit 2 2 0 SELL IOC 99 1
            accepted 2 2 0 0 100
            BUY 99 fill 1 2 0 5 BUY 99 1 1 MAKER 0
            BUY 99 done 1 2 0 5 FILLED
            fill 2 2 0 5 SELL 99 1 1 TAKER 0
            done 2 2 0 5 FILLED

            time 110
            limit 2 3 0 BUY IOC 101 2
            quote 1 4 0 BUY 98 4 SELL 99 1 SELL 102 2 SELL 103 2
            accepted 2 3 0 0 2020
            fill 2 3 0 6 BUY 101 2 2 TAKER 0
            done 2 3 0 6 FILLED
            SELL 101 fill 1 2 0 6 SELL 101 2 2 MAKER 0
            SELL 101 done 1 2 0 6 FILLED
            accepted 1 4 0 0 0
            SELL 99 done 1 4 0 7 WOULD_CROSS
            BUY 98 resting 1 3 0 7 BUY 98 4
            SELL 102 resting 1 2 0 7 SELL 102 2
            SELL 103 resting 1 4 0 7 SELL 103 1
            quoted 1 4 0 7 APPLIED 0 100
            limit 2 4 0 BUY IOC 102 2
            quote 1 5 0 BUY 97 1
            accepted 2 4 0 0 2040
            SELL 102 fill 1 2 0 8 SELL 102 2 3 MAKER 0
            SELL 102 done 1 2 0 8 FILLED
            pulled 1 0 9
            BUY 98 removed 1 3 0 9 CANCELLED PROTECTION
            SELL 103 removed 1 4 0 9 CANCELLED PROTECTION
            fill 2 4 0 8 BUY 102 2 3 TAKER 0
            done 2 4 0 8 FILLED
            accepted 1 5 0 0 0
            quoted 1 5 0 10 PROTECTION_TRIPPED 0 0
            quote 1 6 0 BUY 97 1
            rejected 1 6 0 PROTECTION_TRIPPED

            protect 1 7 0 1 100
            accepted 1 7 0 0 0
            quoted 1 7 0 11 APPLIED 0 0
            quote 1 8 0 SELL 101 1 SELL 102 1
            accepted 1 8 0 0 0
            SELL 101 resting 1 8 0 12 SELL 101 1
            SELL 102 resting 1 8 0 12 SELL 102 1
            quoted 1 8 0 12 APPLIED 0 200
            limit 2 5 0 BUY IOC 102 2
            accepted 2 5 0 0 2040
            fill 2 5 0 13 BUY 101 1 4 TAKER 0
            done 2 5 0 13 EXPIRED
            SELL 101 fill 1 8 0 13 SELL 101 1 4 MAKER 0
            SELL 101 done 1 8 0 13 FILLED
            pulled 1 0 14
            SELL 102 removed 1 8 0 14 CANCELLED PROTECTION

            protect 1 9 0 1 100
            accepted 1 9 0 0 0
            quoted 1 9 0 15 APPLIED 0 0
            quote 1 10 0 SELL 101 1 SELL 102 1
            accepted 1 10 0 0 0
            SELL 101 resting 1 10 0 16 SELL 101 1
            SELL 102 resting 1 10 0 16 SELL 102 1
            quoted 1 10 0 16 APPLIED 0 200
            limit 2 6 0 BUY FOK 102 2
            accepted 2 6 0 0 2040
            fill 2 6 0 17 BUY 101 1 5 TAKER 0
            fill 2 6 0 17 BUY 102 1 6 TAKER 0
            done 2 6 0 17 FILLED
            SELL 101 fill 1 10 0 17 SELL 101 1 5 MAKER 0
            SELL 101 done 1 10 0 17 FILLED
            SELL 102 fill 1 10 0 17 SELL 102 1 6 MAKER 0
            SELL 102 done 1 10 0 17 FILLED
            pulled 1 0 18

            protect 1 11 0 0 0
            accepted 1 11 0 0 0
            quoted 1 11 0 19 APPLIED 0 0
            quote 1 13 0 SELL 105 1
            accepted 1 13 0 0 0
            SELL 105 resting 1 13 0 20 SELL 105 1
            quoted 1 13 0 20 APPLIED 0 100
            quote 1 12 0 SELL 104 1
            accepted 1 12 0 0 0
            quoted 1 12 0 21 TOO_LATE 0 0
            quote 1 14 0 BUY 90 100
            accepted 1 14 0 0 0
            SELL 105 done 1 13 0 22 CANCELLED
            quoted 1 14 0 22 INSUFFICIENT_FUNDS 0 0
            quote 1 15 0 BUY 90 1 SELL 105 1
            accepted 1 15 0 0 900
            BUY 90 resting 1 15 0 23 BUY 90 1
            SELL 105 resting 1 15 0 23 SELL 105 1
            quoted 1 15 0 23 APPLIED 900 100
            mass 1 16 0
            accepted 1 16 0 0 0
            BUY 90 removed 1 15 0 24 CANCELLED MASS_CANCEL
            SELL 105 removed 1 15 0 24 CANCELLED MASS_CANCEL
            done 1 16 0 0 APPLIED
            quote 1 17 0 SELL 106 1
            accepted 1 17 0 0 0
            SELL 106 resting 1 17 0 25 SELL 106 1
            quoted 1 17 0 25 APPLIED 0 100
            cancel 1 18 0 17
            accepted 1 18 0 0 0
            done 1 18 0 26 TOO_LATE
            read last
            answer last 1 0 16110 16110 0 1 400 300 100
            """;

    static Stream<Fault> faults() {
        return Stream.of(
                new Fault(
                        TRADING_RULES,
                        "a smaller level loses its place",
                        "resting 1 2 0 4 BUY 99",
                        "resting 1 3 0 4 BUY 99"),
                new Fault(TRADING_RULES, "a larger level keeps its place", "BUY 98 done 1 2 0 4 CANCELLED\n", ""),
                new Fault(TRADING_RULES, "the wrong level is named", "BUY 98 done 1 2 0 4", "BUY 99 done 1 2 0 4"),
                new Fault(TRADING_RULES, "a level crosses", "done 1 4 0 7 WOULD_CROSS", "resting 1 4 0 7 SELL 99 1"),
                new Fault(TRADING_RULES, "a level that is paid for is cut down", "7 APPLIED 0 100", "7 APPLIED 0 200"),
                new Fault(TRADING_RULES, "a cancel reaches a level", "26 TOO_LATE", "26 APPLIED"),
                new Fault(LOCKS, "a whole side is locked again", "4 APPLIED 970 0", "4 APPLIED 970 400"),
                new Fault(LOCKS, "the increase is not locked", "7 APPLIED 0 100", "7 APPLIED 0 0"),
                new Fault(NO_OVERSPEND, "the asks are not covered", "funded 1 1 1000", "funded 1 1 399"),
                new Fault(BALANCE_READ, "a pull keeps its lock", "400 300 100", "400 200 200"),
                new Fault(QUOTES, "an older quote replaces a newer", "21 TOO_LATE", "21 APPLIED"),
                new Fault(QUOTES, "a quote crosses itself", "15 0 BUY 90 1", "15 0 BUY 105 1"),
                new Fault(QUOTES, "a sound quote fails", "22 INSUFFICIENT_FUNDS", "22 BAD_TERMS"),
                new Fault(
                        QUOTES,
                        "a quote is rejected for its money",
                        "accepted 1 14 0 0 0",
                        "rejected 1 14 0 INSUFFICIENT_FUNDS"),
                new Fault(TRADING_RULES, "a failed quote leaves old prices", "SELL 105 done 1 13 0 22 CANCELLED\n", ""),
                new Fault(
                        JUSTIFIED_REJECTION,
                        "a quote fails although it is covered",
                        "BUY 90 100",
                        "BUY 90 10 SELL 105 4"),
                new Fault(CANCEL_NOT_REJECTED, "a pull is rejected", "quote 1 6 0 BUY 97 1", "quote 1 6 0"),
                new Fault(ONE_OUTCOME, "a quote has no answer", "quoted 1 17 0 25 APPLIED 0 100\n", ""),
                new Fault(
                        ONE_OUTCOME,
                        "a mass cancel misses a level",
                        "SELL 105 removed 1 15 0 24 CANCELLED MASS_CANCEL\n",
                        ""),
                new Fault(REMOVAL_HAS_CAUSE, "nobody asked for a removal", "CANCELLED MASS_CANCEL", "CANCELLED TIMER"),
                new Fault(MAKER_PROTECTION, "a fill is forgotten too soon", "time 110", "time 109"),
                new Fault(MAKER_PROTECTION, "it trips too soon", "protect 1 1 0 3", "protect 1 1 0 5"),
                new Fault(MAKER_PROTECTION, "an empty ladder's trip is not told", "pulled 1 0 18\n", ""),
                new Fault(MAKER_PROTECTION, "a quote in flight takes effect", "10 PROTECTION_TRIPPED", "10 APPLIED"),
                new Fault(
                        MAKER_PROTECTION,
                        "a trip outlasts the next protect",
                        "read last",
                        "quote 1 19 0 BUY 9 1\nrejected 1 19 0 PROTECTION_TRIPPED\nread last"),
                new Fault(
                        TRADING_RULES,
                        "a taker goes on through a trip",
                        "done 2 5 0 13 EXPIRED",
                        "fill 2 5 0 13 BUY 102 1 5 TAKER 0\ndone 2 5 0 13 FILLED"),
                new Fault(
                        TRADING_RULES,
                        "a trip cuts a fok short",
                        "fill 2 6 0 17 BUY 102 1 6 TAKER 0\ndone 2 6 0 17 FILLED",
                        "done 2 6 0 17 EXPIRED"));
    }

    @Test
    void theRightHistoryPasses() {
        assertThat(check(HISTORY).examples()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("faults")
    void eachFaultIsCaught(Fault fault) {
        assertThat(HISTORY).contains(fault.right());
        assertThat(broken(HISTORY.replace(fault.right(), fault.wrong()))).contains(fault.promise());
    }

    @Test
    void aQuoteMayBeRejectedAheadOfAProtectThatItsResendFollows() {
        String quote = "options once CANCEL_TAKER 0 0\nquote 1 6 0 BUY 97 1\n";
        String protect = "protect 1 7 0 1 100\n";
        String resent = HISTORY.replace(protect, "rejected 1 6 0 REPEATED\n")
                .replace("quote 1 6 0 BUY 97 1\n", quote + protect + quote);
        assertThat(broken(resent)).isEmpty();
    }

    @Test
    void aListingHasEachLevelOnceAndAsALevel() {
        String listed = HISTORY + "order 2 1 0 BUY 99 1\n";
        String level = "standing 1 17 0 SELL 106 1\n";
        assertThat(broken(listed + level)).doesNotContain(FINAL_ORDERS);
        assertThat(broken(listed + level + level)).contains(FINAL_ORDERS);
        assertThat(broken(listed + level.replace("106", "105"))).contains(FINAL_ORDERS);
        assertThat(broken(listed + level.replace("standing", "order"))).contains(FINAL_ORDERS);
    }

    /** Its partition was away when the timer fired, and had decided the quote before. */
    @ParameterizedTest
    @CsvSource({"1, LATE, false", "2, LATE, true", "1, APPLIED, true"})
    void onlyALateQuoteMayCountOnTheLockOfALadderThatATimerHasTaken(long lots, String outcome, boolean isShort) {
        String history = """
                funded 1 0 10000
                quote 1 1 0 BUY 99 1
                accepted 1 1 0 0 990
                BUY 99 resting 1 1 0 1 BUY 99 1
                quoted 1 1 0 1 APPLIED 990 0
                timer 1 0
                quote 1 2 0 BUY 98 %d
                BUY 99 removed 1 1 0 2 CANCELLED TIMER
                lapsed 1 0
                accepted 1 2 0 0 0
                quoted 1 2 0 3 %s 0 0
                """.formatted(lots, outcome);

        assertThat(broken(history).contains(LOCKS)).isEqualTo(isShort);
    }

    @Test
    void aQuoteThatMayHaveBeenLateDoesNotPassATimersLadderOnToOneThatIsApplied() {
        String history = """
                funded 1 0 10000
                quote 1 1 0 BUY 99 1
                accepted 1 1 0 0 990
                BUY 99 resting 1 1 0 1 BUY 99 1
                quoted 1 1 0 1 APPLIED 990 0
                timer 1 0
                quote 1 2 0 BUY 98 1
                BUY 99 removed 1 1 0 2 CANCELLED TIMER
                lapsed 1 0
                accepted 1 2 0 0 0
                quoted 1 2 0 3 STALE_OR_LATE 0 0
                """;
        String next = """
                quote 1 3 0 BUY 98 1
                accepted 1 3 0 0 0
                quoted 1 3 0 4 APPLIED 0 0
                """;

        assertThat(broken(history)).doesNotContain(LOCKS);
        assertThat(broken(history + next)).contains(LOCKS);
    }

    /** Funds counts a late quote's ladder as standing until it hears otherwise, but not that of one which it found stale itself. */
    @ParameterizedTest
    @CsvSource({"STALE_OR_LATE, 0, true", "STALE, 0, false", "STALE_OR_LATE, 990, true", "STALE_OR_LATE, 1000, false"})
    void theNextQuoteMayCountOnTheLockOfOneThatMayHaveBeenLate(String outcome, long locked, boolean right) {
        String history = """
                funded 1 0 10000
                time 10
                quote 1 1 0 BUY 99 1
                accepted 1 1 0 0 990
                BUY 99 resting 1 1 0 1 BUY 99 1
                quoted 1 1 0 1 APPLIED 990 0
                options plain CANCEL_TAKER 0 20
                quote 1 2 0 BUY 99 1
                quote 1 3 0 BUY 99 1
                time 30
                accepted 1 2 0 0 0
                BUY 99 done 1 1 0 2 CANCELLED
                quoted 1 2 0 2 %s 0 0
                accepted 1 3 0 0 %d
                quoted 1 3 0 3 LATE %d 0
                """.formatted(outcome, locked, locked);
        assertThat(broken(history)).isEqualTo(right ? List.of() : List.of(LOCKS));
    }

    private static List<Promise> broken(String history) {
        return check(history).examples().stream().map(Violation::promise).toList();
    }

    private static Verdict check(String history) {
        return Script.check(history, List.of(PAIR));
    }
}
