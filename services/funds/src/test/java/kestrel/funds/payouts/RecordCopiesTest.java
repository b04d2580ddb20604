package kestrel.funds.payouts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Asset;
import kestrel.protocol.TransferId;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCopiesTest {
    private static final Payout.Source SOURCE =
            new Payout.Source(new Asset(0, "USD", 2), "wire", Digest.of("rows"), "bank");

    private final RecordCopies copies = new RecordCopies(new Memory());

    @ParameterizedTest
    @CsvSource({"140000, 1, 100000", "400, 8000, 150"})
    void theLatestRecordsAreKeptWithinBounds(int records, int rows, int leastKept) {
        LongStream.rangeClosed(1, records).forEach(number -> copies.add(paid(number, rows)));

        long oldest = copies.oldestUpTo(records);
        assertThat(oldest).isBetween(2L, (long) records - leastKept);
        for (long number : new long[] {oldest, oldest + 1, records}) {
            assertThat(copies.get(number).bytes()).isEqualTo(paid(number, rows).bytes());
        }
    }

    @Test
    void noneIsKeptOfAnotherPlaceOrAnotherLog() {
        copies.add(paid(1, 1));
        copies.add(PayoutRecord.of(2, 0, new PayoutRecord.Moved("/b")));
        copies.add(paid(3, 1));
        assertThat(copies.oldestUpTo(3)).isEqualTo(2);
        assertThat(copies.oldestUpTo(0)).isEqualTo(1);

        copies.add(paid(1, 2));
        assertThat(copies.oldestUpTo(1)).isEqualTo(1);
        assertThat(copies.get(1).bytes()).isEqualTo(paid(1, 2).bytes());
    }

    private static PayoutRecord paid(long number, int rows) {
        List<Payout> payouts = LongStream.range(0, rows)
                .mapToObj(row -> new Payout(new TransferId(0, 0, number), 1, 5, row, SOURCE))
                .toList();
        return PayoutRecord.of(number, 0, new PayoutRecord.Paid(0, payouts));
    }
}
