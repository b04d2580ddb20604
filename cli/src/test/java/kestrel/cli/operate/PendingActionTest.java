package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import kestrel.protocol.PairState;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;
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

    @Test
    void aHaltIsNoRerunAfterAnUnfinishedOpeningButAnOpeningNeverLiftsALaterHalt(@TempDir Path folder)
            throws IOException {
        PendingAction halt = new PendingAction(new SetPairState(1, PairState.HALTED));
        PendingAction open = new PendingAction(new WithReference(new SetPairState(1, PairState.OPEN), 100));
        halt.save(folder.resolve("halt"));
        open.save(folder.resolve("open"));

        Files.setLastModifiedTime(folder.resolve("halt"), FileTime.fromMillis(2000));
        assertThat(PendingAction.toFinish(folder.resolve("halt"))).isNull();

        Files.setLastModifiedTime(folder.resolve("open"), FileTime.fromMillis(1000));
        assertThat(PendingAction.toFinish(folder.resolve("halt"))).isEqualTo(halt);
        assertThat(PendingAction.toFinish(folder.resolve("open"))).isEqualTo(open);
    }
}
