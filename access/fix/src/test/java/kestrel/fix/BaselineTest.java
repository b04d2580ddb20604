package kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class BaselineTest {
    private static final List<String> NAMES = List.of(
            "",
            "7",
            "07",
            "77",
            "O",
            "OR",
            "ORD-1",
            "ORD-10",
            "ORD-2",
            "cancelled",
            "cancelled!",
            "~".repeat(47),
            "~".repeat(48));

    @Test
    void everyNameComesBackWhateverItIsWrittenAgainst() {
        for (String recent : NAMES) {
            Encoder out = new Encoder(0);
            Baseline baseline = new Baseline(1, 2, 3, recent);
            baseline.write(out);
            NAMES.forEach(name -> baseline.writeName(name, 7, out));

            Decoder in = new Decoder().wrap(out);
            Baseline loaded = Baseline.read(in);
            assertThat(NAMES.stream().map(_ -> loaded.readName(7, in))).isEqualTo(NAMES);
        }
    }

    @Test
    void theNamesOfEarlierReleasesArePlainText() {
        for (String name : NAMES) {
            assertThat(Baseline.NONE.readName(7, new Decoder().wrap(new Encoder().text(name))))
                    .isEqualTo(name);
        }
    }
}
