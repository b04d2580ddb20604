package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class VolatileStorageTest {
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void storageThatDoesNotAnswerIsNotInMemory() {
        CompletableFuture<Optional<String>> hung = new CompletableFuture<>();

        assertThat(VolatileStorage.unlessItHangs(hung::join)).isEmpty();
        hung.complete(Optional.empty());
    }
}
