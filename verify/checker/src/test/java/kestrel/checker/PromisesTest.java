package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A short correct history, and for each promise a way to break it. */
class PromisesTest {
    private static final String HISTORY = """
            funded 1 1 1000
            funded 2 0 10000
            limit 1 10 0 SELL GTC 100 5
            refused 1 10 0
            limit 1 10 0 SELL GTC 100 5
            accepted 1 10 0 0 500
            resting 1 10 0 1 SELL 100 5
            limit 1 10 1 SELL GTC 100 1
            rejected 1 10 1 DUPLICATE_ID
            limit 2 20 0 BUY IOC 101 2
            read racing
            answer racing 1 1 1000 500 500
            accepted 2 20 0 2 2020
            fill 2 20 0 2 BUY 100 2 1 TAKER 1
            done 2 20 0 2 FILLED
            limit 2 21 0 BUY FOK 100 1
            accepted 2 21 0 0 1000
            fill 2 21 0 3 BUY 100 1 2 TAKER 1
            done 2 21 0 3 FILLED
            fill 1 10 0 2 SELL 100 2 1 MAKER 2
            fill 1 10 0 3 SELL 100 1 2 MAKER 1
            read told
            answer told 1 0 2997 2997 0 1 700 500 200
            limit 2 22 0 BUY GTC 90 8
            rejected 2 22 0 INSUFFICIENT_FUNDS
            limit 2 23 0 BUY GTC 90 7
            cancel 2 24 0 23
            accepted 2 23 0 0 6300
            accepted 2 24 0 0 0
            resting 2 23 0 4 BUY 90 7
            done 2 23 0 5 CANCELLED
            done 2 24 0 5 APPLIED
            replace 1 11 0 10 102 6
            accepted 1 11 0 0 100
            resting 1 10 0 6 SELL 102 3
            done 1 11 0 6 APPLIED
            transfers out
            transferred out 2 0 -7000
            balance 0 0 3 3 0
            balance 0 1 2 2 0
            balance 1 0 2997 2997 0
            balance 1 1 700 400 300
            balance 2 1 298 298 0
            order 1 10 0 SELL 102 3
            trade 0 1 1 10 2 20 100 2 2 1
            trade 0 2 1 10 2 21 100 1 1 1
            """;

    record Fault(Promise promise, String story, String right, String wrong) {
        @Override
        public String toString() {
            return promise + ": " + story;
        }
    }

    static Stream<Fault> faults() {
        String firstFill = "fill 1 10 0 2 SELL 100 2 1 MAKER 2\n";
        String secondFill = "fill 1 10 0 3 SELL 100 1 2 MAKER 1\n";
        String taking = HISTORY.substring(HISTORY.indexOf("limit 2 20"), HISTORY.indexOf(firstFill));
        String accepted = "accepted 1 10 0 0 500\n";
        String resting = "resting 1 10 0 1 SELL 100 5\n";
        String applied = "done 1 11 0 6 APPLIED\n";
        String turnedDown = "rejected 2 22 0 INSUFFICIENT_FUNDS\n";
        String cancelled = "resting 2 23 0 4 BUY 90 7\ndone 2 23 0 5 CANCELLED\ndone 2 24 0 5 APPLIED\n";
        String told = "answer told 1 0 2997 2997 0 1 700 500 200";
        String trade = "trade 0 2 1 10 2 21 100 1 1 1\n";
        return Stream.of(
                new Fault(Promise.ANSWERED_ONCE, "accepted twice", accepted, accepted + accepted),
                new Fault(Promise.ANSWERED_ONCE, "never answered", turnedDown, ""),
                new Fault(Promise.ANSWERED_ONCE, "refused once accepted", accepted, accepted + "refused 1 10 0\n"),
                new Fault(Promise.ACCEPTED_FIRST, "result first", accepted + resting, resting + accepted),
                new Fault(Promise.ONE_OUTCOME, "acknowledged and lost", "resting 1 10 0 6 SELL 102 3\n" + applied, ""),
                new Fault(Promise.ONE_OUTCOME, "no done", "done 2 20 0 2 FILLED\n", ""),
                new Fault(Promise.ONE_OUTCOME, "done twice", applied, applied + applied),
                new Fault(
                        Promise.NO_EFFECT,
                        "accepted once rejected",
                        turnedDown,
                        turnedDown + "accepted 2 22 0 0 7200\n"),
                new Fault(
                        Promise.NO_EFFECT,
                        "rests once refused",
                        turnedDown,
                        "refused 2 22 0\nresting 2 22 0 4 BUY 90 8\n"),
                new Fault(Promise.NO_EFFECT, "trades before it is sent", taking + firstFill, firstFill + taking),
                new Fault(Promise.PAIR_SEQUENCE, "gap", " 0 6 ", " 0 7 "),
                new Fault(Promise.PAIR_SEQUENCE, "reuse", " 0 6 ", " 0 5 "),
                new Fault(Promise.PAIR_SEQUENCE, "renumbered", "accepted 2 20 0 2 ", "accepted 2 20 0 3 "),
                new Fault(Promise.TRADE_SEQUENCE, "gap", "100 1 2 TAKER", "100 1 3 TAKER"),
                new Fault(Promise.TRADE_SEQUENCE, "reuse", "100 1 2 MAKER", "100 1 1 MAKER"),
                new Fault(Promise.REPORTS_IN_ORDER, "fills swapped", firstFill + secondFill, secondFill + firstFill),
                new Fault(Promise.REPORTS_IN_ORDER, "fill missing", secondFill, ""),
                new Fault(Promise.REPORTS_IN_ORDER, "fill twice", firstFill, firstFill + firstFill),
                new Fault(Promise.TRADING_RULES, "at the taker's price", "2 BUY 100 2", "2 BUY 101 2"),
                new Fault(Promise.TRADING_RULES, "replace overfills", "0 6 SELL 102 3", "0 6 SELL 102 6"),
                new Fault(
                        Promise.TRADING_RULES,
                        "open target too late",
                        "done 2 24 0 5 APPLIED",
                        "done 2 24 0 5 TOO_LATE"),
                new Fault(Promise.FEES, "rounded down", "100 2 1 TAKER 1", "100 2 1 TAKER 0"),
                new Fault(Promise.LOCKS, "order locks too little", "0 2 2020", "0 2 2000"),
                new Fault(Promise.LOCKS, "cancel locks", "accepted 2 24 0 0 0", "accepted 2 24 0 0 1"),
                new Fault(
                        Promise.CANCEL_ORDER,
                        "overtakes",
                        cancelled,
                        "done 2 24 0 4 TOO_LATE\nresting 2 23 0 5 BUY 90 7\n"),
                new Fault(Promise.CANCEL_NOT_REJECTED, "rejected", "accepted 2 24 0 0 0", "rejected 2 24 0 OTHER"),
                new Fault(
                        Promise.UNIQUE_IDS,
                        "on another pair",
                        "rejected 1 10 1 DUPLICATE_ID",
                        "accepted 1 10 1 0 7\nresting 1 10 1 1 SELL 100 1"),
                new Fault(
                        Promise.JUSTIFIED_REJECTION,
                        "had the money",
                        "limit 2 22 0 BUY GTC 90 8",
                        "limit 2 22 0 BUY GTC 70 10"),
                new Fault(Promise.JUSTIFIED_REJECTION, "id was free", turnedDown, "rejected 2 22 0 DUPLICATE_ID\n"),
                new Fault(Promise.NO_OVERSPEND, "order", "funded 1 1 1000", "funded 1 1 499"),
                new Fault(Promise.NO_OVERSPEND, "withdrawal", "-7000", "-7001"),
                new Fault(
                        Promise.BALANCE_READ, "misses a told fill", told, "answer told 1 0 1998 1998 0 1 800 500 300"),
                new Fault(Promise.BALANCE_READ, "misses an asset", told, "answer told 1 1 700 500 200"),
                new Fault(
                        Promise.BALANCE_READ,
                        "half of a racing fill",
                        "racing 1 1 1000 500 500",
                        "racing 1 1 800 500 300"),
                new Fault(
                        Promise.BALANCE_READ,
                        "sees the future",
                        "racing 1 1 1000 500 500",
                        "racing 1 0 2997 2997 0 1 700 500 200"),
                new Fault(Promise.BALANCE_SUM, "parts differ from total", "1 700 500 200", "1 700 500 201"),
                new Fault(Promise.CONSERVATION, "one unit appears", "balance 0 0 3 3 0", "balance 0 0 4 4 0"),
                new Fault(Promise.FINAL_BALANCES, "lock leaked", "700 400 300", "700 399 301"),
                new Fault(Promise.FINAL_BALANCES, "row missing", "balance 2 1 298 298 0\n", ""),
                new Fault(Promise.FINAL_ORDERS, "order lost", "order 1 10 0 SELL 102 3\n", ""),
                new Fault(Promise.FINAL_ORDERS, "order changed", "order 1 10 0 SELL 102 3", "order 1 10 0 SELL 102 4"),
                new Fault(Promise.FINAL_ORDERS, "rejected order rests", trade, trade + "order 2 22 0 BUY 90 8\n"),
                new Fault(Promise.SETTLED_ONCE, "settled twice", trade, trade + trade),
                new Fault(Promise.SETTLED_ONCE, "not settled", trade, ""),
                new Fault(Promise.SETTLED_ONCE, "other terms", trade, trade.replace("100", "101")));
    }

    @Test
    void theCorrectHistoryPasses() {
        Verdict verdict = Script.check(HISTORY);

        assertThat(verdict.examples()).isEmpty();
        assertThat(List.of(verdict.requests(), verdict.trades(), verdict.reads(), verdict.inconclusive()))
                .containsExactly(6L, 2L, 2L, 0L);
    }

    @Test
    void aReadMayShowAFillThatIsStillOnItsWay() {
        String early = HISTORY.replace("racing 1 1 1000 500 500", "racing 1 0 1998 1998 0 1 800 500 300");

        assertThat(Script.check(early).examples()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aDoctoredHistoryIsCaught(Fault fault) {
        assertThat(HISTORY).contains(fault.right());

        assertThat(Script.check(HISTORY.replace(fault.right(), fault.wrong())).counts())
                .containsKey(fault.promise());
    }

    @Test
    void everyPromiseHasAFault() {
        assertThat(Stream.of(
                                faults(),
                                ControlPromisesTest.faults(),
                                AuctionPromisesTest.faults(),
                                QuotePromisesTest.faults(),
                                StopPromisesTest.faults())
                        .flatMap(faults -> faults)
                        .map(Fault::promise)
                        .distinct())
                .containsExactlyInAnyOrder(Promise.values());
    }

    @Test
    void anOrdersOwnRefundCannotPayForItsLock() {
        Verdict verdict = Script.check("""
                funded 1 0 999
                limit 1 1 0 BUY IOC 100 1
                accepted 1 1 0 0 1000
                done 1 1 0 1 EXPIRED
                """);

        assertThat(verdict.counts()).containsOnlyKeys(Promise.NO_OVERSPEND);
    }

    @Test
    void aReplaceLocksOnlyTheDifference() {
        String history = """
                funded 1 0 5000
                limit 1 1 0 BUY GTC 100 1
                accepted 1 1 0 0 1000
                resting 1 1 0 1 BUY 100 1
                replace 1 2 0 1 110 1
                accepted 1 2 0 0 %d
                resting 1 1 0 2 BUY 110 1
                done 1 2 0 2 APPLIED
                """;

        assertThat(Script.check(history.replace("%d", "100")).examples()).isEmpty();
        assertThat(Script.check(history.replace("%d", "1100")).counts()).containsOnlyKeys(Promise.LOCKS);
    }

    @Test
    void aReplacesLateRejectionIsNotHeldAgainstALaterOrderWithItsTargetsId() {
        String history = """
                funded 1 0 1000
                funded 1 1 1000
                limit 1 1 0 BUY GTC 100 1
                accepted 1 1 0 0 1000
                resting 1 1 0 1 BUY 100 1
                %s
                cancel 1 3 0 1
                accepted 1 3 0 0 0
                done 1 1 0 2 CANCELLED
                done 1 3 0 2 APPLIED
                limit 1 1 0 SELL GTC 120 1
                accepted 1 1 0 0 100
                resting 1 1 0 3 SELL 120 1
                %s
                rejected 1 2 0 INSUFFICIENT_FUNDS
                """;
        String replace = "replace 1 2 0 1 110 2";

        assertThat(Script.check(history.formatted(replace, "")).examples()).isEmpty();
        assertThat(Script.check(history.formatted("", replace)).counts()).containsOnlyKeys(Promise.JUSTIFIED_REJECTION);
    }

    @Test
    void allViolationsAreCountedAndAFewKept() {
        Verdict verdict = Script.check("accepted 1 1 0 0 0\n".repeat(100));

        assertThat(verdict.violations()).isEqualTo(100);
        assertThat(verdict.examples()).hasSize(Violations.EXAMPLES_PER_PROMISE);
        assertThat(verdict.examples().getFirst())
                .hasToString("ANSWERED_ONCE: pair 0: account 1 request 1 was accepted, but awaited no answer");
    }
}
