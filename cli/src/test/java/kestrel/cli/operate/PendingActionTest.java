package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import kestrel.protocol.operate.SetFrozen;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingActionTest {
    @Test
    void aFreezeIsNoRerunWhileAnUnfreezeOfItsAccountIsPending(@TempDir Path folder) {
        PendingAction freeze = new PendingAction(new SetFrozen(1, true));
        PendingAction unfreeze = new PendingAction(new SetFrozen(1, false));
        freeze.save(folder.resolve("freeze"));
        new PendingAction(new SetFrozen(2, false)).save(folder.resolve("other"));
        assertThat(PendingAction.toFinish(folder.resolve("freeze"))).isEqualTo(freeze);

        unfreeze.save(folder.resolve("unfreeze"));

        assertThat(PendingAction.toFinish(folder.resolve("freeze"))).isNull();
        assertThat(PendingAction.toFinish(folder.resolve("unfreeze"))).isEqualTo(unfreeze);
    }
}
