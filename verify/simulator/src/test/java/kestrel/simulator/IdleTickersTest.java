package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.history.Historian;
import kestrel.history.MarketPage;
import kestrel.history.MarketQuery;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.junit.jupiter.api.Test;

/** A ticker's day ends at the ledger's time, which no request moves here. */
class IdleTickersTest extends FixScene {
    IdleTickersTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @Test
    void aQuestionBringsTheLedgersTimeUpToDate() {
        ann.logOut();
        bob.logOut();
        run(2000);
        long before = askTime();

        run(20_000);

        assertThat(askTime() - before).isGreaterThan(19_000_000);
    }

    private long askTime() {
        List<Long> micros = new ArrayList<>();
        Encoder question = MarketQuery.tickers(List.of()).message(0);
        String twin = machines(Role.SETTLEMENT).getFirst().name();
        // The first call only opens the link.
        for (int left = 5; left > 0 && micros.isEmpty(); left--) {
            cluster.watcher.post(() -> cluster.inspector.call(twin, MessageType.ASK_MARKET, question, answer -> {
                if (answer != null && answer.code(Historian.Answer.values()) == Historian.Answer.FOUND) {
                    micros.add(Stamp.micros(MarketPage.read(answer).asOfStamp()));
                }
            }));
            run(300);
        }
        return micros.getFirst();
    }
}
