package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.SliceWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossesTest {
    @ParameterizedTest
    @CsvSource({"MASS_CANCEL, 1", "OPERATOR, 1", "EXPIRY_TIMER, 0", "DISCONNECT, 0"})
    void removalsThatTimeAloneBringsAreNoPartOfTheLoss(Removal why, int rows) {
        Encoder slice = new Encoder();
        new SliceWriter(slice).request(new Request().remove(1, 0, 7, why));
        Losses losses = new Losses(new Listing(1, 1, List.of(), List.of()));

        losses.addSlice(1 << 20, new Decoder().wrap(slice));

        assertThat(losses.rows()).hasSize(rows);
    }
}
