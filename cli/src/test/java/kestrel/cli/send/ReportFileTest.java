package kestrel.cli.send;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.input.OrderRow;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.cluster.CommandException;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportFileTest {
    private static final Listing LISTING = ListingFiles.small(2);

    @Test
    void rowsKeepTheirOrderAcrossBatchesAndThreads(@TempDir Path folder) throws IOException {
        int events = 50 * ReportBatch.CAPACITY + 7;
        OrderRow unlisted = new OrderRow();
        unlisted.rejection = Reason.UNKNOWN_PAIR;
        Path file = folder.resolve("reports.csv");
        try (ReportFile reports = new ReportFile(file, LISTING)) {
            for (int id = 0; id < events; id++) {
                if (id % 1001 == 0) {
                    unlisted.request.limit(7, id, 0, Side.SELL, TimeInForce.GTC, 5, 5);
                    unlisted.unknownPair = "X" + id;
                    reports.writeDenial(id, unlisted.request, Reason.UNKNOWN_PAIR, unlisted.unknownPair);
                } else {
                    reports.write(id, done(id));
                }
            }
        }

        List<String> rows = Files.readAllLines(file);
        assertThat(rows).hasSize(1 + events).first().isEqualTo(ReportBatch.HEADER);
        String pair = LISTING.pairs().get(1).name();
        for (int id = 0; id < events; id++) {
            assertThat(rows.get(1 + id))
                    .isEqualTo(id + ",7," + id
                            + (id % 1001 == 0
                                    ? ",rejected,unknown_pair,X" + id + ",,sell,,,,,,,,,,,,"
                                    : ",done,filled," + pair + ",9,buy,,,,,,,,,,,,"));
        }
    }

    @Test
    void aPairThatIsListedDuringTheRunHasItsEventsWrittenForTheFilesAccounts(@TempDir Path folder) throws IOException {
        Listing earlier = new Listing(1, 2, LISTING.assets(), LISTING.pairs().subList(0, 1));
        Path file = folder.resolve("reports.csv");
        try (ReportFile reports = new ReportFile(file, earlier)) {
            ReportFilter filter = new ReportFilter(1, account -> account == 7, report -> reports.write(5, report));
            reports.relist(LISTING);

            filter.onReport(done(3));
        }

        assertThat(Files.readAllLines(file))
                .containsExactly(
                        ReportBatch.HEADER,
                        "5,7,3,done,filled," + LISTING.pairs().get(1).name() + ",9,buy,,,,,,,,,,,,");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_000_000})
    @EnabledOnOs(OS.LINUX)
    void aFullDiskIsTold(int events) {
        assertThatThrownBy(() -> {
                    try (ReportFile reports = new ReportFile(Path.of("/dev/full"), LISTING)) {
                        for (int id = 0; id < events; id++) {
                            reports.write(id, done(id));
                        }
                    }
                })
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("/dev/full");
    }

    private static Report done(int id) {
        Report report = new Report().start(Event.DONE, 7, id, 1);
        report.outcome = Outcome.FILLED;
        report.pairSeq = 9;
        report.side = Side.BUY;
        return report;
    }
}
