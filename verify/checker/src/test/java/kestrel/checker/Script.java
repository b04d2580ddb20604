package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.checker.spread.Division;

/**
 * Plays a history written as text, one call a line, so that tests can doctor it. Words follow the order of the call's
 * parameters. A read or a batch of transfers has a name in place of its token.
 */
final class Script {
    static final List<Pair> PAIRS = List.of(
            new Pair(0, 1, 0, 100, 10, 10, 25, 1000),
            new Pair(1, 2, 0, 7, 3, 0, 30, 200),
            new Pair(2, 2, 1, 7, 5, 5, 5, 0),
            new Pair(3, 1, 2, 9, 1, 0, 5, 1000, new Guards(200, 150, 7, Breaker.NONE)));

    private static final List<String> LISTINGS = List.of("balance", "order", "standing", "waiting", "trade");

    private final Map<String, Long> tokens = new HashMap<>();
    private String[] words = {};

    static Verdict check(String text) {
        return check(text, PAIRS);
    }

    /**
     * Gives the direct form's verdict, and insists that a check spread over three shares finds as much of everything. Each
     * record has a round to itself, since what else a wrong answer seems to break depends on how far the sweep has come.
     */
    static Verdict check(String text, List<Pair> pairs) {
        List<String> lines = text.lines().toList();
        Verdict direct = check(lines, new DirectChecker(pairs));
        assertThat(check(lines, new PipedChecker(pairs, new Division(1, 3, 3, 3), CheckerShare.ROUND_MICROS)))
                .usingRecursiveComparison()
                .ignoringFields("examples")
                .isEqualTo(direct);
        return direct;
    }

    /** For a {@link RandomRun}'s history. */
    static Verdict checkWithAHistoryPerAccount(List<String> lines, Checker checker) {
        try (checker) {
            List<History> histories = Stream.generate(checker::newHistory)
                    .limit(RandomRun.ACCOUNTS + 1)
                    .toList();
            Script script = new Script();
            for (String line : lines) {
                if (!isListing(line)) {
                    String[] words = line.split(" ", -1);
                    script.play(
                            line,
                            histories.get(Integer.parseInt(words[Character.isDigit(words[1].charAt(0)) ? 1 : 2])));
                }
            }
            return script.list(lines, checker.finish());
        }
    }

    /** The verdict covers the listings if the text has any. */
    static Verdict check(List<String> lines, Checker checker) {
        try (checker) {
            Script script = new Script();
            History history = checker.newHistory();
            lines.stream().filter(line -> !isListing(line)).forEach(line -> script.play(line, history));
            return script.list(lines, checker.finish());
        }
    }

    static boolean isListing(String line) {
        return LISTINGS.contains(line.split(" ", 2)[0]);
    }

    Verdict list(List<String> lines, FinalState state) {
        List<String> listings = lines.stream().filter(Script::isListing).toList();
        for (String line : listings) {
            words = line.split(" ", -1);
            switch (words[0]) {
                case "balance" -> state.balance(n(1), i(2), n(3), n(4), n(5));
                case "order" -> state.openOrder(n(1), n(2), i(3), side(4), n(5), n(6));
                case "waiting" -> state.openStop(n(1), n(2), i(3), new Level(side(4), n(5), n(6)), n(7));
                case "standing" -> state.openLevel(n(1), n(2), i(3), new Level(side(4), n(5), n(6)));
                default -> state.ledgerTrade(i(1), n(2), n(3), n(4), n(5), n(6), n(7), n(8), n(9), n(10));
            }
        }
        return listings.isEmpty() ? state.historyVerdict() : state.verdict();
    }

    void play(String line, History history) {
        words = line.split(" ", -1);
        switch (words[0]) {
            case "" -> {}
            case "funded" -> history.funded(n(1), i(2), n(3));
            case "transfers" -> tokens.put(words[1], history.transfersStarted());
            case "transferred" -> {
                history.transferApplied(token(), n(2), i(3), n(4));
                history.transfersEnded(token());
            }
            case "limit" -> history.sentLimit(n(1), n(2), i(3), side(4), TimeInForce.valueOf(words[5]), n(6), n(7));
            case "market" -> history.sentMarket(n(1), n(2), i(3), side(4), n(5), n(6));
            case "stop" -> {
                history.nextHasStop(n(1));
                play(line.split(" ", 3)[2], history);
            }
            case "oco" -> {
                history.nextHasStop(n(1));
                history.nextIsOco(n(2), n(3));
                play(line.split(" ", 5)[4], history);
            }
            case "trail" -> {
                history.nextTrails(n(1), n(2));
                play(line.split(" ", 4)[3], history);
            }
            case "shows" -> {
                history.nextShows(n(1));
                play(line.split(" ", 3)[2], history);
            }
            case "relist" -> history.listingEnds(i(1), i(2), n(3), n(4));
            case "triggered" -> history.triggered(n(1), n(2), i(3), n(4));
            case "cancel" -> history.sentCancel(n(1), n(2), i(3), n(4));
            case "replace" -> history.sentReplace(n(1), n(2), i(3), n(4), n(5), n(6));
            case "mass" -> history.sentMassCancel(n(1), n(2), i(3));
            case "byApi" -> history.nextIsMarkedByApi();
            case "retry" -> history.nextIsRetry();
            case "quote" ->
                history.sentQuote(
                        n(1),
                        n(2),
                        i(3),
                        n(2),
                        IntStream.iterate(4, at -> at < words.length, at -> at + 3)
                                .mapToObj(at -> new Level(side(at), n(at + 1), n(at + 2)))
                                .toList());
            case "protect" -> history.sentProtect(n(1), n(2), i(3), n(4), n(5));
            case "quoted" -> history.quoted(n(1), n(2), i(3), n(4), QuoteOutcome.valueOf(words[5]), n(6), n(7));
            case "pulled" ->
                history.pulled(n(1), i(2), n(3), words.length > 4 ? Removal.valueOf(words[4]) : Removal.PROTECTION);
            case "value" -> history.sentValueLimit(n(1), n(2), i(3), n(4), n(5));
            case "class" ->
                List.of(false, true).forEach(done -> history.feeClassSet(n(1), new Rates(n(2), n(3)), done));
            case "account" -> List.of(false, true).forEach(done -> history.accountSet(n(1), n(2), n(3), done));
            case "terms" ->
                history.hasTerms(
                        n(1), i(2), n(3), new OrderTerms(words.length > 5 ? new Rates(n(5), n(6)) : null, n(4)));
            case "rebate" -> {
                history.nextFillHasRebate(n(1));
                play(line.split(" ", 3)[2], history);
            }
            case "BUY", "SELL" -> {
                history.nextIsOfLevel(side(0), n(1));
                play(line.split(" ", 3)[2], history);
            }
            case "options" -> history.nextHas(words[1].equals("once"), SelfTrade.valueOf(words[2]), n(3), n(4));
            case "clock" -> history.clockReads(n(1));
            case "time" -> history.venueTimeIs(n(1));
            case "asked" -> history.operatorAsked(i(1), Phase.valueOf(words[2]), n(3));
            case "phase" -> history.phaseChanged(i(1), n(2), Phase.valueOf(words[3]), n(4), n(5), n(6));
            case "timer" -> history.timerStarted(n(1), i(2));
            case "lapsed" -> history.timerLapsed(n(1), i(2));
            case "stopped" -> history.timerStopped(n(1), i(2));
            case "removed" ->
                history.removed(n(1), n(2), i(3), n(4), Outcome.valueOf(words[5]), Removal.valueOf(words[6]));
            case "refused" -> history.refused(n(1), n(2), i(3));
            case "rejected" -> history.rejected(n(1), n(2), i(3), Rejection.valueOf(words[4]));
            case "accepted" -> history.accepted(n(1), n(2), i(3), n(4), n(5));
            case "resting" -> history.resting(n(1), n(2), i(3), n(4), side(5), n(6), n(7));
            case "fill" ->
                history.fill(n(1), n(2), i(3), n(4), side(5), n(6), n(7), n(8), Liquidity.valueOf(words[9]), n(10));
            case "done" -> history.done(n(1), n(2), i(3), n(4), Outcome.valueOf(words[5]));
            case "read" -> tokens.put(words[1], history.readStarted());
            case "unanswered" -> history.readFailed(token());
            case "answer" -> {
                for (int at = 3; at < words.length; at += 4) {
                    history.readBalance(token(), i(at), n(at + 1), n(at + 2), n(at + 3));
                }
                history.readAnswered(token(), n(2), true);
            }
            default -> throw new IllegalArgumentException(line);
        }
    }

    private long token() {
        return tokens.getOrDefault(words[1], -1L);
    }

    private long n(int at) {
        return Long.parseLong(words[at]);
    }

    private int i(int at) {
        return Integer.parseInt(words[at]);
    }

    private Side side(int at) {
        return Side.valueOf(words[at]);
    }
}
