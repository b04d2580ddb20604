package kestrel.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.cli.output.CsvOutput;
import kestrel.protocol.Asset;
import kestrel.protocol.Conditions;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Side;
import kestrel.protocol.funds.OpenOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenOrderRowsTest {
    /** Several pieces of held rows. */
    private static final int PLAIN = 20_000;

    private static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "X", 0), new Asset(1, "Y", 0)),
            List.of(new Pair(0, "A", 0, 1, 1, 1, 0, 0, 1000, 0)));

    @TempDir
    Path folder = Path.of("");

    @Test
    void plainOrdersKeepTheirSixColumns() throws IOException {
        assertThat(listEndingWith(Conditions.NONE))
                .hasSize(PLAIN + 2)
                .startsWith(OpenOrderRows.HEADER, "1,1,A,sell,94,2")
                .allMatch(row -> row.split(",", -1).length == 6);
    }

    @Test
    void oneStopAtTheEndGivesEveryRowTheColumnsOfConditions() throws IOException {
        assertThat(listEndingWith(Conditions.ofStop(95)))
                .hasSize(PLAIN + 2)
                .endsWith("1,20000,A,sell,94,2,,,,,,", "1,20001,A,sell,94,2,95,stop_limit,,,,")
                .allMatch(row -> row.split(",", -1).length == 12);
    }

    private List<String> listEndingWith(Conditions last) throws IOException {
        Path file = folder.resolve("orders.csv");
        try (OpenOrderRows rows = new OpenOrderRows(LISTING, header -> CsvOutput.toFile(file, header))) {
            for (int id = 1; id <= PLAIN + 1; id++) {
                OrderState state = new OrderState("", 94, 2, 0, 0, id > PLAIN ? last : Conditions.NONE);
                rows.add(new OpenOrder(1, id, 0, Side.SELL, state, 0, 0, false));
            }
        }
        return Files.readAllLines(file);
    }
}
