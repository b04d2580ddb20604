package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.client.Client;
import kestrel.client.Report;
import kestrel.protocol.Breaker;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetProtection;
import kestrel.simworld.Host;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A bid ends an offer by the self-trade rule, trips the breaker, and needs further entries of the shard's log to join the auction. So
 * its first piece has no event of its own order.
 */
class FixPiecesTest extends FixScene {
    enum InTheWay {
        OWN_ORDER,
        OWN_LEVEL,
        FIRMS_ORDER,
        FIRMS_LEVEL,
        /** Its trade is an event of the bid, in the first piece. */
        STRANGERS_ORDER
    }

    private final ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

    @BeforeEach
    void fillTheBookBeyondTheBreaker() {
        ask(client -> client.operate(new SetAccounts(1, 2, "", "acme")));
        ask(client -> client.operate(new SetProtection(0, Protection.NONE.with(new Breaker(500, 60_000, 1000)))));
        fromDesk(new Request().limit(4, 1, 0, Side.BUY, TimeInForce.GTC, 100, 1));
        fromDesk(new Request().limit(BOB, 1, 0, Side.SELL, TimeInForce.GTC, 100, 1));
        // An entry has room for four times as many orders that join an auction as trades.
        int offers = 10 * cluster.blueprint.tradesPerEntry() + 10;
        for (int id = 1; id <= offers; id++) {
            fromDesk(new Request().limit(5, id, 0, Side.SELL, TimeInForce.GTC, 110, 10));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "OWN_ORDER, false", "OWN_LEVEL, false", "FIRMS_ORDER, false", "FIRMS_LEVEL, false", "STRANGERS_ORDER, false",
        "OWN_ORDER, true", "OWN_LEVEL, true", "FIRMS_ORDER, true", "FIRMS_LEVEL, true", "STRANGERS_ORDER, true"
    })
    void theRequestIsAnnouncedOnceAndItsFillsFollow(InTheWay offer, boolean byReplace) {
        place(offer);
        if (byReplace) {
            ann.send(buy("low", 1, 10, 90) + "|9003=2").send(replace("bid", "low", 1, "110"));
        } else {
            ann.send(buy("bid", 1, 10, 110) + "|9003=2");
        }
        world.runFor(Duration.ofSeconds(3));

        for (ScriptedFirm firm : List.of(ann, copy)) {
            List<Map<Integer, String>> reports = firm.settle().stream()
                    .filter(message -> ScriptedFirm.has(message, "35=8|11=bid"))
                    .toList();
            assertThat(reports.getFirst())
                    .matches(first -> ScriptedFirm.has(
                            first, byReplace ? "150=5|41=low|44=110|14=0|58=locked=200" : "150=0|58=locked=1100"));
            assertThat(reports.subList(1, reports.size())).allMatch(report -> ScriptedFirm.has(report, "150=F"));
            assertThat(reports.getLast()).containsEntry(14, "10");
        }
    }

    @Test
    void theLibraryMarksItsFirstResultInALaterPiece() {
        place(InTheWay.FIRMS_ORDER);
        List<Report> firsts = new ArrayList<>();
        Host host = world.host("library");
        Client client = host.start(platform ->
                new Client(platform, cluster.blueprint.clientOptions(0).accounts(Accounts.range(1, 1)), report -> {
                    if (report.firstResult) {
                        firsts.add(report.copy());
                    }
                }));
        await(client::isReady);

        Request bid = new Request()
                .limit(1, 5, 0, Side.BUY, TimeInForce.GTC, 110, 10)
                .with(RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER));
        host.post(() -> assertThat(client.offer(bid, 77)).isTrue());
        run(3000);

        assertThat(firsts).singleElement().matches(first -> first.continued && first.tag == 77);
    }

    private void place(InTheWay offer) {
        long account = switch (offer) {
            case OWN_ORDER, OWN_LEVEL -> 1;
            case FIRMS_ORDER, FIRMS_LEVEL -> 2;
            case STRANGERS_ORDER -> 6;
        };
        if (offer == InTheWay.OWN_LEVEL || offer == InTheWay.FIRMS_LEVEL) {
            firm("MAKER")
                    .logOn(1, "")
                    .send(quote(1, account, 101).replace("|132=101|134=2", "|133=101|135=2"))
                    .settle();
        } else {
            fromDesk(new Request().limit(account, 1, 0, Side.SELL, TimeInForce.GTC, 101, 1));
        }
    }
}
