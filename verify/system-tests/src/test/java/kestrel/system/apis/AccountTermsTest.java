package kestrel.system.apis;

import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.expect;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.protocol.Key;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.Test;
import quickfix.Message;
import quickfix.SocketInitiator;

/** Fee classes and firms, through each API and command. */
class AccountTermsTest extends OperatorStory {
    @Test
    void aRebateIsPaidReportedAndTakenBackAcrossPartitions() throws Exception {
        succeed("fees class maker --maker-bps -2.5 --taker-bps 3");
        succeed("account set " + ann + " --fee-class maker");
        assertThat(succeed("fees list")).contains("maker,-2.5,3");
        assertThat(succeed("account list")).contains(ann + "," + ann + ",maker,");
        Socket stream = web.stream("accounts=" + ann);
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, ann), heard);
        try {
            QuickFix.send(TRADING, "35=D|11=a|1=" + ann + "|55=" + pair + "|54=1|40=2|38=2|44=100");
            expect(heard, "150=0");
            succeed("fees class maker --maker-bps 50 --taker-bps 50");
            order(bob, "sell", "2", "100");
            expect(heard, "150=F|12=0");

            String rebate = "'fee':'0','rebate':'0.05','rebate_asset':'USD'";
            schemas.check(stream.awaitReport("{'event':'fill'," + rebate + "}"), "Report");
            for (String path : List.of("/v1/fills?account=" + ann, "/v1/ledger", "/v1/orders/feed")) {
                TestVenue.await(() -> web.get(path).body().toString().contains("\"rebate\":\"0.05\""));
            }
            assertThat(succeed("balances")).contains(ann + ",USD,800.05,", ann + ",BTC,1002,", bob + ",USD,1198,");
            assertThat(succeed("trades")).containsPattern(pair + ",1,.*,sell,0,2,0,false,false,0.05");
            assertThat(succeed("statement --account 0")).contains(",rebate,USD,-0.05,");

            succeed("reverse --trade 1 --pair " + pair);
            Message undone = expect(heard, "150=H");
            assertThat(undone.getGroups(136).getFirst().getString(137)).isEqualTo("-0.05");
            stream.awaitReport("{'event':'reversal'," + rebate + "}");
            assertThat(succeed("balances")).contains(ann + ",USD,1000,", bob + ",USD,1000,");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void anOrderEndsThoseOfItsFirmsOtherAccountsAndOnlyTheirOwnersAreTold() throws Exception {
        succeed("account set " + ann + "-" + bob + " --firm acme");
        Socket anns = web.stream("accounts=" + ann);
        Socket bobs = web.stream("accounts=" + bob);
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, ann), heard);
        try {
            QuickFix.send(TRADING, "35=D|11=a|1=" + ann + "|55=" + pair + "|54=1|40=2|38=2|44=100");
            expect(heard, "150=0");
            post("quotes", ann, "'bids':[['99','1'],['90','1']]");
            anns.awaitReport("{'event':'done','reason':'applied'}");
            succeed("account set " + ann + " --firm none");

            order(bob, "sell", "1", "99");
            bobs.awaitReport("{'event':'done','reason':'self_trade','pair_seq':3}");
            post("orders", bob, "'side':'sell','quantity':'1','price':'99','self_trade':'cancel_maker'");
            expect(heard, "150=4|11=a|58=self_trade");
            anns.awaitReport("{'event':'done','reason':'self_trade','pair_seq':4,'level_price':'99'}");
            bobs.awaitReport("{'event':'resting','pair_seq':4}");
            assertThat(bobs.reports).allMatch(report -> report.path("account").asLong() == bob);
            assertThat(anns.reports).allMatch(report -> report.path("account").asLong() == ann);
            assertThat(succeed("balances")).contains(ann + ",USD,1000,910,90,");
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void badTermsAreDeclined() {
        assertThat(fail("fees class x --maker-bps 0.001 --taker-bps 1")).contains("two decimals");
        assertThat(fail("fees class x --maker-bps 1 --taker-bps -1")).contains("from 0 to 10000");
        assertThat(fail("fees class x --maker-bps -10000.01 --taker-bps 1")).contains("from -10000");
        assertThat(fail("account set 5 --fee-class x")).contains("no fee class x");
        assertThat(fail("account set 0 --firm x")).contains("count from 1");
        assertThat(fail("account set 5")).contains("a fee class or a firm");
    }
}
