package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.PairState;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingActionTest {
    @Test
    void onlyAnUnfreezeOfItsAccountOpposesAFreeze(@TempDir Path folder) {
        PendingAction freeze = new PendingAction(new SetFrozen(1, true));
        PendingAction unfreeze = new PendingAction(new SetFrozen(1, false));
        freeze.save(folder.resolve("freeze"));
        new PendingAction(new SetFrozen(2, false)).save(folder.resolve("other"));
        assertThat(freeze.isOpposedBeside(folder.resolve("freeze"))).isFalse();

        unfreeze.save(folder.resolve("unfreeze"));

        assertThat(freeze.isOpposedBeside(folder.resolve("freeze"))).isTrue();
        assertThat(unfreeze.isOpposedBeside(folder.resolve("unfreeze"))).isTrue();
    }

    @Test
    void aPendingOpeningAndEveryOtherStateOfItsPairOpposeEachOther(@TempDir Path folder) {
        PendingAction open = new PendingAction(new WithReference(new SetPairState(1, PairState.OPEN), 100));
        open.save(folder.resolve("open"));

        for (PairState state :
                List.of(PairState.HALTED, PairState.CANCEL_ONLY, PairState.POST_ONLY, PairState.AUCTION)) {
            new PendingAction(new SetPairState(2, state)).save(folder.resolve("other"));
            assertThat(open.isOpposedBeside(folder.resolve("open"))).isFalse();

            PendingAction other = new PendingAction(new SetPairState(1, state));
            other.save(folder.resolve("other"));
            assertThat(other.isOpposedBeside(folder.resolve("other"))).isTrue();
            assertThat(open.isOpposedBeside(folder.resolve("open"))).isTrue();
        }
    }
}
