package kestrel.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Function;
import kestrel.platform.Platform;
import kestrel.platform.Worker;
import org.junit.jupiter.api.Test;

class StorageProbeWorkersTest {
    private static final Duration LOOK_GAP = Duration.ofSeconds(10);

    private Duration now = Duration.ZERO;

    @Test
    void callsThatNeverReturnNeitherEndTheLooksNorTakeThreadsWithoutBound() {
        Worker hanging = standIn(Worker.class, _ -> true);
        StorageProbeWorkers workers = new StorageProbeWorkers(
                standIn(Platform.class, method -> method.equals("nanos") ? now.toNanos() : hanging), "looks");
        int looks = 0;
        Duration lastLook = now;

        for (; now.toDays() < 365; now = now.plus(LOOK_GAP.plus(now.dividedBy(1000)))) {
            if (workers.hasRoom()) {
                workers.submit(() -> true, _ -> {});
                looks++;
                lastLook = now;
            }
            assertThat(now.minus(lastLook)).isLessThanOrEqualTo(now.dividedBy(7).plus(LOOK_GAP));
        }

        assertThat(looks).isLessThan(150);
    }

    private static <T> T standIn(Class<T> type, Function<String, Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answers.apply(method.getName())));
    }
}
