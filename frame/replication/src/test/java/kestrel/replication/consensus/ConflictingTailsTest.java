package kestrel.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.replication.Trio;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leaders in turn are cut off with entries that they alone hold, and then everything starts again. */
class ConflictingTailsTest {
    static IntStream seeds() {
        return IntStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void allThreeRecover(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Trio trio = new Trio();
        Trio.NAMES.forEach(trio::start);
        Cursor committed = trio.commit();
        for (int round = random.nextInt(1, 4); round > 0; round--) {
            for (int lone = random.nextInt(1, 3); lone > 0; lone--) {
                String leader = trio.awaitLeader();
                for (int i = random.nextInt(3) * random.nextInt(40); i > 0; i--) {
                    committed = trio.commit();
                }
                Trio.NAMES.forEach(other -> trio.world.network().cutBothWays(trio.host(leader), trio.host(other)));
                IntStream.range(0, 1 + random.nextInt(3) * random.nextInt(80))
                        .forEach(_ -> trio.member(leader).propose());
                trio.await(() -> trio.leader().filter(leader::equals).isEmpty());
            }
            trio.world.runFor(Duration.ofMillis(random.nextInt(1000)));
            for (String name : Trio.NAMES) {
                if (random.nextInt(4) > 0) {
                    trio.host(name).kill();
                    trio.start(name);
                }
            }
            trio.world.runFor(Duration.ofMillis(random.nextInt(200, 1000)));
            trio.world.network().healAll();
            Cursor next = trio.commit();
            assertThat(next.position()).isGreaterThan(committed.position());
            trio.await(() ->
                    Trio.NAMES.stream().allMatch(name -> trio.member(name).log().commit() >= next.position()));
        }
    }
}
