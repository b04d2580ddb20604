package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.OptionalLong;
import kestrel.cluster.ProcessState;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.Warming;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.protocol.Release;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UpgradeCommandTest {
    @Test
    void finalizingWaitsForEveryProcessAndNamesThoseThatAreNotReady() {
        ProcessState ready = process("spare-0", new Release("0.7.1", 6));
        List<ProcessState> mixed =
                List.of(ready, process("spare-1", new Release("0.6.0", 5)), process("spare-2", null));

        assertThatThrownBy(() -> UpgradeCommand.requireInstalled(6, mixed))
                .hasMessageEndingWith("but spare-1 runs 0.6.0, spare-2 does not answer");
        assertThatCode(() -> UpgradeCommand.requireInstalled(6, List.of(ready))).doesNotThrowAnyException();
    }

    private static ProcessState process(String name, @Nullable Release release) {
        return new ProcessState(
                new ProcessSpec(name, Role.SPARE, new Address("127.0.0.1", 1), 0, null),
                OptionalLong.empty(),
                List.of(),
                release == null ? null : new ProcessStatus(true, false, 0, 0, List.of(), null, Warming.NO, release));
    }
}
