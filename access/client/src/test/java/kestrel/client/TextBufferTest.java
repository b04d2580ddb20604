package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TextBufferTest {
    @Test
    void aNumberIsWrittenAsLongWritesIt() {
        LongStream everyFourDigits = LongStream.range(0, 10_000).map(four -> four * 10_000 + 9_999 - four);
        LongStream nearPowers = LongStream.iterate(1, power -> power * 10)
                .limit(19)
                .flatMap(power -> LongStream.of(power - 1, power, -power, Long.MAX_VALUE / power));
        LongStream.concat(everyFourDigits, nearPowers)
                .forEach(value -> assertThat(new TextBuffer(1).number(value)).hasToString(Long.toString(value)));
    }

    @Test
    void aDecimalIsWrittenAsBigDecimalWritesIt() {
        Random random = new Random(1);
        LongStream edges = LongStream.of(
                0, 1, -1, 10, 100, 1_000_000_000_000_000_000L, Long.MAX_VALUE, Long.MIN_VALUE, -Long.MAX_VALUE);
        LongStream others = random.longs(2000)
                .map(value -> (value >> random.nextInt(Long.SIZE)) / 1000 * (random.nextBoolean() ? 1000 : 1));
        LongStream.concat(edges, others).forEach(unscaled -> {
            for (int scale = -2; scale <= 21; scale++) {
                assertThat(new TextBuffer(1).put('x').decimal(unscaled, scale))
                        .hasToString("x"
                                + BigDecimal.valueOf(unscaled, scale)
                                        .stripTrailingZeros()
                                        .toPlainString());
            }
        });
    }
}
