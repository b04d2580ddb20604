package kestrel.cli.output;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.List;
import kestrel.client.Step;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;
import org.junit.jupiter.api.Test;

class CsvOutputTest {
    @Property
    void multiplesAreWrittenAsBigDecimalWouldWriteThem(
            @ForAll long count, @ForAll @Positive long unscaled, @ForAll @IntRange(min = -3, max = 30) int scale) {
        BigDecimal size = BigDecimal.valueOf(unscaled, scale);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (CsvOutput out = new CsvOutput(bytes, "test", "a,b,c")) {
            out.multiple(count, Step.of(size)).empty().decimal(count, scale).endRow();
        }
        assertThat(bytes.toString(US_ASCII))
                .isEqualTo("a,b,c\n" + plain(size.multiply(BigDecimal.valueOf(count))) + ",,"
                        + plain(BigDecimal.valueOf(count, scale)) + "\n");
    }

    @Test
    void textKeepsItsLettersAndStartsNoFormula() {
        ByteArrayOutputStream rows = new ByteArrayOutputStream();
        try (CsvOutput out = CsvOutput.toMemory(rows)) {
            out.anyText("工资-一月").anyText("Löhne \"März\"\n").anyText("＝1").endRow();
        }
        assertThat(rows.toString(UTF_8)).isEqualTo("\"工资-一月\",\"Löhne \"\"März\"\"?\",\"'＝1\"\n");
    }

    @Test
    void textCannotBecomeAFormulaOrAnotherField() {
        CsvOutput out = new CsvOutput(new ByteArrayOutputStream(), "test", "a");
        for (String text : List.of("=1", "-A1", "+A1", "@A", "a,b", "a\nb")) {
            assertThatThrownBy(() -> out.text(text)).isInstanceOf(IllegalArgumentException.class);
        }
    }

    private static String plain(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }
}
