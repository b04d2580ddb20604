package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.protocol.Request;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** A field that would change a request's meaning is honoured or rejected. Pair A trades X for Y. */
class FixTermsTest extends FixScene {
    /** The first tag of each is the one that is rejected. */
    private static final List<String> NOT_HONOURED = List.of(
            "15=Y",
            "15=JPY",
            "423=1",
            "854=1",
            "63=6|64=20270301",
            "64=20270301",
            "120=JPY",
            "121=Y",
            "59=0",
            "59=2",
            "544=2",
            "77=C",
            "114=Y",
            "81=1",
            "775=1",
            "590=1",
            "75=20270101",
            "100=XNYS",
            "660=1",
            "78=1|79=5|80=1",
            "386=1|336=AM",
            "65=WI",
            "48=OTHER|22=8",
            "167=FUT",
            "200=202703",
            "202=10",
            "231=100",
            "711=1|311=B",
            "232=1|233=MINQTY",
            "516=50",
            "469=10",
            "12=0|13=3",
            "218=5",
            "236=5",
            "192=1",
            "211=1",
            "835=1",
            "389=1",
            "847=1",
            "849=10",
            "99=9",
            "110=1",
            "210=1",
            "168=20270101-00:00:00",
            "432=20270301",
            "9001=500");

    @Test
    void anOrderOrAReplaceThatAsksForWhatTheVenueDoesNotDoIsRejected() {
        ann.send(buy("a", 1, 10, 10)).expectOnly("150=0");
        for (String fields : NOT_HONOURED) {
            String reject = "35=3|373=5|371=" + fields.substring(0, fields.indexOf('='));
            ann.send(buy("b", 1, 10, 10) + "|" + fields).expect(reject);
            // The dictionary does not give a replace all of an order's fields.
            ann.send(replace("c", "a", 1, "11") + "|" + fields).expect(reject.replace("|373=5", ""));
        }
        ann.send(replace("e", "a", 1, "11") + "|9003=2").expect("35=9|58=wrong_type*");
        ann.send(replace("c", "a", 1, "11") + "|586=20270101-00:00:00").expect("35=3|371=586");

        assertThat(labelsOf(1)).containsExactly("a");
        ann.send(cancel("d", "c", 1)).expectOnly("150=4|44=10");
    }

    @Test
    void whatOnlyDescribesAnOrderOrAsksForTheUsualIsTaken() {
        String fields =
                "|15=X|423=2|854=0|63=0|544=1|21=1|48=A|22=8|167=FOR|207=XKES|100=KESTREL|528=A|376=x|58=note|78=0"
                        + "|453=1|448=desk|447=D|452=3|7000=private";
        ann.send(buy("a", 1, 10, 10) + fields).expectOnly("150=0");
        ann.send(replace("b", "a", 1, "11") + fields + "|59=1").expectOnly("150=5");
        ann.send(cancel("c", "b", 1) + "|38=10|167=FUT").expectOnly("150=4");
        ann.send("35=D|11=m|1=1|55=A|60=20270101-00:00:00|54=1|40=1|38=1|59=0").expectOnly("150=0", "150=C");
    }

    @Test
    void aReplaceCannotSeemToChangeWhetherItsOrderExpires() {
        String expiry = "|126=" + ann.time(Duration.ofHours(1));
        ann.send(buy("dated", 1, 10, 10) + "|59=6" + expiry).expectOnly("150=0");
        ann.send(buy("lasting", 1, 10, 10)).expectOnly("150=0");

        ann.send(replace("a", "dated", 1, "11") + "|59=1").expectOnly("35=9|58=bad_time*");
        firm("BACKUP")
                .logOn(1, "")
                .send(replace("b", "dated", 1, "11") + "|59=1")
                .expectOnly("35=9|58=bad_time*");
        ann.send(replace("c", "dated", 1, "11") + "|59=1" + expiry).expectOnly("35=3|371=59");
        ann.send(replace("d", "lasting", 1, "11") + "|59=6").expectOnly("35=3|373=1|371=126");
        ann.send(replace("e", "lasting", 1, "11") + "|59=6" + expiry).expectOnly("35=9|58=bad_time*");
        assertThat(labelsOf(1)).containsExactlyInAnyOrder("dated", "lasting");
    }

    @Test
    void aCancelThatNamesTwoOrdersIsRejected() {
        ann.send(buy("1", 1, 10, 10)).send(buy("2", 1, 10, 10)).expectOnly("150=0", "150=0");

        ann.send(cancel("c", "1", 1) + "|37=2").expectOnly("35=3|371=37");
        ann.send(cancel("d", "1", 1) + "|37=NONE").expectOnly("150=4|37=1");
    }

    @Test
    void aMassStatusListsOnlyItsSideAndSymbol() {
        ann.send(buy("bid", 1, 1, 10)).send(buy("ask", 1, 1, 20).replace("54=1", "54=2"));
        ann.send(onB(buy("other", 1, 1, 10))).sync();
        String all = "35=AF|584=q|585=7|1=1";

        ann.send(all + "|54=2").expectOnly("11=ask|911=1|912=Y");
        ann.send(all + "|55=B").expectOnly("11=other|911=1");
        ann.send(all + "|55=B|54=2").expectOnly("39=8|911=0");
        ann.send(all + "|55=[N/A]").expectOnly("911=3", "911=3", "911=3");
        ann.send(all + "|453=1|448=desk|447=D|452=3").expectOnly("35=3|371=453");
    }

    @Test
    void aMassCancelNeverTakesMoreThanItsFieldsAllow() {
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
        for (String field : List.of("55=B", "54=2", "336=AM", "311=B", "200=202703")) {
            ann.send(massCancel("m") + "|" + field).expectOnly("35=3|371=" + field.substring(0, field.indexOf('=')));
        }
        assertThat(labelsOf(1)).containsExactly("a");
        ann.send(massCancel("m") + "|55=[N/A]").sync();
        assertThat(labelsOf(1)).isEmpty();
    }

    @Test
    void aReplaceFromTheJavaClientIsNotTakenWithATimeInForceThatItIgnores() {
        ann.send(buy("7", 1, 10, 10)).expectOnly("150=0");
        bob.send(buy("ask", BOB, 1, 12).replace("54=1", "54=2")).expectOnly("150=0");
        long id = 8;
        for (TimeInForce tif : List.of(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.POST_ONLY)) {
            Request replace = new Request().replace(1, id++, 0, 7, 12, 10);
            replace.tif = tif;
            fromDesk(replace);
        }
        ann.expectOnly();
    }

    @Test
    void aLogonForATestOrForSmallerMessagesIsRefused() {
        firm("TEST").dial(0, "|464=Y").expect("35=5|58=TestMessageIndicator*");
        firm("SMALL").dial(0, "|383=100").expect("35=5|58=tag 383*");
        firm("USUAL").logOn(0, "|464=N|383=8192");
    }

    @Test
    void aLimitByValueHoldsAlthoughTheQuotesFirstSymbolIsRefused() {
        cluster.holders("shard-0").forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        bob.send(cancel("waits", "nothing", BOB));
        run(3000);
        ann.send(
                "35=i|117=1|1=1|9006=10|9005=60000|296=1|302=1|304=2|295=2|299=A|55=A|132=10|134=9|299=B|55=B|132=10|134=9");
        run(100);

        for (long id = 1; id <= 3; id++) {
            bob.send(onB(buy("hit" + id, BOB, 1, 10)).replace("|54=1", "|54=2") + "|59=3")
                    .expect("150=0");
            bob.expect(id == 1 ? "150=F" : "150=C");
        }
    }

    @Test
    void aReplaceIsReportedWithThePublicIdOfThePlaceThatItKeepsOrTakes() {
        ann.send(buy("a", 1, 20, 10)).expectOnly("150=0|198=100");

        ann.send(replace("smaller", "a", 1, "10")).expectOnly("150=5|11=smaller|38=10|198=100");
        ann.send(replace("dearer", "smaller", 1, "11")).expectOnly("150=5|11=dearer|198=300");
    }
}
