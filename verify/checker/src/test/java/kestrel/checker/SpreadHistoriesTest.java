package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import kestrel.checker.spread.Division;
import kestrel.checker.spread.Recording;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spread form against the direct one, with a recording for each account. {@link Script} also compares them on every written history. */
class SpreadHistoriesTest {
    private static final int RECORDINGS = RandomRun.ACCOUNTS + 1;
    /** Even a short history then takes several rounds. */
    private static final long MICROS_PER_RECORD = 50;

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 2, 4", "3, 6, 3"})
    void aLongCorrectHistoryGetsTheSameVerdict(int shares, int pairStages, int accountStages) {
        List<String> lines = RandomRun.history(3, 30_000);
        Verdict direct = Script.check(lines, new DirectChecker(Script.PAIRS));

        assertThat(direct.passed()).isTrue();
        assertThat(spread(lines, new Division(RECORDINGS, shares, pairStages, accountStages)))
                .isEqualTo(direct);
    }

    @Test
    void aDoctoredHistoryIsCaughtAsOften() {
        List<String> lines = RandomRun.history(2, 200);
        Random random = new Random(1);
        Set<Promise> seen = EnumSet.noneOf(Promise.class);
        for (int trial = 0; trial < Integer.getInteger("checker.trials", 150); trial++) {
            List<String> doctored = new ArrayList<>(lines);
            String change = doctor(doctored, random);

            Verdict direct = Script.check(doctored, new DirectChecker(Script.PAIRS));

            Verdict spread = spread(doctored, new Division(RECORDINGS, 2, 2, 2));

            // A violation's name may differ, since only a pair's own stage knows which ids were turned down there.
            assertThat(spread.violations()).as(change).isEqualTo(direct.violations());
            seen.addAll(spread.counts().keySet());
        }
        assertThat(seen)
                .contains(
                        Promise.BALANCE_READ,
                        Promise.CONSERVATION,
                        Promise.FINAL_BALANCES,
                        Promise.SETTLED_ONCE,
                        Promise.PAIR_SEQUENCE,
                        Promise.TRADING_RULES);
    }

    @Test
    void aReadThatIsStaleByLessThanAMicrosecondIsCaught() {
        Division division = new Division(1, 2, 2, 2);
        Recording stopped = new Recording(0, division, () -> 5, 1 << 24, Path.of("unused"));
        List<String> lines = """
                funded 1 1 100
                limit 1 1 0 SELL GTC 100 1
                accepted 1 1 0 0 100
                resting 1 1 0 1 SELL 100 1
                read r
                answer r 1 1 100 100 0
                """.lines().toList();

        assertThat(Script.check(lines, new PipedChecker(Script.PAIRS, division, List.of(stopped)))
                        .counts())
                .containsOnlyKeys(Promise.BALANCE_READ);
    }

    @Test
    void aFailureInAShareReachesTheDirector() {
        try (Checker checker = new PipedChecker(Script.PAIRS, new Division(1, 2, 2, 2), 1)) {
            checker.newHistory().readFailed(43);

            assertThatThrownBy(checker::finish).hasMessageContaining("token 43");
        }
    }

    /** Loses or repeats a report or a listed row, or raises a number in one or in a read's answer. */
    private static String doctor(List<String> lines, Random random) {
        Set<String> answers = Set.of("accepted", "resting", "fill", "done", "balance", "order", "trade", "answer");
        while (true) {
            int at = random.nextInt(lines.size());
            String line = lines.get(at);
            String[] words = line.split(" ", -1);
            int word = 1 + random.nextInt(words.length - 1);
            int choice = words[0].equals("answer") ? 2 : random.nextInt(4);
            if (!answers.contains(words[0])) {
                continue;
            }
            if (choice == 0) {
                return "lost " + lines.remove(at);
            }
            if (choice == 1) {
                lines.add(at, line);
                return "repeated " + line;
            }
            // The first words name the account, and so the recording.
            if (word > 2 && Character.isDigit(words[word].charAt(0))) {
                words[word] = Long.toString(Long.parseLong(words[word]) + 1);
                lines.set(at, String.join(" ", words));
                return "word " + word + " of " + line;
            }
        }
    }

    private static Verdict spread(List<String> lines, Division division) {
        return Script.checkWithAHistoryPerAccount(lines, new PipedChecker(Script.PAIRS, division, MICROS_PER_RECORD));
    }
}
