package kestrel.fix.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final long NOON = Instant.parse("2030-01-31T12:00:00.007Z").toEpochMilli();

    private final Wire wire = new Wire();

    @Test
    void aMessageOfAnyLengthAndAnyBytesIsFramedByTheStandardAndParsedBack() {
        Random random = new Random(1);
        for (int length = 1; length <= Wire.MAX_VALUE_BYTES; length++) {
            String value = new String(random.ints(length, 2, 256).toArray(), 0, length);
            ByteBuf out = Unpooled.buffer();
            wire.begin("A", "B", "8", length, NOON)
                    .put(58, value)
                    .put(9999, value)
                    .put(1, 'x');
            wire.end(out);

            String body = "35=8\u000149=A\u000156=B\u000134=" + length + "\u000152=20300131-12:00:00.007\u000158="
                    + value + "\u00019999=" + value + "\u00011=x\u0001";
            String summed = "8=FIX.4.4\u00019=" + body.length() + "\u0001" + body;
            assertThat(out.toString(ISO_8859_1))
                    .isEqualTo(summed
                            + String.format(
                                    Locale.ROOT, "10=%03d\u0001", summed.chars().sum() % 256));
            Fields parsed = parse(out);
            assertThat(parsed.text(58)).isEqualTo(value);
            assertThat(parsed.text(9999)).isEqualTo(value);
            assertThat(parsed.text(1)).isEqualTo("x");
        }
    }

    @Test
    void theChecksumOfALongRunOfHighBytesCarriesNothingBetweenItsLanes() {
        byte[] bytes = new byte[Framer.MAX_QUOTE_BYTES];
        Arrays.fill(bytes, (byte) 0xFF);
        for (int length = Long.BYTES; length < bytes.length; length += length < 3000 ? 1 : 997) {
            assertThat(Wire.checksum(bytes, 1, 1 + length)).isEqualTo(0xFF * length % 256);
        }
    }

    @Test
    void aRememberedTimeNeverStandsForAnother() {
        for (long step : new long[] {0, 0, 1, 992, 993, -8, 86_400_000, 0}) {
            ByteBuf out = Unpooled.buffer();
            wire.begin("A", "B", "0", 1, NOON + step).putTime(60, NOON - step).put(62, "20300131-12:00:61.007");
            wire.end(out);
            Fields parsed = parse(out);
            assertThat(parsed.micros(52)).isEqualTo((NOON + step) * 1000);
            assertThatThrownBy(() -> parsed.micros(62)).isInstanceOf(InvalidField.class);
            assertThat(parsed.micros(60)).isEqualTo((NOON - step) * 1000);
        }
    }

    @Test
    void aTimestampHasAValidDateAndTimeAndAFractionOfThreeSixOrNineDigits() {
        assertThat(microsOf("20300131-12:00:00")).isEqualTo((NOON - 7) * 1000);
        assertThat(microsOf("20300131-12:00:00.007123")).isEqualTo(NOON * 1000 + 123);
        assertThat(microsOf("20300131-12:00:00.007123999")).isEqualTo(NOON * 1000 + 123);
        assertThat(microsOf("20300131-11:59:60.007")).isEqualTo((NOON - 1000) * 1000);
        for (String bad : List.of(
                "20300131-12:00:00.",
                "20300131-12:00:00.0070",
                "20300131-12:00:00,007",
                "20300131-12:00:00.00712399x",
                "20300131 12:00:00",
                "20300131-12.00:00",
                "20300131-24:00:00",
                "20300131-1x:00:00",
                "20300229-12:00:00",
                "20300131-12:00:0")) {
            assertThatThrownBy(() -> microsOf(bad), bad).isInstanceOf(InvalidField.class);
        }
    }

    private long microsOf(String time) {
        ByteBuf out = Unpooled.buffer();
        wire.begin("A", "B", "0", 1, NOON).put(60, time).end(out);
        return parse(out).micros(60);
    }

    private Fields parse(ByteBuf frame) {
        return requireNonNull(wire.parse(ByteBuffer.wrap(ByteBufUtil.getBytes(frame))));
    }
}
