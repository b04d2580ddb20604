package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class TransferBatchTest {
    private static final String ID = "wire " + Character.toString(0x1F4B6);

    @Test
    void anIdThatWasCutWithinACharacterIsRefused() {
        assertThat(new TransferBatch(ID, List.of()).id).isEqualTo(ID);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new TransferBatch(ID.substring(0, ID.length() - 1), List.of()));
    }
}
