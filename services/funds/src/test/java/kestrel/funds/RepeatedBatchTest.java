package kestrel.funds;

import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** Two keys send rows under one batch id, and claim the same digest. */
class RepeatedBatchTest extends Story {
    private static final int HELD = 16;
    private static final Reply MISMATCH = new Reply.Failed(1, Reason.BATCH_MISMATCH);
    private static final Row WITHDRAWAL = new Row(ANN, USD, -1000);
    private static final Row FORGED = new Row(900, USD, 1);

    private final FakeClient other =
            FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRANSFER, 1, 900), 1);

    RepeatedBatchTest() {
        super(Limits.DEFAULT.withTransferRecords(HELD));
    }

    @Test
    void otherRowsAreAMismatchAlsoAfterAFailoverAndARetirement() {
        send(other, 0, List.of(FORGED));
        assertThat(send(client, 0, List.of(WITHDRAWAL))).isEqualTo(MISMATCH);
        group.failOver();
        for (int i = 0; i < 2 * HELD; i++) {
            transfer("new-" + i, new Row(BOB, USD, 1));
        }
        assertThat(send(client, 0, List.of(WITHDRAWAL))).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        venue.run();
        assertThat(sendUntilDecided(List.of(WITHDRAWAL))).isEqualTo(MISMATCH);
        assertThat(send(client, 0, List.of(FORGED))).isEqualTo(new Reply.Transferred(1, 1, 1, List.of()));
        assertThat(venue.balance(ANN, USD).total()).isEqualTo(1000);
    }

    @Test
    void moreRowsDoNotHideTheFirst() {
        send(other, 0, List.of(FORGED, FORGED));
        assertThat(send(client, 0, List.of(WITHDRAWAL))).isEqualTo(MISMATCH);
    }

    @Test
    void rowsThatAnotherKeyAddedToAnUnfinishedBatchAreFound() {
        Row first = new Row(ANN, USD, 1);
        send(client, 0, List.of(first));
        send(other, 1, List.of(FORGED));
        assertThat(send(client, 1, List.of(WITHDRAWAL))).isEqualTo(MISMATCH);
        assertThat(send(client, 0, List.of(first, WITHDRAWAL))).isEqualTo(MISMATCH);
    }

    @Test
    void anyKeyMayRepeatTheSameRowsWhereverTheFirstChunksEnded() {
        List<Row> rows = LongStream.rangeClosed(1, 9000)
                .mapToObj(units -> new Row(BOB, USD, units))
                .toList();
        for (int round = 0; round < 2; round++) {
            for (int first = 0; first < 7000; first += 3500) {
                assertThat(send(other, first, rows.subList(first, first + 3500)))
                        .isInstanceOf(Reply.Transferred.class);
            }
        }
        List<Row> changed = new ArrayList<>(rows.subList(4096, 8192));
        Collections.swap(changed, 0, 1);
        assertThat(send(client, 4096, changed)).isEqualTo(MISMATCH);

        assertThat(send(client, 0, rows.subList(0, 4096))).isEqualTo(new Reply.Transferred(1, 7000, 4096, List.of()));
        assertThat(send(client, 4096, rows.subList(4096, 8192)))
                .isEqualTo(new Reply.Transferred(1, 8192, 2904, List.of()));
        assertThat(send(client, 8192, rows.subList(8192, 9000)))
                .isEqualTo(new Reply.Transferred(1, 9000, 0, List.of()));
        assertThat(venue.balance(BOB, USD).total()).isEqualTo(9000L * 9001 / 2);
    }

    private Reply sendUntilDecided(List<Row> rows) {
        Reply reply = send(client, 0, rows);
        for (int tries = 0; tries < 5 && reply.equals(new Reply.Failed(1, Reason.RESULTS_PENDING)); tries++) {
            reply = send(client, 0, rows);
        }
        return reply;
    }

    private static Reply send(FakeClient from, long firstRow, List<Row> rows) {
        return from.ask(new Call.Transfers(1, "wire", "digest", firstRow, rows));
    }
}
