package kestrel.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.Key;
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
        freeze.save(file(folder, "freeze"));
        new PendingAction(new SetFrozen(2, false)).save(file(folder, "other"));
        unfreeze.save(Path.of(file(folder, "unfreeze") + ".bak"));
        assertThat(freeze.isOpposedBeside(file(folder, "freeze"))).isFalse();

        unfreeze.save(file(folder, "unfreeze"));

        assertThat(freeze.isOpposedBeside(file(folder, "freeze"))).isTrue();
        assertThat(unfreeze.isOpposedBeside(file(folder, "unfreeze"))).isTrue();
    }

    @Test
    void aPendingOpeningAndEveryOtherStateOfItsPairOpposeEachOther(@TempDir Path folder) {
        PendingAction open = new PendingAction(new WithReference(new SetPairState(1, PairState.OPEN), 100));
        open.save(file(folder, "open"));

        for (PairState state :
                List.of(PairState.HALTED, PairState.CANCEL_ONLY, PairState.POST_ONLY, PairState.AUCTION)) {
            new PendingAction(new SetPairState(2, state)).save(file(folder, "other"));
            assertThat(open.isOpposedBeside(file(folder, "open"))).isFalse();

            PendingAction other = new PendingAction(new SetPairState(1, state));
            other.save(file(folder, "other"));
            assertThat(other.isOpposedBeside(file(folder, "other"))).isTrue();
            assertThat(open.isOpposedBeside(file(folder, "open"))).isTrue();
        }
    }

    private static Path file(Path folder, String command) {
        return folder.resolve(Key.hash(command).substring(0, 32));
    }
}
