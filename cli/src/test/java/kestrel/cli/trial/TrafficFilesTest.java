package kestrel.cli.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import kestrel.bench.Settings;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import kestrel.cli.input.OrderFile;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrafficFilesTest {
    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "LISTING", "LISTING_CAPPED"})
    void sendReadsTheRequestsThatTheBenchWouldSend(Workload workload, @TempDir Path folder) throws IOException {
        Listing listing = ListingFiles.standard(20, 1, 4);
        Settings settings = new Settings();
        settings.workload = workload;
        settings.accounts = 1000;
        settings.rate = 3000;
        Population population = new Population(listing, settings.accounts, 20);
        Traffic traffic = new Traffic(population, population.accounts(), new TrafficPlan(workload, 3000, 0, 0));

        new TrafficFiles(listing, settings).write(folder, Duration.ofSeconds(1));

        Message expected = new Message();
        OrderFile.read(folder.resolve("orders.csv"), listing, row -> {
            assertThat(row.timeMicros).isEqualTo(traffic.dueNanos() / 1000);
            traffic.next(expected);
            assertThat(row.rejection).isNull();
            Request read = row.request;
            assertThat(read).usingRecursiveComparison().isEqualTo(expected.request);
        });
        assertThat(traffic.dueNanos()).isGreaterThanOrEqualTo(1_000_000_000);
        assertThat(Files.readAllLines(folder.resolve("deposits.csv"))).hasSizeGreaterThan(3000);
    }
}
