package kestrel.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** What a client of 0.6.0 meets. It passes over kinds of record from 80 on, and fails at one that follows a removal. */
class ReportWriterTest {
    private final Request order = new Request().limit(2, 5, 0, Side.BUY, TimeInForce.GTC, 10, 1);

    @Test
    void whatAFirmEndsComesInRecordsThatItKnows() {
        List<String> records = recordsFor(results -> {
            results.request(order, 7);
            results.firmMakerDone(1, 1001, Side.SELL, 1);
            results.ladder(new LadderChange().start(LadderChange.Cause.FIRM, 1, 0, 7));
        });

        assertThat(records).containsExactly("NEW of 2", "REMOVE of 1", "DONE", "REMOVE of 1", "later 64");
    }

    @Test
    void itFailsAheadOfTheFirstStopThatEnters() {
        List<String> records = recordsFor(results -> {
            results.request(order.withStop(9).trigger(), 7);
            results.request(order, 8);
        });

        assertThat(records).containsExactly("REMOVE of 2", "later 83", "NEW of 2", "NEW of 2");
    }

    private static List<String> recordsFor(Consumer<ResultWriter> events) {
        Encoder entry = new Encoder();
        events.accept(new ResultWriter().wrap(entry));
        Encoder frame = new Encoder();
        ReportWriter writer = new ReportWriter();
        writer.start(0, 1, 0, 1, frame);
        for (ResultReader result = new ResultReader().wrap(new Decoder().wrap(entry)); result.hasNext(); ) {
            LaneRecord kind = result.next();
            FirmEnd end = FirmEnd.of(kind, result);
            if (end == null) {
                writer.forRequester(kind, result);
            } else {
                writer.firmEnd(end);
            }
        }
        Decoder in = new Decoder().wrap(frame);
        in.u8();
        ReportReader reader = new ReportReader();
        reader.readHeader(in);
        List<String> records = new ArrayList<>();
        while (in.hasRemaining()) {
            int at = in.offset();
            ReportRecord kind = reader.next(in);
            // A later record has a zero, its length and its kind.
            records.add(
                    in.array()[at] == 0
                            ? "later " + in.array()[at + 2]
                            : kind == ReportRecord.ACCEPTED
                                    ? reader.request.action + " of " + reader.request.account
                                    : kind.toString());
        }
        return records;
    }
}
