package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ResolverTest {
    private static final Address LOST = new Address("lost", 1);
    private static final Address SOUND = new Address("sound", 1);

    @Test
    void aNameThatGetsNoAnswerHoldsUpNoOtherAndIsLookedUpOnce() {
        CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
        AtomicInteger lookUpsOfLost = new AtomicInteger();
        List<String> answers = new ArrayList<>();
        try (EventLoop loop = new EventLoop()) {
            Resolver resolver = new Resolver(loop, address -> {
                if (address.equals(LOST)) {
                    lookUpsOfLost.incrementAndGet();
                    givenUp.join();
                }
                return InetSocketAddress.createUnresolved(address.host(), address.port());
            });
            for (int i = 0; i < 100; i++) {
                resolver.resolve(LOST, () -> true, _ -> answers.add("a caller that had left"));
            }
            for (Address address : List.of(LOST, SOUND)) {
                resolver.resolve(address, () -> false, found -> {
                    answers.add(found.getHostString());
                    loop.stop();
                });
            }

            loop.run(_ -> Agent.IDLE);
            assertThat(answers).containsExactly("sound");

            givenUp.complete(true);
            loop.run(_ -> Agent.IDLE);
        }

        assertThat(answers).containsExactly("sound", "lost");
        assertThat(lookUpsOfLost).hasValue(1);
    }
}
