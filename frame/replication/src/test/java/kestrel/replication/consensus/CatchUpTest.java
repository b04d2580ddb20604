package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.replication.Trio;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader sends a follower that falls silent and returns. */
class CatchUpTest {
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private final Trio trio = new Trio();

    @Test
    void nothingPilesUpForASilentFollowerWhileTheOtherKeepsUp() {
        List<String> followers = start();
        String silent = followers.getFirst();
        String leader = trio.awaitLeader();
        trio.host(silent).pause(SILENCE);
        trio.world.runFor(Duration.ofMillis(100));
        Cursor early = trio.commit();
        commitSome();

        // It then gets only what was already in its link.
        trio.host(leader).pause(SILENCE.multipliedBy(5));
        trio.host(followers.getLast()).pause(SILENCE.multipliedBy(5));
        trio.world.runFor(SILENCE);

        assertThat(trio.member(silent).log().log.end()).isLessThan(early.position());
    }

    @Test
    void aFollowerThatReturnsTakesOverFromOneThatHasJustFailed() {
        List<String> followers = start();
        trio.host(followers.getFirst()).pause(SILENCE);
        Cursor committed = commitSome();
        trio.host(followers.getLast()).kill();

        trio.assertGoesOnFrom(committed);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 6_000_000, 300_000_000})
    void aFollowerGainsOnTheLogAtOneRateHoweverFastThatGrows(long bytesPerSecond) {
        CatchUpPace pace = new CatchUpPace();
        long behindBytes = 20_000_000;
        long sent = 0;
        long nowNanos = 0;
        for (long end; sent < (end = behindBytes + bytesPerSecond * nowNanos / 1_000_000_000); ) {
            pace.onSent(CatchUpPace.PIECE_BYTES, end, nowNanos);
            sent += CatchUpPace.PIECE_BYTES;
            nowNanos = Math.max(nowNanos + 1000, pace.dueNanos());
        }

        assertThat(nowNanos / 1_000_000).isBetween(180L, 230L);
    }

    /** Returns the followers. */
    private List<String> start() {
        Trio.NAMES.forEach(trio::start);
        trio.runSeconds(1);
        trio.commit();
        String leader = trio.awaitLeader();
        return Trio.NAMES.stream().filter(name -> !name.equals(leader)).toList();
    }

    private Cursor commitSome() {
        for (int i = 0; i < 10; i++) {
            trio.commit();
        }
        return trio.commit();
    }
}
