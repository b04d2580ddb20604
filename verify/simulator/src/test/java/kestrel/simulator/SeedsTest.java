package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import kestrel.platform.RarePath;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SeedsTest {
    private static final int RUNS = 250;

    /** Over half of them reach their path. */
    private static final int STAGED_RUNS = 24;

    @Test
    void aBatchPassesAndReachesEveryRarePathThatIsNotStaged() {
        Batch batch =
                Batch.run(1_000_000, RUNS, 0, Math.min(8, Runtime.getRuntime().availableProcessors()), _ -> {});
        assertThat(batch.failures()).isEmpty();
        // Each of these comes in one run of about 140, so the next two tests stage them.
        assertThat(batch.missedPaths()).isSubsetOf(RarePath.HOLE_REGENERATED, RarePath.SPLIT_CALLED_OFF);
        assertThat(batch.struck()).containsExactly(Fault.values());
        assertThat(batch.count(Result.Ending.CHECKED)).isGreaterThan(RUNS * 8 / 10);
        assertThat(batch.count(Result.Ending.PARTLY_CHECKED)).isLessThan(RUNS / 25);
        // A rule that turned most of the traffic down would pass every other check.
        assertThat(batch.fills()).isGreaterThan(RUNS * 160L);
    }

    @Test
    void aSplitIsCalledOffInAStormWhileANewMemberStaysAway() {
        assertPassAndReach(RarePath.SPLIT_CALLED_OFF, Run::withAbsentNewMember);
    }

    @Test
    void twinsWithTheSameDamageRegenerateTheHole() {
        assertPassAndReach(RarePath.HOLE_REGENERATED, seed -> Run.ofDrill(seed, Drill.SAME_DAMAGE, null));
    }

    private static void assertPassAndReach(RarePath path, LongFunction<Result> story) {
        Batch batch = Batch.run(1_000_000, STAGED_RUNS, story, Math.min(4, Batch.threadsFor(0)), false, _ -> {});
        assertThat(batch.failures()).isEmpty();
        assertThat(batch.missedPaths()).doesNotContain(path);
        assertThat(batch.count(Result.Ending.CHECKED)).isGreaterThan(STAGED_RUNS / 2);
    }

    /**
     * Each seed found a bug in journal/bugs-simulator.md. Changes of timing have since given most of them other stories, so
     * the tests that guard against those bugs are the ones named in mutations/.
     */
    @ParameterizedTest(name = "{1}")
    @CsvSource({
        "500027, the only copy of an uncommitted entry is damaged and the others wait for it",
        "8, a replaced leader takes later ledger entries",
        "10, a replaced leader takes results for orders that it lacks",
        "21, a replaced leader takes results for orders that it lacks",
        "22, a replaced leader takes answers to requests that it never sent",
        "2, a client that wants no reports is told that its cursor expired",
        "129, a twin is replaced while the other is still filling in its log",
        "854, a leader cannot resend a damaged entry that its followers hold",
        "34, power loss in the middle of trimming leaves a hole",
        "2062, power loss in the middle of trimming leaves a hole",
        "2388, power loss in the middle of trimming leaves a hole",
        "6422, a half refilled disk passes for a good one",
        "3959, a replaced twin deletes the only snapshot",
        "7105, a replaced twin deletes the only good copy of a segment",
        "26077639, entries written after a truncation go to the wrong segment",
        "3736485744, a retired twin cannot supply entries written while it was away",
        "3736488720, recovery and repair wait for each other",
        "3689547062, a twin without a usable snapshot passes for whole",
        "2489016726, a block in memory hides a damaged end",
        "2489023149, a block in memory hides a damaged end",
        "2489022383, a member waits for entries that the others have trimmed",
        "2489017481, a service never gets the snapshot writer",
        "2489018615, a service never gets the snapshot writer",
        "2489019743, a service never gets the snapshot writer",
        "912331532296, both twins have a damaged header on the same intact segment",
        "329085537573, the comparison of copies resumes in the middle of an entry",
        "910018123762, a follower that missed the first append asks for entries that the leader cannot read",
        "910018125898, a cursor expires while both new twins are filling in their logs"
    })
    void aSeedThatOnceFailedPasses(long seed, String bug) {
        assertThat(Run.ofPlainRequests(seed).failure()).as(bug).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 8, 12, 52})
    void theOrderLogsFirstSeedsPass(long seed) {
        assertThat(Run.forSeed(seed, 0, false, null).failure()).isEmpty();
    }

    @Test
    void aPlantedDefectFiresAlthoughAnIdlePartitionsStampsAreFarAhead() {
        Result result = Run.of(753_873_289_267L, 0, null);
        assertThat(result.failure()).isEmpty();
    }

    @Test
    void aPlantedDefectSparesTheBatchThatHasJustBeenMatched() {
        Result result = Run.of(869_706_315_957L, 0, null);
        assertThat(result.failure()).isEmpty();
    }

    @Test
    void aPlantedDefectWaitsForRoomOnTheDisk() {
        Result result = Run.of(867_007_596_266L, 0, null);
        assertThat(result.failure()).isEmpty();
    }

    @Test
    void aTwinThatHasDroppedBothSnapshotsDoesNotPassForWhole() {
        Result result = Run.of(809_035_997_474L, 0, null);
        assertThat(result.failure()).isEmpty();
    }

    @Test
    void theGracePeriodRunsFromAnEntrysWritingAlthoughItIsNotSynced() {
        Result result = Run.of(721_910_221_277L, 0, null);
        assertThat(result.failure()).isEmpty();
    }

    /** Each failed at the commit that journal/bugs-simulator.md names. */
    @ParameterizedTest
    @ValueSource(longs = {5032, 100_116, 100_143, 400_954, 900_470, 587_536_555_594L, 775_669_509_846L})
    void aSeedWithIllnessesAndControlsThatOnceFailedPasses(long seed) {
        assertThat(Run.of(seed, 0, null).failure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {68, 300_062, 500_678})
    void aSeedWithFixSessionsThatOnceFailedPasses(long seed) {
        assertThat(Run.withFix(seed, 0, null).failure()).isEmpty();
    }

    /** Only the command's plot gives this seed the small budget that its sessions once filled. */
    @Test
    void fixSessionsDoNotKeepASmallDiskBudgetFull() {
        long seed = 23_953_943_421L;
        assertThat(Plot.draw(seed, 0).drill()).isEqualTo(Drill.FULL_BUDGET);
        assertThat(Run.forSeed(seed, 0, true, null).failure()).isEmpty();
    }

    @Test
    void aSeedGivesTheSameRunEveryTime() {
        for (long seed = 1; seed <= 5; seed++) {
            List<String> first = new ArrayList<>();
            List<String> second = new ArrayList<>();
            Result result = Run.of(seed, 0, new Run.Trace(first::add, true));
            assertThat(Run.of(seed, 0, new Run.Trace(second::add, true))).isEqualTo(result);
            assertThat(Run.of(seed, 0, null)).isEqualTo(result);
            assertThat(second).isNotEmpty().isEqualTo(first);
        }
    }

    @Test
    void aLargerClusterPasses() {
        Result result = Run.of(1, 50, null);
        assertThat(result.failure()).isEmpty();
        assertThat(result.fills()).isPositive();
    }
}
