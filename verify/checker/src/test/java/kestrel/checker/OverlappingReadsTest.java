package kestrel.checker;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.checker.accounts.AccountStage;
import kestrel.checker.accounts.Effect;
import kestrel.checker.recording.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads of one account that overlap each other, and too many effects to try each combination. */
class OverlappingReadsTest {
    private static final long ACCOUNT = 1;

    private final Violations violations = new Violations();
    private final AccountStage stage = new AccountStage(violations, AccountStage.Room.share(1));

    /** It takes a second or so. Showing each effect to each read would take an hour. */
    @Test
    @Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStallsBacklogOfReadsAndEffectsIsJudged() {
        int deposits = 2_000_000;
        int reads = 100_000;
        deposit(deposits, 1, 1, 100);
        for (int read = 0; read < reads; read++) {
            read(deposits - read, 2, 50);
        }
        read(deposits + 1, 2, 50);
        stage.finish();

        assertThat(stage.reads).isEqualTo(reads + 1);
        assertOnlyWrongRead(deposits + 1);
    }

    @Test
    void whatBecameCertainDuringAnEarlierReadDoesNotWidenALaterOne() {
        read(0, 1, 100);
        deposit(10, 100, 2, 10);
        deposit(10, 1, 2, 100);
        read(1000, 11, 20);
        read(1010, 11, 20);
        read(1011, 11, 20);
        deposit(10, 1, 21, 100);
        stage.finish();

        assertOnlyWrongRead(1011);
    }

    @Test
    void sumsBeyondALongNeitherNarrowTheirReadNorWidenALaterOne() {
        long huge = 1L << 62;
        read(huge, 1, 100);
        for (int tick = 2; tick < 26; tick += 2) {
            deposit(1, huge, tick, tick);
            deposit(1, -huge, tick + 1, tick + 1);
        }
        deposit(10, 1, 30, 100);
        read(10, 40, 50);
        read(11, 40, 50);
        stage.finish();

        assertOnlyWrongRead(11);
    }

    private void assertOnlyWrongRead(long units) {
        assertThat(violations.verdict(0, 0, 0, 0).examples())
                .singleElement()
                .asString()
                .contains("was read as total " + units + " ");
    }

    private void deposit(int times, long units, long possibleTick, long certainTick) {
        long[] words = new long[Effect.WORDS];
        new Effect()
                .reset(ACCOUNT, possibleTick, certainTick, certainTick)
                .transfer(0, units)
                .write(words);
        for (int time = 0; time < times; time++) {
            stage.accept(words, 0);
        }
    }

    private void read(long units, long startTick, long endTick) {
        long[] words = {0, startTick, ACCOUNT, endTick, 0, units, units, 0};
        words[0] = Header.of(Header.READ, words.length, 0, 1, 0);
        stage.accept(words, 0);
    }
}
