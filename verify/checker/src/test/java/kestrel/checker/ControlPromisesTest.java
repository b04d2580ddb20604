package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.checker.PromisesTest.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** As {@link PromisesTest}, for mass cancels, timers, deadlines, self-trade choices and requests marked once. */
class ControlPromisesTest {
    private static final String HISTORY = """
            funded 1 0 10000
            funded 1 1 1000
            funded 2 0 10000
            clock 1000000
            options once CANCEL_TAKER 2000000 1500000
            limit 1 1 0 SELL GTC 100 1
            accepted 1 1 0 0 100
            resting 1 1 0 1 SELL 100 1
            read early
            answer early 1 0 10000 10000 0 1 1000 1000 0
            clock 2000010
            removed 1 1 0 2 EXPIRED EXPIRY
            options once CANCEL_TAKER 2000000 0
            limit 1 1 0 SELL GTC 100 1
            rejected 1 1 0 REPEATED
            options plain CANCEL_TAKER 0 1900000
            limit 1 2 0 SELL GTC 100 1
            rejected 1 2 0 STALE
            limit 1 3 0 SELL GTC 100 1
            accepted 1 3 0 0 100
            resting 1 3 0 3 SELL 100 1
            options plain CANCEL_MAKER 0 0
            limit 1 4 0 BUY GTC 100 2
            accepted 1 4 0 0 2000
            done 1 3 0 4 SELF_TRADE
            resting 1 4 0 4 BUY 100 2
            mass 1 5 0
            limit 1 6 0 BUY GTC 90 1
            accepted 1 5 0 0 0
            accepted 1 6 0 0 900
            removed 1 4 0 5 CANCELLED MASS_CANCEL
            done 1 5 0 0 APPLIED
            resting 1 6 0 6 BUY 90 1
            timer 1 0
            removed 1 6 0 7 CANCELLED TIMER
            lapsed 1 0
            stopped 1 0
            limit 1 7 0 BUY GTC 80 1
            accepted 1 7 0 0 800
            done 1 7 0 8 STALE
            read late
            answer late 1 0 10000 10000 0 1 1000 1000 0
            """;

    static Stream<Fault> faults() {
        String expiry = "removed 1 1 0 2 EXPIRED EXPIRY\n";
        String done = "done 1 5 0 0 APPLIED\n";
        String removal = "removed 1 4 0 5 CANCELLED MASS_CANCEL\n";
        return Stream.of(
                new Fault(Promise.DEADLINES, "expires early", "clock 2000010", "clock 1998000"),
                new Fault(
                        Promise.DEADLINES,
                        "trades after its expiry",
                        expiry,
                        "limit 2 9 0 BUY IOC 100 1\naccepted 2 9 0 0 1000\nfill 2 9 0 2 BUY 100 1 1 TAKER 1\n"),
                new Fault(Promise.DEADLINES, "accepted too late", "2000000 1500000", "2000000 900000"),
                new Fault(Promise.JUSTIFIED_REJECTION, "stale in time", "0 1900000", "0 2100000"),
                new Fault(Promise.JUSTIFIED_REJECTION, "repeats nothing", "1 2 0 STALE", "1 2 0 REPEATED"),
                new Fault(Promise.TAKEN_ONCE, "a second order", "rejected 1 1 0 REPEATED", "accepted 1 1 0 0 100"),
                new Fault(Promise.REMOVAL_HAS_CAUSE, "no expiry time", "2000000 1500000", "0 1500000"),
                new Fault(Promise.REMOVAL_HAS_CAUSE, "no timer", "timer 1 0\n", ""),
                new Fault(Promise.REMOVAL_HAS_CAUSE, "a stopped timer", "timer 1 0\n", "timer 1 0\nstopped 1 0\n"),
                new Fault(
                        Promise.REMOVAL_HAS_CAUSE,
                        "takes a later order",
                        done + "resting 1 6 0 6 BUY 90 1\n",
                        "resting 1 6 0 6 BUY 90 1\nremoved 1 6 0 7 CANCELLED MASS_CANCEL\n" + done),
                new Fault(Promise.TIMER_COMPLETE, "outlives its timer", "removed 1 6 0 7 CANCELLED TIMER\n", ""),
                new Fault(Promise.MASS_CANCEL_COMPLETE, "misses an order", removal, ""),
                new Fault(Promise.ONE_OUTCOME, "a mass cancel is never done", done, ""),
                new Fault(Promise.ONE_OUTCOME, "removed twice", expiry, expiry + expiry.replace("0 2", "0 3")),
                new Fault(Promise.PAIR_SEQUENCE, "a removal shares a number", removal, removal.replace("0 5", "0 4")),
                new Fault(Promise.TRADING_RULES, "an expiry that cancels", "EXPIRED EXPIRY", "CANCELLED EXPIRY"),
                new Fault(Promise.TRADING_RULES, "the wrong side of a self-trade ends", "CANCEL_MAKER", "CANCEL_TAKER"),
                new Fault(Promise.TRADING_RULES, "only one side of a self-trade ends", "CANCEL_MAKER", "CANCEL_BOTH"),
                new Fault(
                        Promise.BALANCE_READ,
                        "a removal frees nothing",
                        "late 1 0 10000 10000 0",
                        "late 1 0 10000 9100 900"));
    }

    @Test
    void theCorrectHistoryPasses() {
        Verdict verdict = Script.check(HISTORY);
        assertThat(verdict.examples()).isEmpty();
        assertThat(List.of(verdict.requests(), verdict.reads(), verdict.inconclusive()))
                .containsExactly(5L, 2L, 0L);
    }

    @Test
    void aRetryNeverActsAndUsesUpItsId() {
        String funded = "funded 1 1 1000\n";
        String first = "options once CANCEL_TAKER 0 0\nlimit 1 1 0 SELL GTC 100 1\n";
        String retry = first.replace("limit", "retry\nlimit");
        String notReceived = "rejected 1 1 0 NOT_RECEIVED\n";
        String rests = "accepted 1 1 0 0 100\nresting 1 1 0 1 SELL 100 1\n";
        assertThat(Script.check(funded + retry + notReceived).examples()).isEmpty();
        assertThat(Script.check(funded + retry + rests).examples().toString()).contains("only retries");
        assertThat(Script.check(funded + first + notReceived).examples().toString())
                .contains("had no retry");
        assertThat(Script.check(funded + retry + notReceived + first + rests)
                        .examples()
                        .toString())
                .contains("decided again");
    }

    @Test
    void aRequestThatAnApiMarksMayBeOvertakenOrHaveBeenResent() {
        String funded = "funded 1 1 1000\n";
        String marked = "options once CANCEL_TAKER 0 0\nbyApi\n";
        String order = "limit 1 1 0 SELL GTC 100 1\n";
        String refused = order + "refused 1 1 0\n";
        String missed = marked + "replace 1 2 0 1 100 2\naccepted 1 2 0 0 0\ndone 1 2 0 1 TOO_LATE\n";
        String overtaken = marked + order + "rejected 1 1 0 OVERTAKEN\n";
        String notReceived = marked + order + "rejected 1 1 0 NOT_RECEIVED\n";

        assertThat(Script.check(funded + refused + missed + overtaken).examples())
                .isEmpty();
        assertThat(Script.check(funded + refused + overtaken).examples().toString())
                .contains("nothing had named it");
        assertThat(Script.check(funded + notReceived).examples()).isEmpty();
        assertThat(Script.check(funded + notReceived + marked + order
                                + "accepted 1 1 0 0 100\nresting 1 1 0 1 SELL 100 1\n")
                        .examples()
                        .toString())
                .contains("decided again");
    }

    @Test
    void anOrderMarkedOnceIsOvertakenIfAndOnlyIfItsCancelHasMissedIt() {
        String funded = "funded 1 1 1000\n";
        String once = "options once CANCEL_TAKER 0 0\n";
        String missed = once + "cancel 1 2 0 1\naccepted 1 2 0 0 0\ndone 1 2 0 1 TOO_LATE\n";
        String order = once + "limit 1 1 0 SELL GTC 100 1\n";
        String rejected = "rejected 1 1 0 OVERTAKEN\n";
        assertThat(Script.check(funded + missed + order + rejected).examples()).isEmpty();
        assertThat(Script.check(funded + order + rejected).examples().toString())
                .contains("nothing had named it");
        assertThat(Script.check(funded + missed + order + "accepted 1 1 0 0 100\nresting 1 1 0 2 SELL 100 1\n")
                        .examples()
                        .toString())
                .contains("after its cancel or replace was too late");
    }

    @Test
    void aRefusalMayBeForEitherOfTwoCopiesInFlight() {
        String sent = """
                funded 1 1 1000
                options once CANCEL_TAKER 0 0
                limit 1 1 0 SELL GTC 100 1
                mass 1 2 0
                options once CANCEL_TAKER 0 0
                limit 1 1 0 SELL GTC 100 1
                refused 1 1 0
                accepted 1 1 0 0 100
                accepted 1 2 0 0 0
                resting 1 1 0 1 SELL 100 1
                """;
        String done = "done 1 2 0 0 APPLIED";
        assertThat(Script.check(sent + done).examples()).isEmpty();
        assertThat(Script.check(sent + "removed 1 1 0 2 CANCELLED MASS_CANCEL\n" + done)
                        .examples())
                .isEmpty();
    }

    @Test
    void aCopySentAfterACancelMayBeTheOneThatIsAccepted() {
        String order = "options once CANCEL_TAKER 0 0\nlimit 1 1 0 SELL GTC 100 1\n";
        String cancelled = "funded 1 1 1000\n" + order + "cancel 1 2 0 1\naccepted 1 2 0 0 0\ndone 1 2 0 1 TOO_LATE\n";
        String rests = "accepted 1 1 0 0 100\nresting 1 1 0 2 SELL 100 1\n";
        assertThat(Script.check(cancelled + order + "refused 1 1 0\n" + rests).examples())
                .isEmpty();
        assertThat(Script.check(cancelled + rests).counts()).containsOnlyKeys(Promise.CANCEL_ORDER);
    }

    @Test
    void copiesThatAreAllOnOneSideOfACancelKeepTheirOrder() {
        String funded = "funded 1 1 1000\n";
        String copies = "options once CANCEL_TAKER 0 0\nlimit 1 1 0 SELL GTC 100 1\n".repeat(2);
        String answers = "refused 1 1 0\naccepted 1 1 0 0 100\n";
        String rests = "resting 1 1 0 1 SELL 100 1\n";
        String massCancel = "mass 1 2 0\naccepted 1 2 0 0 0\n";
        String done = "done 1 2 0 0 APPLIED\n";
        String overtaking = "cancel 1 2 0 1\naccepted 1 2 0 0 0\ndone 1 2 0 1 TOO_LATE\n";
        String removed = "removed 1 1 0 2 CANCELLED MASS_CANCEL\n";

        assertThat(Script.check(funded + copies + overtaking + answers + "resting 1 1 0 2 SELL 100 1")
                        .counts())
                .containsOnlyKeys(Promise.CANCEL_ORDER);
        assertThat(Script.check(funded + copies + massCancel + answers + rests + done)
                        .counts())
                .containsOnlyKeys(Promise.MASS_CANCEL_COMPLETE);
        assertThat(Script.check(funded + massCancel + copies + answers + rests + removed + done)
                        .counts())
                .containsOnlyKeys(Promise.REMOVAL_HAS_CAUSE);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aDoctoredHistoryIsCaught(Fault fault) {
        assertThat(HISTORY).contains(fault.right());
        assertThat(Script.check(HISTORY.replace(fault.right(), fault.wrong())).counts())
                .containsKey(fault.promise());
    }
}
