package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportReader;
import kestrel.protocol.client.ReportRecord;
import kestrel.protocol.funds.AnswerRun;
import net.jqwik.api.Example;

/** What a later release adds is passed over by a client, and stops a process. */
class LaterReleaseTest {
    @Example
    void theCodesThatStandForLaterOnesStayLast() {
        assertThat(Outcome.values()).endsWith(Outcome.OTHER);
        assertThat(Removal.values()).endsWith(Removal.OTHER);
        assertThat(PairState.values()).endsWith(PairState.OTHER);
        assertThat(Reason.values()).endsWith(Reason.OTHER_REFUSAL, Reason.OTHER_REJECTION);
    }

    @Example
    void aReasonSaysWhetherItMayBeRetriedEvenIfItIsUnknown() {
        AnswerRun run = new AnswerRun();
        Encoder out = new Encoder();
        run.start(1, out);
        Reason.KNOWN.forEach(reason -> run.writeDenied(run.number + 1, reason, out));
        // The next codes are those that the two stand-ins have here.
        int next = Reason.KNOWN.size();
        out.u8(2).varint(2L * next).u8(2).varint(2L * next + 3).u8(2).varint(2001);

        Decoder in = lenient(out);
        run.readHeader(in);
        for (List<Reason> expected :
                List.of(Reason.KNOWN, List.of(Reason.OTHER_REJECTION, Reason.OTHER_REFUSAL, Reason.OTHER_REFUSAL))) {
            for (Reason reason : expected) {
                assertThat(run.next(in)).isTrue();
                assertThat(run.reason).isEqualTo(reason);
            }
        }
        assertThat(run.next(in)).isFalse();
    }

    @Example
    void aPairsLaterStateIsOtherToAClient() {
        Encoder out = new Encoder();
        new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0).write(out);
        out.array()[out.size() - 1] = 40;

        assertThat(Pair.read(lenient(out)).state()).isEqualTo(PairState.OTHER);
        assertThatThrownBy(() -> Pair.read(new Decoder().wrap(out)))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("code 40 of PairState");
    }

    @Example
    void aClientPassesOverLaterRecordsAndReadsALaterOutcome() {
        Decoder in = lenient(new Encoder()
                .u8(0)
                .text("later")
                .u8(ReportRecord.DONE.ordinal() << 2)
                .u8(200));
        ReportReader reader = new ReportReader();

        assertThat(List.of(reader.next(in), reader.next(in))).containsExactly(ReportRecord.LATER, ReportRecord.DONE);
        assertThat(reader.outcome).isEqualTo(Outcome.OTHER);
    }

    @Example
    void aClientPassesOverLaterFramesAndNotices() {
        assertThat(GatewayMessage.read(200, lenient(new Encoder().text("later"))))
                .isNull();

        Notice known = new Notice.Transferred(1, 2, 3, 4, "wire");
        Encoder grown = new Encoder();
        known.write(grown);
        Encoder notices =
                new Encoder().varint(2).blob(new Encoder().u8(99).i64(1)).blob(grown.varint(7));
        assertThat(LaneEvent.readAll(lenient(notices))).containsExactly(known);
    }

    @Example
    void aLoggedRequestWithALaterFieldStopsAProcessButNotAClient() {
        Request order = new Request().limit(7, 9, 3, Side.BUY, TimeInForce.GTC, 100, 5);
        Encoder out = new Encoder();
        out.u8(0x81)
                .varint(7)
                .signed(9)
                .varint(3 | 1L << 48)
                .varint(100)
                .varint(5)
                .varint(0);
        Fields.NONE.with(() -> 99, 1).write(out);

        assertThatThrownBy(() -> new SliceReader().wrap(new Decoder().wrap(out)).next())
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("field 99 of an order");
        Decoder in = lenient(out);
        Request read = new Request();
        RequestCodec.forAccepted().read(in.u8(), in, read);
        order.number = 1;
        assertThat(read).usingRecursiveComparison().isEqualTo(order);
    }

    @Example
    void aLaterRecordInALaneStopsAProcess() {
        Encoder slice = new Encoder().u8(LaneRecord.ESCAPE).varint(300);

        assertThatThrownBy(
                        () -> new SliceReader().wrap(new Decoder().wrap(slice)).next())
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("record 300 of a lane");
    }

    @Example
    void whatIdentifiesARequestIsNotLogged() {
        Request order = new Request().limit(7, 9, 3, Side.BUY, TimeInForce.GTC, 100, 5);
        Encoder plain = new Encoder();
        new SliceWriter(plain).request(order);
        Encoder identified = new Encoder();
        new SliceWriter(identified).request(order.withSequence(4).withOrigin(5));

        assertThat(identified.toArray()).isEqualTo(plain.toArray());
    }

    private static Decoder lenient(Encoder bytes) {
        return Decoder.lenient().wrap(bytes);
    }
}
