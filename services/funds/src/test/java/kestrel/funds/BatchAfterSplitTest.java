package kestrel.funds;

import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.OrderFinder;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Transfer;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Transferred.Failure;
import org.junit.jupiter.api.Test;

/** Partition 0 is sent every row, though it keeps only the even accounts after one split, and every fourth after two. */
class BatchAfterSplitTest {
    private static final int HELD = 64;
    private static final int CHUNKS = 20;
    private static final List<Row> CHUNK = LongStream.range(0, Call.Transfers.MAX_ROWS)
            .mapToObj(row -> new Row(1 + row % 4, USD, 1))
            .toList();

    private final FakeVenue venue = new FakeVenue(1, Limits.DEFAULT.withTransferRecords(HELD));
    private final FakeGroup group = venue.groups.getFirst();
    private final FakeClient client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
    private Listing listing = venue.listing;
    private int named;

    @Test
    void aLargeOneIsFinishedAfterItHasBeenRetired() {
        split();
        send(CHUNKS);
        crowdOut();
        send(CHUNKS + 1);
        assertThat(venue.balance(2, USD).total()).isEqualTo((CHUNKS + 1L) * CHUNK.size() / 4);
        group.assertCopiesEqual();
    }

    @Test
    void aRowIsTurnedDownOnlyIfItsAccountHadGoneWhenItsTurnCame() {
        List<Row> rows = CHUNK.subList(0, 12);
        ask(0, rows.subList(0, 4));
        split();
        ask(0, rows.subList(0, 8));
        split();
        ask(0, rows);
        crowdOut();
        assertThat(((Reply.Transferred) ask(0, rows)).failures())
                .allMatch(failure -> failure.reason() == Reason.UNKNOWN_ACCOUNT)
                .map(Failure::row)
                .containsExactly(4L, 6L, 8L, 9L, 10L);
    }

    @Test
    void oneWhoseOtherRowsAnEarlierReleaseCountedAsFailedIsKeptAndFinished() {
        split();
        FundsState state = group.machine().state();
        Recorder earlier = new Recorder(state, group, new OrderFinder(state, new Waiters(0)));
        int batch = earlier.startChunk("payroll", "hash", "");
        for (int row = 0; row < CHUNKS * CHUNK.size(); row++) {
            if (row % 2 == 0) {
                earlier.failTransfer(batch, Reason.UNKNOWN_ACCOUNT);
            } else {
                earlier.transfer(batch, new Transfer().set(1 + row % 4, USD, 1));
            }
        }
        venue.run();
        group.upgrade();
        crowdOut();
        send(CHUNKS + 1);
        assertThat(venue.balance(2, USD).total()).isEqualTo((CHUNKS + 1L) * CHUNK.size() / 4);
    }

    private void split() {
        listing = listing.withSplit(0);
        group.leadership.configure(FakeVenue.venue(listing.partitions(), listing));
        venue.run();
    }

    private void send(int chunks) {
        for (long chunk = 0; chunk < chunks; chunk++) {
            assertThat(ask(chunk * CHUNK.size(), CHUNK)).isInstanceOf(Reply.Transferred.class);
        }
    }

    private void crowdOut() {
        for (int i = 0; i < 2 * HELD; i++) {
            client.ask(new Call.Transfers(1, "new-" + ++named, "hash", 0, List.of(new Row(4, USD, 1))));
        }
    }

    /** As the client library does, it sends again while the answer is to wait. */
    private Reply ask(long firstRow, List<Row> rows) {
        Reply pending = new Reply.Failed(1, Reason.RESULTS_PENDING);
        Reply reply = pending;
        for (int tries = 0; tries < 5 && reply.equals(pending); tries++) {
            reply = client.ask(new Call.Transfers(1, "payroll", "hash", firstRow, rows));
        }
        return reply;
    }
}
