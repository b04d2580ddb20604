package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import kestrel.platform.ConnectionShares;
import org.junit.jupiter.api.Test;

class ConnectionSharesTest {
    private long freeFiles = Integer.MAX_VALUE;
    private final ConnectionShares shares = new ConnectionShares(800, () -> freeFiles);

    @Test
    void keysThatTakeAllTheyCanLeaveRoomForAnother() {
        assertThat(takeAll("first")).isEqualTo(700);
        assertThat(takeAll("second")).isEqualTo(88);
        assertThat(shares.tryTake("third")).isTrue();

        IntStream.range(0, 700).forEach(_ -> shares.release("first"));
        assertThat(takeAll("first")).isGreaterThan(600);
    }

    @Test
    void soTheyDoWhereFilesRunOutFirst() {
        for (freeFiles = 400; shares.tryTake("first"); ) {
            freeFiles--;
        }
        assertThat(freeFiles).isEqualTo(50);
        assertThat(shares.tryTake("second")).isTrue();
    }

    private long takeAll(String keyId) {
        return IntStream.range(0, 1000).filter(_ -> shares.tryTake(keyId)).count();
    }
}
