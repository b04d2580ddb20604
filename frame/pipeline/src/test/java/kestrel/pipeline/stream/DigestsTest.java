package kestrel.pipeline.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import org.junit.jupiter.api.Test;

class DigestsTest {
    private static final Listing LISTING = new Listing(2, 1, List.of(), List.of());

    private final Encoder entry = new Encoder();
    private final ResultWriter writer = new ResultWriter().wrap(entry);
    private final Digests digests = new Digests();

    @Test
    void keepsOnlyTheRequestsThatTradedOrAreAnotherPartitions() {
        rest(2, 10);
        order(4, 11);
        Trade trade = new Trade();
        trade.makerAccount = 7;
        writer.trade(trade);
        writer.done(Subject.MAKER, Side.SELL, Outcome.FILLED, 0);
        writer.resting(3, 0);
        rest(4, 12);
        rest(5, 13);

        assertThat(digestAt(1))
                .containsExactly(
                        "REQUEST 4/11", "TRADE 4/11", "DONE 4/11", "RESTING 4/11", "REQUEST 5/13", "RESTING 5/13");
    }

    @Test
    void keepsAnotherPartitionsPlainRequestAmongManyThatAreSkimmed() {
        for (int id = 1; id <= 60; id++) {
            rest(id == 30 ? 5 : 2, id);
        }

        assertThat(digestAt(1)).containsExactly("REQUEST 5/30", "RESTING 5/30");
    }

    /** Every partition must hear of a pause, and partition 0 of its prompt's answer, whoever's batch gave the entry its stamp. */
    @Test
    void keepsWhatNoRequestCaused() {
        rest(2, 10);
        writer.phase(new PhaseChange(0, 11, PhaseChange.Kind.UNCROSS, 100, 5, 0));
        Trade trade = new Trade();
        trade.inUncross = true;
        writer.cross(new Request().limit(4, 9, 0, Side.SELL, TimeInForce.GTC, 100, 5), 11, trade);
        writer.done(Subject.REQUEST, Side.SELL, Outcome.FILLED, 0);
        writer.answerPrompt();
        rest(2, 12);

        assertThat(digestAt(1)).containsExactly("PHASE 0/0", "TRADE 4/9", "DONE 4/9", "PROMPT 4/9");
    }

    @Test
    void doesNotTakeOneEntrysDigestForAnothers() {
        rest(5, 1);
        assertThat(digestAt(1)).isNotEmpty();

        writer.wrap(entry.clear());
        rest(2, 2);
        assertThat(LongStream.range(2, 10_000))
                .allMatch(micros -> digestAt(micros).isEmpty());
    }

    @Test
    void keepsARequestThatEndsALevelOfAnotherAccount() {
        order(2, 10);
        writer.ladder(new LadderChange().start(LadderChange.Cause.FIRM, 5, 0, 10));
        writer.resting(5, 0);

        assertThat(digestAt(1)).containsExactly("REQUEST 2/10", "LADDER 2/10", "RESTING 2/10");
    }

    private void rest(long account, long id) {
        order(account, id);
        writer.resting(5, 0);
    }

    private void order(long account, long id) {
        writer.request(new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, 100, 5), id);
    }

    private List<String> digestAt(long micros) {
        Decoder payload = new Decoder().wrap(entry);
        digests.narrow(LISTING, Stamp.next(0, micros, 0), payload);
        List<String> records = new ArrayList<>();
        for (ResultReader reader = new ResultReader().wrap(payload); reader.hasNext(); ) {
            records.add(reader.next() + " " + reader.request.account + "/" + reader.request.clientOrderId);
        }
        return records;
    }
}
