package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import kestrel.funds.changes.Change;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.UnknownFormatException;
import org.junit.jupiter.api.Test;

class ChangeTest {
    @Test
    void everyRecordHasACodeThatNoShardHas() {
        for (Change change : Change.values()) {
            Decoder in = new Decoder().wrap(change.start(new Encoder()));
            int firstByte = in.u8();

            assertThat(firstByte).isLessThan(Change.FIRST_SHARD_CODE);
            assertThat(Change.read(firstByte, in)).isEqualTo(change);
            assertThat(in.hasRemaining()).isFalse();
        }
    }

    @Test
    void aLaterReleasesRecordIsNamed() {
        assertThatThrownBy(() -> Change.read(63, new Decoder().wrap(new Encoder().varint(937))))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("record 1000 of the funds log");
    }
}
