package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** FIX 4.4's session-level test cases, by their numbers. {@link FixSessionTest} has those about gaps and resends. */
class FixStandardTest extends FixStory {
    @Test
    void aMessageThatBreaksARuleIsRejectedWithItsReasonAndUsesUpItsNumber() throws IOException {
        String now = FixPeer.time(Duration.ZERO);
        String order = buy("a", "1", "10") + "|60=" + now;
        List<Map.Entry<String, String>> cases = List.of(
                Map.entry("35=*", "373=11|372=*"), // 2q
                Map.entry("35=", "373=4|371=35|372="),
                Map.entry(order + "|999=x", "373=0|371=999"), // 14a
                Map.entry(order + "|1138=1", "373=0|371=1138"),
                Map.entry(order.replace("|44=10", "|3>=7"), "373=0|371="),
                Map.entry(order.replace("|44=", "|044="), "373=0"),
                Map.entry(order.replace("|44=", "|4294967340="), "373=0"),
                Map.entry(order + "|0=x", "373=0"),
                Map.entry(order + "|-1=x", "373=0"),
                Map.entry(buy("a", "1", "10"), "373=1|371=60|372=D"), // 14b
                Map.entry(cancel("c", "a"), "373=1|371=60"),
                Map.entry(replace("c", "a", "1", "10"), "373=1|371=60"),
                Map.entry("35=q|11=m|530=7", "373=1|371=60"),
                Map.entry("35=1", "373=1|371=112"),
                Map.entry("35=0|55=X", "373=2|371=55"), // 14c
                Map.entry(order + "|31=10", "373=2|371=31"),
                Map.entry(order + "|58=", "373=4|371=58"), // 14d
                Map.entry(order + "|7000=", "373=4|371=7000"),
                Map.entry(order + "|21=4", "373=5|371=21"), // 14e
                Map.entry(order + "|167=BOO", "373=5|371=167"),
                Map.entry(order + "|354=2|355=x|58=y", "373=5|371=354"),
                Map.entry(order.replace(now, "nonsense"), "373=6|371=60"), // 14f
                Map.entry(order.replace(now, "20270230-10:00:00"), "373=6|371=60"),
                Map.entry(order.replace("38=1", "38=+1"), "373=6|371=38"),
                Map.entry(order + "|64=tomorrow", "373=6|371=64"),
                Map.entry(order + "|50=CLIENT_TRAFFIC", "373=14|371=50"), // 14g
                Map.entry(order + "|93=1|89=x|58=late", "373=14|371=58"),
                Map.entry(order + "|58=a|58=b", "373=13|371=58"), // 14h
                Map.entry(order + "|10=000", "373=13|371=10"),
                Map.entry(order.replace("35=D", "35=D|34=77"), "373=13|371=34"),
                Map.entry(order + "|386=3|336=A|336=B", "373=16|371=386"), // 14i
                Map.entry(order + "|453=1|447=D|448=P", "373=15|371=447"), // 14j
                Map.entry(order + "|453=1|448=P|452=3|447=D", "373=15|371=447"),
                Map.entry(order + "|58=one|two", "373=17|371=58"), // 14k
                Map.entry(order.replace("35=D", "35=D|43=Y"), "373=1|371=122")); // 2g
        for (Map.Entry<String, String> each : cases) {
            long seq = ann.nextOut++;
            ann.write(FixPeer.frame(ann.withHeader(seq, each.getKey())));
            ann.expect("35=3|45=" + seq + "|" + each.getValue());
        }
        sendChanged(body -> body.replace("35=D|", "35=D|58=first|"), order).expect("35=3|373=14|371=49");
        sendChanged(body -> body.replace("56=KESTREL|", ""), order).expect("35=3|373=1|371=56");
        sendChanged(body -> body.replace("49=ANN", "49="), order).expect("35=3|373=4|371=49");
        sendChanged(body -> body.replaceFirst("52=[^|]*\\|", ""), order).expect("35=3|373=1|371=52");
        ann.expectNothing();
        assertThat(annsOrders()).isEmpty();
    }

    @Test
    void whatTheStandardAllowsIsTaken() throws IOException {
        // 15 and 21, then private tags, and types that are sound but not served (2r).
        ann.send(
                        "35=D|97=N|50=CLIENT_TRAFFIC|44=10|453=2|448=A|447=D|452=3|802=1|523=s|803=1|448=B|452=11|40=2|38=1.|386=0|54=1|55="
                                + pair.name() + "|21=1|11=a|7000=x|7000=y|20001=z")
                .expect("150=0|11=a");
        ann.send("35=8|37=x").expect("35=j|372=8|380=3");
        ann.send("35=U1|7000=x").expect("35=j|372=U1|380=3");
        ann.send("35=3|45=1").expectNothing(); // 7
    }

    /** 2d, 2m, 2t, 3b and 3e. */
    @Test
    void aGarbledMessageIsIgnoredAndComesAgainThroughTheGap() throws IOException {
        List<UnaryOperator<String>> garblers = List.of(
                text -> text.replaceFirst("\\|9=\\d+", "|9=30"),
                text -> text.replaceFirst("\\|9=\\d+", "|9=150"),
                text -> text.replaceFirst("\\|9=\\d+", "|9=3000"),
                text -> text.replaceFirst("\\|9=\\d+", "|9=99999"),
                text -> text.replaceFirst("\\|9=\\d+", "|9=-5"),
                text -> text.replaceFirst("(9=\\d+\\|)(35=D\\|)", "$2$1"),
                text -> text.replaceFirst("(35=D\\|)(49=ANN\\|)", "$2$1"),
                text -> text.replace("|54=1", "|54=2"),
                text -> text.replaceFirst("\\|10=\\d+\\|$", "|10=7|"),
                text -> text.substring(0, 40),
                text -> text.substring(5));
        for (UnaryOperator<String> garbler : garblers) {
            long seq = ann.nextOut++;
            String order = buy("o" + seq, "1", "10");
            ann.write(garbler.apply(ann.message(seq, order)));
            ann.send("35=1|112=next").expect("35=2|16=0|7=" + seq);
            ann.resend(seq, Duration.ZERO, order);
            assertThat(List.of(ann.next().get(35), ann.next().get(35))).containsExactlyInAnyOrder("0", "8");
        }
        assertThat(annsOrders()).hasSameSizeAs(garblers);
    }

    /** 2e, 2g and 2f. */
    @Test
    void aCopyOfAnOldMessageIsIgnoredUnlessItsFirstSendingTimeIsWrong() throws IOException {
        String order = buy("a", "1", "10");
        ann.send(order).expect("150=0");
        ann.resend(2, Duration.ofSeconds(1), order).expectNothing();
        ann.sendAs(2, order.replace("35=D", "35=D|43=Y")).expect("35=3|45=2|373=1|371=122");
        ann.expectNothing();
        ann.resend(2, Duration.ofSeconds(-10), order).expect("35=3|45=2|373=10");
        ann.expectLogout("tag 122*");
    }

    /** 2i, 2k, 2o, 18, and a missing MsgSeqNum. */
    @Test
    void aMessageThatMayNotBeThisSessionsEndsIt() throws IOException {
        String order = buy("a", "1", "10");
        ann.write(ann.message(2, order).replace("FIX.4.4", "FIX.4.2")).expectLogout("malformed: BeginString*");
        ann.logOn(0, "");
        sendChanged(body -> body.replaceFirst("34=\\d+\\|", ""), order).expectLogout("malformed: MsgSeqNum*");
        Map<String, String> rejected = Map.of(
                "49=ANN", "49=BOB",
                "56=KESTREL", "56=OTHER",
                "35=D", "35=D|128=OTHER",
                "52=\\d{4}", "52=2001");
        for (Map.Entry<String, String> each : rejected.entrySet()) {
            ann.nextOut = 1;
            ann.logOn(0, "|141=Y");
            sendChanged(body -> body.replaceFirst(each.getKey(), each.getValue()), order + "|60=20270101-00:00:00")
                    .expect("35=3|373=" + (each.getKey().startsWith("52") ? 10 : 9));
            ann.expectLogout("tag*");
        }
        assertThat(annsOrders()).isEmpty();
    }

    /** 10e and 11. */
    @Test
    void aSequenceResetNeverGoesBack() throws IOException {
        ann.send("35=4|123=Y|36=2").expect("35=3|45=2|373=5|371=36");
        ann.sendAs(0, "35=4|36=2").expect("35=3|45=0|373=5|371=36");
        ann.sendAs(0, "35=4|36=3").expectNothing();
    }

    private FixPeer sendChanged(UnaryOperator<String> change, String fields) throws IOException {
        return ann.write(FixPeer.frame(change.apply(ann.withHeader(ann.nextOut++, fields))));
    }
}
