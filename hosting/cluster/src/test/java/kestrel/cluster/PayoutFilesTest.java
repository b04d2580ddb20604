package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import kestrel.platform.Disk;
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
import kestrel.protocol.payout.Upkeep;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import kestrel.replication.payout.PayoutFiles;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

        assertThat(contents(run(start, paid(1, 1)))).containsExactly(new Moved("b"));
        assertThat(contents(run(moved, paid(1, 1)))).containsExactly(paid(0, 1), paid(1, 1));
        assertThat(run(new PayoutCursor("b", 0, 0), new Claim(0, 5)).trouble()).contains("name an empty place");
    }

    @ParameterizedTest
    @CsvSource({"3, 3", "3, 4", "3, 999", "998, 1001", "3, 2500"})
    void nothingIsWrittenIntoAHoleAndTheReaderIsToldWhatIsMissing(int first, int last) throws IOException {
        List<PayoutRecord> log = write(last + 2);
        lose(first, last);
        PayoutCursor before = after(log, first - 1);

        for (Content append : new Content[] {null, new Claim(7, 2), new Moved("b"), paid(1, 1)}) {
            assertThat(files.run(new WitnessRequest(before, append), 0).trouble())
                    .contains("is damaged", "/" + first + ".record", "/" + last + ".record");
        }
        assertThat(fileOf(first)).doesNotExist();
    }

    @Test
    void aWriterThatHasBeenAtTheEndStillLooksBeyondAFreeNumber() throws IOException {
        List<PayoutRecord> log = write(1000);
        lose(999, 999);

        assertThat(files.run(new WitnessRequest(after(log, 998), paid(1, 1), true, null), 0)
                        .trouble())
                .contains("is damaged");
    }

    @Test
    void upkeepFindsHolesInEveryFolderAndPutsCopiesBack() throws IOException {
        List<PayoutRecord> log = write(2003);
        lose(7, 7);
        lose(2001, 2001);
        Files.write(fileOf(2002), new byte[40]);
        PayoutCursor end = after(log, 2003);
        assertThat(run(end, new Moved("b")).trouble()).contains("is damaged", "2001.record");

        assertThat(keep(end, List.of(), 0).lacked()).containsExactly(2001L);
        assertThat(keep(end, List.of(), 1999).goesOnAt()).isEqualTo(999);
        assertThat(keep(end, log.subList(2000, 2002), 999).lacked()).containsExactly(7L);
        assertThat(keep(end, List.of(log.get(6)), 999).lacked()).isEmpty();
        for (int number : new int[] {7, 2001, 2002}) {
            assertThat(fileOf(number)).hasBinaryContent(log.get(number - 1).bytes());
        }
    }

    @Test
    void anOlderCopyIsNotMendedIntoASecondWitness() throws IOException {
        List<PayoutRecord> log = write(5);
        lose(4, 5);

        Report report = files.run(new WitnessRequest(after(log, 5), null, true, new Upkeep(log, 1, 0)), 0);

        assertThat(report.trouble()).contains("lacks");
        assertThat(fileOf(4)).doesNotExist();
    }

    @Test
    void aMoveIsFollowedAlthoughItsRecordWasLostAndWasItsPlacesLast() throws IOException {
        PayoutCursor start = begin("a");
        run(start, new Moved("b"));
        lose(2, 2);

        assertThat(contents(run(start, new Claim(7, 2)))).containsExactly(new Moved("b"));
    }

    @Test
    void noMoveLeavesADamagedRecordBehind() throws IOException {
        List<PayoutRecord> log = write(5);
        Files.write(fileOf(3), new byte[0]);

        assertThat(run(after(log, 5), new Moved("b")).trouble()).contains("3.record", "damaged");
    }

    @Test
    void whatCameBeforeAMoveIsNoHole() {
        PayoutCursor start = begin("a");
        PayoutCursor moved = end(start, run(start, new Moved("b")));

        assertThat(keep(moved, List.of(), 0)).isEqualTo(new Upkeep.Findings(List.of(), 0, 0, List.of()));
    }

    @Test
    void anUploadThatFailsLeavesNoDraft() {
        PayoutCursor start = begin("a");
        Disk folder = new FolderDisk(root.resolve("a"));
        Disk refusing = except(folder, "renameIfAbsent", () -> {
            throw new UncheckedIOException("over quota", new IOException());
        });

        Report report = new PayoutFiles(_ -> refusing, 1).run(new WitnessRequest(start, paid(0, 1)), 0);

        assertThat(report.trouble()).isEqualTo("over quota");
        assertThat(folder.list(LOG)).containsExactly("1.record");
    }

    @Test
    void aClaimIsSeenThroughACacheOfAbsentNames() {
        PayoutCursor start = begin("a");
        run(start, new Claim(7, 2));
        Disk caching = except(new FolderDisk(root.resolve("a")), "exists", () -> false);

        assertThat(contents(new PayoutFiles(_ -> caching, 1).run(new WitnessRequest(start, null, true, null), 0)))
                .containsExactly(new Claim(7, 2));
    }

    @Test
    void strayFilesAreNoPartOfALog() throws IOException {
        Path folder = Files.createDirectories(root.resolve("a/" + LOG));
        Files.createFile(folder.resolve("copy of 2.record"));
        Files.createFile(folder.resolveSibling("notes.txt"));

        PayoutCursor start = begin("a");

        assertThat(contents(run(start, paid(0, 1)))).containsExactly(paid(0, 1));
    }

    /** The disk, but for one method. */
    private static Disk except(Disk disk, String name, Supplier<Object> instead) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) ->
                        method.getName().equals(name) ? instead.get() : method.invoke(disk, arguments));
    }

    /** Makes a log of so many records in place "a", without a sync for each. */
    private List<PayoutRecord> write(int count) throws IOException {
        List<PayoutRecord> log = new ArrayList<>();
        for (int number = 1; number <= count; number++) {
            log.add(
                    number == 1
                            ? PayoutRecord.of(1, 0, new Claim(0, 1))
                            : after(log, number - 1).next(paid(0, number)));
            Files.createDirectories(fileOf(number).getParent());
            Files.write(fileOf(number), log.getLast().bytes());
        }
        return log;
    }

    private void lose(int first, int last) throws IOException {
        for (int number = first; number <= last; number++) {
            Files.delete(fileOf(number));
        }
    }

    private Path fileOf(int number) {
        return root.resolve("a/" + LOG).resolveSibling(number / 1000 + "/" + number + ".record");
    }

    private static PayoutCursor after(List<PayoutRecord> log, int number) {
        return new PayoutCursor("a", number, log.get(number - 1).hash());
    }

    private Upkeep.Findings keep(PayoutCursor from, List<PayoutRecord> copies, long olderNumber) {
        Upkeep upkeep = new Upkeep(copies, 1, olderNumber);
        return Objects.requireNonNull(
                files.run(new WitnessRequest(from, null, true, upkeep), 0).findings());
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
