package kestrel.fix.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import kestrel.protocol.TextIds;
import org.junit.jupiter.api.Test;

class UsualRunTest {
    private static final String ORDER =
            "35=D|34=12|49=FIRM|52=20300131-12:00:00.007|56=KESTREL|1=7|11=first|21=1|38=0.5|40=2|44=101.25|54=1|55=BTC-USD|59=1"
                    + "|60=20300131-12:00:00.006";

    private final Wire wire = new Wire();
    private final Shapes shapes = new Shapes();
    private final UsualRun run = wire.usualRun();

    @Test
    void anEnginesOrdinaryFieldsLeaveAMessageUsual() {
        for (String more :
                new String[] {"", "|15=BTC", "|9003=2", "|167=FOR", "|453=1|448=T1|447=D|452=11", "|7928=algo"}) {
            assertThat(isUsual(ORDER + more)).as(more).isTrue();
        }
        assertThat(isUsual(ORDER.replace("|34=", "|115=KESTREL|43=N|34="))).isTrue();
    }

    @Test
    void aFieldThatChangesTheRequestDoesNot() {
        for (String more :
                new String[] {"|99=100", "|111=1", "|62=20300131-12:00:01", "|167=FUT", "|9007=Y", "|110=1"}) {
            assertThat(isUsual(ORDER + more)).as(more).isFalse();
        }
        for (String header : new String[] {"|43=Y", "|97=Y", "|128=KESTREL"}) {
            assertThat(isUsual(ORDER.replace("|34=", header + "|34=")))
                    .as(header)
                    .isFalse();
        }
    }

    @Test
    void aRunEndsBeforeAMessageThatIsNotWholeOrWhoseChecksumIsWrong() {
        assertThat(isUsual(ORDER)).isTrue();
        byte[] second = ShapesTest.frame(ORDER.replace("first", "second")).array();
        for (int length = 0; length < second.length; length++) {
            assertThat(sizeOfRunWith(Arrays.copyOf(second, length))).isEqualTo(1);
            byte[] garbled = second.clone();
            garbled[length]++;
            assertThat(sizeOfRunWith(garbled))
                    .as(new String(garbled, ISO_8859_1))
                    .isEqualTo(1);
        }
        assertThat(sizeOfRunWith(second)).isEqualTo(2);
        assertThat(run.get(1).id).isEqualTo(TextIds.of("second"));
    }

    private int sizeOfRunWith(byte[] next) {
        Framer framer = new Framer();
        framer.add(Unpooled.wrappedBuffer(ShapesTest.frame(ORDER).array(), next));
        run.fill(framer, shapes, Integer.MAX_VALUE);
        return run.size();
    }

    /** Once its shape is known. */
    private boolean isUsual(String message) {
        shapes.check(requireNonNull(wire.parse(ShapesTest.frame(message), shapes)));
        Framer framer = new Framer();
        framer.add(Unpooled.wrappedBuffer(ShapesTest.frame(message)));
        return run.fill(framer, shapes, 1);
    }
}
