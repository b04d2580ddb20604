package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import kestrel.checker.accounts.AccountStage.Room;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomHistoriesTest {
    private static final long SPOOL_BYTES = 64 << 20;
    private static final Set<String> REPORTS = Set.of("refused", "rejected", "accepted", "resting", "fill", "done");

    @Test
    void correctHistoriesPass() {
        for (long seed = 0; seed < Long.getLong("checker.seeds", 100); seed++) {
            List<String> lines = RandomRun.history(seed, 1_000);

            Verdict verdict = Script.check(lines, new DirectChecker(Script.PAIRS));

            assertThat(verdict.examples()).as("seed %d", seed).isEmpty();
            assertThat(verdict.requests()).isEqualTo(count(lines, "accepted "));
            assertThat(verdict.trades()).isEqualTo(count(lines, "trade "));
            assertThat(verdict.reads()).isEqualTo(count(lines, "answer "));
        }
    }

    @Test
    void theHistoriesReachEveryOutcomeAndRejection() {
        String text = String.join(
                "\n",
                LongStream.range(0, 10)
                        .boxed()
                        .flatMap(seed -> RandomRun.history(seed, 1_000).stream())
                        .toList());

        // These histories have no giant requests, auctions, stops, relistings or late orders, which have tests of their
        // own.
        assertThat(text)
                .contains(EnumSet.complementOf(EnumSet.of(
                                Outcome.WORK_LIMIT,
                                Outcome.BREAKER,
                                Outcome.AUCTION,
                                Outcome.STALE,
                                Outcome.PAIR_ENDED,
                                Outcome.WOULD_TRIGGER,
                                Outcome.WRONG_TYPE,
                                Outcome.BAD_PRICE,
                                Outcome.BAD_QUANTITY,
                                Outcome.OVERFLOW))
                        .stream()
                        .map(Outcome::name)
                        .toList())
                .contains("DUPLICATE_ID", "INSUFFICIENT_FUNDS", "SIZE");
    }

    @Test
    void anyLostOrRepeatedReportIsCaught() {
        List<String> lines = RandomRun.history(1, 200);
        for (int at = 0; at < lines.size(); at++) {
            String line = lines.get(at);
            if (REPORTS.contains(line.split(" ", 2)[0])) {
                List<String> lost = new ArrayList<>(lines);
                lost.remove(at);
                List<String> repeated = new ArrayList<>(lines);
                repeated.add(at, line);

                assertThat(passes(lost)).as("lost %s", line).isFalse();
                assertThat(passes(repeated)).as("repeated %s", line).isFalse();
            }
        }
    }

    @Test
    void anyChangedNumberInAResultOrListingIsCaught() {
        List<String> lines = RandomRun.history(2, 120);
        for (int at = 0; at < lines.size(); at++) {
            String[] words = lines.get(at).split(" ", -1);
            boolean exact = Set.of("resting", "fill", "done", "order", "trade").contains(words[0]);
            for (int word = 1; exact && word < words.length; word++) {
                if (Character.isDigit(words[word].charAt(0))) {
                    String[] changed = words.clone();
                    changed[word] = Long.toString(Long.parseLong(words[word]) + 1);
                    List<String> doctored = new ArrayList<>(lines);
                    doctored.set(at, String.join(" ", changed));

                    assertThat(passes(doctored))
                            .as("word %d of %s", word, lines.get(at))
                            .isFalse();
                }
            }
        }
    }

    @Test
    void aStalledSweepPacksItsBacklogAndJudgesEverything() {
        for (long seed = 0; seed < 20; seed++) {
            List<String> lines = stalled(seed);

            Verdict verdict = Script.check(lines, new DirectChecker(Script.PAIRS, new Room(20, Long.MAX_VALUE)));

            assertThat(verdict.examples()).as("seed %d", seed).isEmpty();
            assertThat(verdict.inconclusive()).isZero();
            assertThat(verdict.reads()).isEqualTo(count(lines, "answer "));
        }
    }

    @Test
    void aStaleReadIsCaughtInThePackedBacklog() {
        List<String> lines = withStaleRead(4);
        lines.add(100, "read stuck");
        lines.add("unanswered stuck");

        Verdict verdict = Script.check(lines, new DirectChecker(Script.PAIRS, new Room(20, Long.MAX_VALUE)));

        assertThat(verdict.counts()).containsOnlyKeys(Promise.BALANCE_READ);
    }

    @Test
    void aStalledSweepWithNoRoomGivesUpJudgingWithoutFalseAlarms() {
        for (long seed = 0; seed < 20; seed++) {
            List<String> lines = stalled(seed);

            Verdict verdict = Script.check(lines, new DirectChecker(Script.PAIRS, new Room(20, 0)));

            assertThat(verdict.examples()).as("seed %d", seed).isEmpty();
            assertThat(verdict.inconclusive()).isPositive();
            assertThat(verdict.reads()).isLessThan(count(lines, "answer "));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, SPOOL_BYTES})
    void theParallelFormAgreesWithTheDirectOne(long spoolBytes) {
        List<String> lines = RandomRun.history(3, 30_000);
        Verdict direct = Script.check(lines, new DirectChecker(Script.PAIRS));

        assertThat(direct.passed()).isTrue();
        assertThat(checkWithAHistoryPerAccount(lines, spoolBytes)).isEqualTo(direct);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, SPOOL_BYTES})
    void theParallelFormCatchesAStaleRead(long spoolBytes) {
        assertThat(checkWithAHistoryPerAccount(withStaleRead(4), spoolBytes).counts())
                .containsOnlyKeys(Promise.BALANCE_READ);
    }

    private static List<String> stalled(long seed) {
        List<String> lines = new ArrayList<>(RandomRun.history(seed, 1_000));
        lines.add(100, "read stuck");
        lines.add(1_000, "unanswered stuck");
        return lines;
    }

    private static List<String> withStaleRead(long seed) {
        List<String> lines = new ArrayList<>(RandomRun.history(seed, 2_000));
        String first = lines.stream()
                .filter(line -> line.startsWith("answer "))
                .findFirst()
                .orElseThrow();
        String[] words = first.split(" ", 4);
        lines.add(PlainVenue.line("read late", words[2]));
        lines.add(PlainVenue.line("answer late", words[2], words[3]));
        return lines;
    }

    @Test
    void aRecordThatOutgrowsItsSpoolFailsTheCheck() {
        assertThatThrownBy(() -> checkWithAHistoryPerAccount(RandomRun.history(5, 100), 1))
                .hasMessageContaining("too long to be checked later");
    }

    @Test
    void aFailureOnACheckerThreadReachesTheCaller() {
        try (Checker checker = new ParallelChecker(Script.PAIRS, 2)) {
            checker.newHistory().readFailed(42);

            assertThatThrownBy(checker::finish).hasMessageContaining("token 42");
        }
    }

    private static Verdict checkWithAHistoryPerAccount(List<String> lines, long spoolBytes) {
        return Script.checkWithAHistoryPerAccount(lines, new ParallelChecker(Script.PAIRS, 4, spoolBytes));
    }

    private static boolean passes(List<String> lines) {
        return Script.check(lines, new DirectChecker(Script.PAIRS)).passed();
    }

    private static long count(List<String> lines, String start) {
        return lines.stream().filter(line -> line.startsWith(start)).count();
    }
}
