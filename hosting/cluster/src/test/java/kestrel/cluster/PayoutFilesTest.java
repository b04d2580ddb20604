package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import kestrel.protocol.Asset;
import kestrel.protocol.TransferId;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Claim;
import kestrel.protocol.payout.PayoutRecord.Content;
import kestrel.protocol.payout.PayoutRecord.Moved;
import kestrel.protocol.payout.PayoutRecord.Paid;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import kestrel.replication.payout.PayoutFiles;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The payout log in real folders. */
class PayoutFilesTest {
    private static final String LOG = "payouts-0000000000000001/0/";

    @TempDir
    Path root = Path.of("");

    private final AtomicLong drafts = new AtomicLong();
    private final PayoutFiles files = new PayoutFiles(place -> new FolderDisk(root.resolve(place)), 1);

    @Test
    void ofRacingClaimantsOneWinsAndTheOthersReadItsClaim() {
        PayoutCursor start = begin("a");

        List<Report> reports = LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(history -> run(start, new Claim(history, 2)))
                .toList();

        assertThat(reports).allMatch(report -> report.records().size() == 1);
        assertThat(reports.stream()
                        .map(report -> report.records().getFirst().content())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void payoutsPassAnotherPartitionsButNoClaimAndNoneOfTheirOwnPartition() {
        PayoutCursor start = begin("a");
        PayoutCursor afterOne = end(start, run(start, paid(0, 1)));

        assertThat(contents(run(start, paid(1, 1)))).containsExactly(paid(0, 1), paid(1, 1));
        assertThat(contents(run(start, paid(0, 2)))).containsExactly(paid(0, 1), paid(1, 1));
        assertThat(contents(run(start, new Claim(7, 2)))).endsWith(new Claim(7, 2));
        assertThat(contents(run(afterOne, paid(0, 2)))).containsExactly(paid(1, 1), new Claim(7, 2));
    }

    @Test
    void nothingIsAppendedToAnOlderCopyOrBehindDamage() throws IOException {
        PayoutCursor start = begin("a");
        PayoutCursor afterOne = end(start, run(start, paid(0, 1)));
        Path second = root.resolve("a/" + LOG + "2.record");

        Files.write(second, new byte[40]);
        assertThat(run(start, paid(1, 1)).trouble()).contains("damaged");
        Files.delete(second);
        assertThat(run(afterOne, paid(0, 2)).trouble()).contains("lacks");
        assertThat(run(start, paid(0, 9)).trouble()).isEmpty();
        assertThat(run(afterOne, paid(0, 2)).trouble()).contains("is not the one");
        assertThat(root.resolve("a/" + LOG + "3.record")).doesNotExist();
    }

    @Test
    void aWriterFollowsAMoveAndNoNewLogBeginsWhereThatLed() {
        PayoutCursor start = begin("a");
        PayoutCursor moved = end(start, run(start, new Moved("b")));
        assertThat(run(moved, paid(0, 1)).trouble()).isEmpty();

        assertThat(contents(run(start, paid(1, 1)))).containsExactly(new Moved("b"), paid(0, 1));
        assertThat(run(new PayoutCursor("b", 0, 0), new Claim(0, 5)).trouble()).contains("name an empty place");
    }

    @Test
    void strayFilesAreNoPartOfALog() throws IOException {
        Path folder = Files.createDirectories(root.resolve("a/" + LOG));
        Files.createFile(folder.resolve("copy of 2.record"));
        Files.createFile(folder.resolveSibling("notes.txt"));

        PayoutCursor start = begin("a");

        assertThat(contents(run(start, paid(0, 1)))).containsExactly(paid(0, 1));
    }

    private PayoutCursor begin(String place) {
        PayoutCursor none = new PayoutCursor(place, 0, 0);
        return end(none, run(none, new Claim(0, 1)));
    }

    private Report run(PayoutCursor from, Content append) {
        return files.run(new WitnessRequest(from, append), drafts.incrementAndGet());
    }

    private static PayoutCursor end(PayoutCursor from, Report report) {
        return from.after(report.records().getLast());
    }

    private static List<Content> contents(Report report) {
        return report.records().stream().map(PayoutRecord::content).toList();
    }

    private static Paid paid(int partition, long count) {
        Payout.Source source = new Payout.Source(new Asset(0, "USD", 2), "wire", Digest.of("rows"), "bank");
        return new Paid(0, List.of(new Payout(new TransferId(0, partition, count), 1, 5, 0, source)));
    }
}
