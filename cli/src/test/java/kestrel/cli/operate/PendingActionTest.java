package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import kestrel.protocol.PairState;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingActionTest {
    @Test
    void onlyAnUnfreezeOfItsAccountMayHaveLiftedAFreeze(@TempDir Path folder) {
        PendingAction freeze = new PendingAction(new SetFrozen(1, true));
        PendingAction unfreeze = new PendingAction(new SetFrozen(1, false));
        freeze.save(folder.resolve("freeze"));
        new PendingAction(new SetFrozen(2, false)).save(folder.resolve("other"));
        assertThat(freeze.mayBeLiftedBeside(folder.resolve("freeze"))).isFalse();

        unfreeze.save(folder.resolve("unfreeze"));

        assertThat(freeze.mayBeLiftedBeside(folder.resolve("freeze"))).isTrue();
        assertThat(unfreeze.mayBeLiftedBeside(folder.resolve("unfreeze"))).isFalse();
    }

    @Test
    void aPendingOpeningMayHaveLiftedAHaltAndNotTheReverse(@TempDir Path folder) {
        PendingAction halt = new PendingAction(new SetPairState(1, PairState.HALTED));
        PendingAction open = new PendingAction(new WithReference(new SetPairState(1, PairState.OPEN), 100));
        halt.save(folder.resolve("halt"));
        assertThat(halt.mayBeLiftedBeside(folder.resolve("halt"))).isFalse();

        open.save(folder.resolve("open"));

        assertThat(halt.mayBeLiftedBeside(folder.resolve("halt"))).isTrue();
        assertThat(open.mayBeLiftedBeside(folder.resolve("open"))).isFalse();
    }
}
