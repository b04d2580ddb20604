package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.cluster.Credential;
import org.junit.jupiter.api.Test;

/** Sequence numbers, resends, moves between gateways, and bad input. */
class FixSessionTest extends FixStory {
    private static final Duration MOMENT = Duration.ofSeconds(1);

    @Test
    void anotherGatewayResendsTheSameReportsAndFillsTheGapsBetweenThem() throws IOException {
        String before = FixPeer.time(Duration.ZERO);
        Map<Integer, String> placed = ann.send(buy("a", "2", "10")).expect("34=2|150=0");
        ann.send("35=1|112=ping").expect("34=3|35=0|112=ping");
        ann.send(buy("b", "1", "0")).expect("34=4|150=8");
        ann.logOut();
        bobSells("1", "1", "10");

        assertThat(ann.tryLogOn(1, "")).containsEntry(34, "6");
        ann.expect("34=7|150=F|11=a|43=");
        ann.send("35=2|7=1|16=0").expect("35=4|34=1|43=Y|123=Y|36=2");
        Map<Integer, String> again = ann.expect("34=2|43=Y");
        assertThat(again.get(122)).isBetween(before, placed.get(52));
        List.of(9, 10, 43, 52, 122).forEach(tag -> Stream.of(placed, again).forEach(each -> each.remove(tag)));
        assertThat(again).isEqualTo(placed);
        ann.expect("35=4|34=3|36=4");
        ann.expect("34=4|43=Y|150=8");
        ann.expect("35=4|34=5|36=7");
        ann.expect("34=7|43=Y|150=F");
        ann.send("35=2|7=3|16=3").expect("35=4|34=3|36=4");
        ann.expectNothing();
    }

    @Test
    void aLogonThatSaysWhatItExpectsGetsTheRestUnasked() throws IOException {
        ann.send(buy("a", "1", "10")).expect("34=2");
        ann.logOut();
        assertThat(ann.tryLogOn(1, "|789=2")).containsEntry(789, "5");
        ann.expect("34=2|43=Y|11=a");
        ann.expect("35=4|34=3|36=5");
    }

    @Test
    void aLogonThatSaysWhatItExpectsIsToldTheSameAndNotAskedToResend() throws IOException {
        ann.logOut();
        ann.nextOut = 5;
        assertThat(ann.tryLogOn(1, "|789=3")).containsEntry(789, "3");
        ann.resend(3, MOMENT, buy("a", "1", "10")).resend(4, MOMENT, "35=4|123=Y|36=6");
        ann.expect("35=8|150=0|11=a");
        ann.expectNothing();
    }

    @Test
    void aGapFillInPlaceOfAnAnsweredMessageCoversTheNumbersAfterIt() throws IOException {
        // Bad framing ends the session in the turn in which it reads the order, which is therefore not decided.
        ann.write(ann.message(2, buy("a", "1", "10")) + ann.message(3, "35=V") + "8=FIX.4.2|");
        ann.expect("35=j|45=3");
        ann.expectLogout("malformed*");

        ann.nextOut = 6;
        ann.logOn(1, "").expect("35=2|7=2");
        ann.resend(2, MOMENT, buy("a", "1", "10")).resend(3, MOMENT, "35=4|123=Y|36=7");
        ann.expect("150=0|11=a");
        ann.expectNothing();
    }

    @Test
    void aLogonOnAnOpenConnectionStartsBothSequencesAgainAndLosesNoReport() throws IOException {
        String reset = "35=A|98=0|108=300|141=Y";
        ann.send(buy("a", "2", "10")).expect("34=2|150=0");
        ann.write(ann.message(3, buy("b", "1", "0")) + ann.message(4, buy("c", "1", "9")) + ann.message(1, reset));
        ann.expect("35=A|34=1|141=Y");
        ann.expect("34=2|150=8|11=b");
        Map<Integer, String> placed = ann.expect("34=3|150=0|11=c");
        ann.nextOut = 2;
        bobSells("1", "1", "10");
        ann.expect("34=4|150=F|11=a");
        ann.logOut();

        assertThat(ann.tryLogOn(1, "")).containsEntry(34, "6");
        ann.send("35=2|7=3|16=3").expect("34=3|43=Y|17=" + placed.get(17));
        ann.sendAs(1, reset.replace("300", "30")).expectLogout("a Logon on an open connection can change only*");
    }

    @Test
    void aDataFieldMayHoldDelimitersAndWhatLooksLikeFields() throws IOException {
        ann.send(buy("a", "1", "10") + "|354=9|355=x|38=7|=||93=2|89=||").expect("150=0|11=a|38=1");
        ann.send(buy("b", "1", "10") + "|354=505|355=" + "1=2||".repeat(101)).expect("150=0|11=b");
        ann.write(ann.message(4, buy("wrong sum", "1", "10") + "|354=3|355=x|y").replace("x|y", "x|z"));
        ann.expectNothing();
    }

    /** As after a failover that loses an order's refusal, while the cancel behind it is accepted. */
    @Test
    void aResentOrderDoesNotComeAfterItsCancel() throws IOException {
        ann.send(cancel("c", "a")).expect("35=9|11=c");
        ann.resend(3, MOMENT, buy("a", "1", "10")).nextOut = 4;
        assertThat(ann.expect("150=8|11=a").get(58)).startsWith("overtaken");

        assertThat(ann.send(buy("a", "1", "10")).expect("150=8|11=a").get(58)).startsWith("duplicate_id");
        ann.send(buy("b", "1", "10")).expect("150=0|11=b");
    }

    @Test
    void messagesBeyondAGapWaitUntilItIsFilled() throws IOException {
        ann.sendAs(4, cancel("c", "a")).expect("35=2|7=2|16=0");
        ann.resend(2, MOMENT, buy("a", "1", "10")).resend(3, MOMENT, "35=4|123=Y|36=4");
        ann.expect("150=0|11=a");
        ann.expect("150=4|11=c");
        ann.resend(4, MOMENT, cancel("c", "a")).sendAs(1, "35=4|36=100").nextOut = 100;
        ann.expectNothing();
        ann.sendAs(1, "35=4|36=50").expect("35=3|371=36|373=5");
        ann.sendAs(7, "35=0").expectLogout("MsgSeqNum too low, expecting 101 but received 7");

        ann.nextOut = 1;
        assertThat(ann.tryLogOn(1, "").get(58)).startsWith("MsgSeqNum too low");
        ann.nextOut = 1;
        assertThat(ann.tryLogOn(1, "|141=Y")).containsEntry(34, "1").containsEntry(141, "Y");
        ann.send("35=2|7=1|16=0").expect("35=4|34=1|36=2");
    }

    @Test
    void aResentOrderIsNotDoubledEvenOnceItHasFinishedOrIsTooOldToBeRemembered() throws IOException {
        ann.send(buy("a", "1", "10")).expect("150=0");
        bobSells("1", "1", "10");
        ann.expect("150=F|39=2");

        FixPeer moved = peer(annKey, "BACKUP", "KESTREL");
        moved.nextOut = 4;
        moved.logOn(1, "").expect("35=2|7=1");
        moved.resend(1, MOMENT, buy("a", "1", "10")).expect("150=I|11=a|39=2");
        moved.resend(2, Duration.ofHours(2), buy("forgotten", "1", "10")).expect("35=j|379=forgotten|58=stale*");
        moved.resend(3, MOMENT, buy("new", "1", "9")).expect("150=0|11=new");
        moved.expectNothing();
        assertThat(annsOrders()).extracting(order -> order.state().label()).containsExactly("new");
    }

    @Test
    void aSecondLogonTakesTheSessionOverWithItsOrdersNames() throws IOException {
        ann.send(buy("a", "1", "10")).expect("150=0");
        ann.send(replace("b", "a", "2", "10")).expect("150=5");
        FixPeer second = peer(annKey, "ANN", "KESTREL");
        second.nextOut = ann.nextOut;
        assertThat(second.tryLogOn(1, "")).containsEntry(34, "4");

        assertThat(ann.send(buy("fenced", "1", "10")).next()).isEmpty();
        second.send(cancel("c", "b")).expect("34=5|150=4|41=b");
        assertThat(annsOrders()).isEmpty();
    }

    @Test
    void aRefusedLogonLeavesTheSessionAndItsTimerAsTheyWere() throws Exception {
        Credential wide = venue.folder().operator();
        String terms = "|9001=1000|9002=" + annAccount;
        FixPeer first = peer(wide, "MAKER", "KESTREL").logOn(0, terms);
        first.send(buy("a", "1", "10")).expect("34=2|150=0");
        FixPeer second = peer(wide, "MAKER", "KESTREL");
        for (int gateway = 0; gateway < 2; gateway++) {
            second.nextOut = 1;
            assertThat(second.tryLogOn(gateway, terms).get(58)).startsWith("MsgSeqNum too low");
            second.nextOut = 50;
            assertThat(second.tryLogOn(gateway, terms + "|789=99").get(58)).startsWith("NextExpectedMsgSeqNum");
            assertThat(second.tryLogOn(gateway, "|9002=1").get(58)).startsWith("a session's accounts");
            second.nextOut = 1;
            assertThat(second.tryLogOn(gateway, terms + "|141=Y|789=2").get(58)).startsWith("NextExpectedMsgSeqNum");
        }
        first.send(buy("b", "1", "10")).expect("34=3|150=0|11=b");
        Thread.sleep(1500);
        first.expectNothing();
        assertThat(annsOrders()).hasSize(2);
    }

    @Test
    void aSilentClientGetsHeartbeatsThenATestRequestThenALogout() throws IOException {
        FixPeer quiet = peer(annKey, "QUIET", "KESTREL").logOn(0, "|108=1");
        StringBuilder types = new StringBuilder();
        for (Map<Integer, String> message = quiet.next(); !message.isEmpty(); message = quiet.next()) {
            types.append(message.get(35));
        }
        assertThat(types).matches("0*10*5").contains("0");
    }

    @Test
    void confirmedHistoryIsTrimmedAndTheSessionStillMovesWithItsOpenOrders() throws IOException {
        ann.send(buy("old", "1", "10")).expect("150=0");
        ann.send(replace("renamed", "old", "2", "10")).expect("150=5");
        String padding = "x".repeat(500);
        for (int batch = 0; batch < 80; batch++) {
            for (int i = 0; i < 100; i++) {
                ann.send("35=1|112=" + padding);
            }
            for (int answers = 0; answers < 100; ) {
                Map<Integer, String> message = ann.next();
                answers += "0".equals(message.get(35)) ? 1 : 0;
                if ("1".equals(message.get(35))) {
                    ann.send("35=0|112=" + message.get(112));
                }
            }
        }
        long last = ann.lastIn;
        ann.send("35=5");
        while (!ann.next().isEmpty()) {
            last = ann.lastIn;
        }

        ann.logOn(1, "").expect("35=1");
        ann.send("35=2|7=2|16=0").expect("35=4|34=2|36=" + (last + 3));
        bobSells("1", "1", "10");
        ann.expect("150=F|11=renamed");
        ann.send(cancel("c", "renamed")).expect("150=4|14=1");
    }

    @Test
    void aClientThatNeverConfirmsIsLoggedOutAndOthersTradeOn() throws Exception {
        String padding = "x".repeat(500);
        CompletableFuture<Map<Integer, String>> last = CompletableFuture.supplyAsync(() -> {
            try {
                Map<Integer, String> message = ann.next();
                while (!message.isEmpty() && !"5".equals(message.get(35))) {
                    message = ann.next();
                }
                return message;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        for (int i = 0; i < 66_000; i++) {
            ann.send("35=1|112=" + padding);
        }
        assertThat(last.get().get(58)).startsWith("too_slow");
        bob.send(sell("1", "1", "10")).expect("150=0");
    }

    /** The client writes more than may be unconfirmed before its first confirmation, and a fill comes meanwhile. */
    @Test
    void confirmationsThatFollowAFloodAreFoundAndTheSessionGoesOn() throws Exception {
        ann.send(buy("a", "1", "10")).expect("150=0");
        String padding = "x".repeat(500);
        int flood = 80_000;
        for (int i = 0; i < flood; i++) {
            ann.send("35=1|112=" + padding);
        }
        bob.send(sell("1", "1", "10")).expect("150=0");
        int fills = 0;
        for (int answers = 0; answers < flood || fills == 0; ) {
            Map<Integer, String> message = ann.next();
            switch (message.getOrDefault(35, "")) {
                case "0" -> answers++;
                case "1" -> ann.send("35=0|112=" + message.get(112));
                case "8" -> fills++;
                default -> fail("after %d answers came %s", answers, message);
            }
        }
        assertThat(fills).isOne();
    }

    @Test
    void badFramingEndsOnlyItsOwnConnection() throws IOException {
        FixPeer stranger = peer(annKey, "X", "KESTREL");
        for (String first : List.of(
                "GET / HTTP/1.1\r\n",
                "8=FIX.4.2|9=5|",
                "8=FIX.4.4|9=-20|",
                "8=FIX.4.4|9=4097|35=A|10=000|",
                "8=FIX.4.4|9=0000000000",
                "8=FIX.4.4|9=0|10=000|",
                stranger.message(1, buy("a", "1", "10")))) {
            assertThat(stranger.connect(0).write(first).next()).as(first).isEmpty();
        }
        List<String> later = List.of(
                "8=FIX.4.4|9=99999|" + "x".repeat(4200),
                stranger.message(2, "35=0" + ("|58=" + "x".repeat(500)).repeat(9)),
                stranger.message(2, "35=0|58=" + "x".repeat(512)),
                stranger.message(2, "35=0" + "|58=x".repeat(100)),
                FixPeer.frame("35=0|34=99999999999999999999|"));
        for (String bad : later) {
            stranger.nextOut = 1;
            stranger.logOn(0, "|141=Y").write(bad).expectLogout("malformed*");
        }
        ann.write(ann.message(2, buy("garbled", "1", "10")).replace("garbled", "Garbled"));
        ann.send(buy("a", "1", "10")).expect("150=0|11=a");
        ann.write(ann.message(3, "35=0").replace("49=ANN", "49=NNA")).expect("35=3|373=9");
        ann.expectLogout("tag 49*");
    }

    @Test
    void aLogonOrAMessageThatNeverArrivesWholeIsGivenUpOnAndAGapIsAskedForAgain() throws IOException {
        FixPeer mute = peer(annKey, "X", "KESTREL").connect(0);
        bob.sendAs(3, "35=0").expect("35=2|7=2");
        ann.write("8=FIX.4.4|9=100|35=D|").expectLogout("malformed: a message took too long*");
        bob.expect("35=2|7=2");
        assertThat(mute.next()).isEmpty();
    }

    @Test
    void revokingAKeyLogsItsSessionsOut() throws Exception {
        venue.revoke(annKey);
        ann.expectLogout("bad_key*");
        bob.expectNothing();
    }
}
