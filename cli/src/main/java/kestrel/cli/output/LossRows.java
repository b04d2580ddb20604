package kestrel.cli.output;

import java.math.BigDecimal;
import java.util.List;
import kestrel.operations.Losses;

/** What a forced recovery or promotion gives up, as rows under {@link Losses#HEADER}. */
public final class LossRows {
    private LossRows() {}

    public static void write(Losses losses, CsvOutput out) {
        for (List<Object> row : losses.rows()) {
            for (Object cell : row) {
                var _ = switch (cell) {
                    case BigDecimal amount -> out.decimal(amount);
                    case String text when text.isEmpty() -> out.empty();
                    default -> out.anyText(cell.toString());
                };
            }
            out.endRow();
        }
    }
}
