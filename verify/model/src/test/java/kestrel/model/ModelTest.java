package kestrel.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the models with spin and a C compiler. */
@Tag("external")
class ModelTest {
    private static final int SAFE = 0;
    private static final int COUNTEREXAMPLE = 1;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TERMS=4 ENTRIES=2 RESTARTS=0",
                "TERMS=3 ENTRIES=2 RESTARTS=0 HAND_OVERS=2",
                "TERMS=3 ENTRIES=1 RESTARTS=1 HAND_OVERS=1",
                "TERMS=2 ENTRIES=2 RESTARTS=1 LEARNERS=1",
                "TERMS=2 ENTRIES=1 RESTARTS=2 ONLY_LEADERS_LAG",
                "TERMS=1 ENTRIES=1 RESTARTS=ANY BAD_DISKS=ANY",
                "TERMS=2 ENTRIES=3 RESTARTS=1 CHANGES=2 ONLY_LEADERS_LAG",
                "TERMS=2 ENTRIES=3 RESTARTS=1 CHANGES=2 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
                "TERMS=2 ENTRIES=3 RESTARTS=1 CHANGES=2 ONLY_LEADERS_LAG FIRST_PHASE=MAINTENANCE",
                "TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG",
                "TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
                "TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=MAINTENANCE",
                "TERMS=1 ENTRIES=3 RESTARTS=1 CHANGES=2 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
                "TERMS=1 ENTRIES=5 RESTARTS=1 CHANGES=4 ONLY_LEADERS_LAG"
            })
    void noCommitIsLostAndATermHasOneLeader(String size) throws IOException, InterruptedException {
        check(size, SAFE);
    }

    /** Each size lies within one that is safe above. */
    @ParameterizedTest
    @CsvSource({
        "COMMIT_ANY_TERM, TERMS=4 ENTRIES=2 RESTARTS=0",
        "TAKE_OVER_UNELECTED, TERMS=2 ENTRIES=1 RESTARTS=0 HAND_OVERS=1",
        "LEARN_WHAT_IS_SYNCED, TERMS=2 ENTRIES=2 RESTARTS=0 LEARNERS=1",
        "VOTE_AFTER_RESTART, TERMS=2 ENTRIES=2 RESTARTS=1",
        "COUNTS_UNSYNCED_VOTE, TERMS=2 ENTRIES=1 RESTARTS=2 ONLY_LEADERS_LAG",
        "KEEP_OLD_CONNECTIONS, TERMS=2 ENTRIES=2 RESTARTS=1",
        "KEEP_OLD_ANSWERS, TERMS=1 ENTRIES=1 RESTARTS=3 BAD_DISKS=2",
        "MOVES_UNTOLD, TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG",
        "KEEPER_VOUCHES, TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=MAINTENANCE",
        "LEASE_LASTS, TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
        "SUCCESSOR_HURRIES, TERMS=2 ENTRIES=1 RESTARTS=1 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
        "FOLLOWER_VOUCHES, TERMS=1 ENTRIES=3 RESTARTS=1 CHANGES=2 REPLACEMENTS=1 ONLY_LEADERS_LAG FIRST_PHASE=OUT",
        "MARK_OUT_AT_ONCE, TERMS=2 ENTRIES=2 RESTARTS=1 CHANGES=1 ONLY_LEADERS_LAG"
    })
    void eachRuleIsNeeded(String without, String size) throws IOException, InterruptedException {
        check(size + " " + without, COUNTEREXAMPLE);
    }

    @Test
    void theSearchReachesAMemberThatLeadsOnlyToPassItsLogOn() throws IOException, InterruptedException {
        check("TERMS=3 ENTRIES=1 RESTARTS=1 HAND_OVERS=1 FIND_STAND_IN", COUNTEREXAMPLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "RECOVERIES=2 BAD_DISKS=1",
                "RECOVERIES=2 BAD_DISKS=1 FIRST_OUT=1",
                "RECOVERIES=2",
                "RECOVERIES=1 FIRST_OUT=2 CHANGES=2 ENTRIES=4"
            })
    void ofTwoMachinesWithOneNameOnlyOneCounts(String size) throws IOException, InterruptedException {
        check("incarnation " + size, SAFE);
    }

    /** The last three show the limits that the manual states. */
    @ParameterizedTest
    @CsvSource({
        "KNOWN_BY_NAME, RECOVERIES=2",
        "RESUME_UNRECOVERED, RECOVERIES=2",
        "THIRD_UNTOLD, RECOVERIES=1 FIRST_OUT=2 CHANGES=2 ENTRIES=4",
        "KEEP_OLD_ANSWERS, RECOVERIES=2 BAD_DISKS=1",
        "CLONED_MEMORY, RECOVERIES=2",
        "ONLY_RECORD_LOST, RECOVERIES=2 BAD_DISKS=1 FIRST_OUT=1",
        "BAD_DISK_WITHIN_LEASE, RECOVERIES=2 BAD_DISKS=1 FIRST_OUT=1"
    })
    void eachRuleOfIncarnationsIsNeeded(String without, String size) throws IOException, InterruptedException {
        check("incarnation " + size + " " + without, COUNTEREXAMPLE);
    }

    @Test
    void theFirstSiteCommitsNothingAfterAPromotion() throws IOException, InterruptedException {
        check("lease", SAFE);
        check("lease FIND_PROMOTION", COUNTEREXAMPLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MARGIN=0",
                "TIMED_FROM_ANSWER",
                "CLOCK_STOPS",
                "LEASE_OUTLIVES_RESTART",
                "ONLY_LEADER_CHECKS",
                "CHECK_BEFORE_SYNC",
                "WITHOUT_WITNESS",
                "FENCE_STANDBY_FIRST",
                "RESTARTED_STANDBY_GRANTS",
                "EMPTY_WITNESS_GRANTS",
                "WORD_LASTS"
            })
    void eachRuleOfTheLeaseIsNeeded(String without) throws IOException, InterruptedException {
        check("lease " + without, COUNTEREXAMPLE);
    }

    @Test
    void noTwoVenuesPayTheSameMoney() throws IOException, InterruptedException {
        check("payouts", SAFE);
        check("payouts HOLES VENUES=2", SAFE);
        check("payouts FILLS_HOLES VENUES=2", COUNTEREXAMPLE);
        check("payouts FIND_TAKEOVER", COUNTEREXAMPLE);
    }

    @Test
    void noRerunOrBookingByHandPaysTwice() throws IOException, InterruptedException {
        check("reruns", SAFE);
        for (String without : new String[] {"FORGETS_FAILURES", "TELLS_UNRECORDED", "BOOKS_AS_PAYOUT"}) {
            check("reruns " + without, COUNTEREXAMPLE);
        }
    }

    @Test
    void theOrderLogGivesEachBatchOnceAndAReadAllThatWasTold() throws IOException, InterruptedException {
        check("order", SAFE);
        check("order FIND_ISOLATION", COUNTEREXAMPLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CONFIRMS_UNRECORDED", "OVERWRITES", "APPENDS_UNREAD", "FORGETS_PAYOUTS", "KEEPS_UNRECORDED"})
    void eachRuleOfThePayoutLogIsNeeded(String without) throws IOException, InterruptedException {
        check("payouts " + without, COUNTEREXAMPLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"RESUME_FROM_RECEIPTS", "KEEP_OLD_CURSORS", "TRIM_WHAT_IS_APPENDED", "READ_WAITS_FOR_OWN_STAMP"})
    void eachRuleOfTheOrderLogIsNeeded(String without) throws IOException, InterruptedException {
        check("order " + without, COUNTEREXAMPLE);
    }

    @Test
    void anUndoLeavesWhatAReloadWouldAndNothingUndoneHasGotOut() throws IOException, InterruptedException {
        check("undo", SAFE);
        check("undo FIND_UNDO", COUNTEREXAMPLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CUT_WHEN_DEPOSED",
                "FORGET_WHEN_SYNCED",
                "TAIL_NOT_RECORDED",
                "SNAPSHOT_OUTLIVES_UNDO",
                "ANSWER_WHEN_APPLIED"
            })
    void eachRuleOfUndoIsNeeded(String without) throws IOException, InterruptedException {
        check("undo " + without, COUNTEREXAMPLE);
    }

    private static void check(String options, int expected) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("./check"));
        command.addAll(List.of(options.split(" ", -1)));
        Process spin = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(spin.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(spin.waitFor()).as(output).isEqualTo(expected);
    }
}
