package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A stop is called one in every report, until it enters its book. */
class FixStopsTest extends FixScene {
    private final ScriptedFirm firm = firm("STOPS").logOn(0, "");

    @Test
    void theStatusOfACancelledStopHasItsStopPrice() {
        firm.send(buyStop("a", 12)).expectOnly("150=0|40=4|99=12");
        firm.send(cancel("c", "a", 1)).expectOnly("150=4|40=4|99=12");

        firm.send(status("a")).expectOnly("150=I|39=4|40=4|99=12");
    }

    @Test
    void soHasThatOfAStopThatNeverWaited() {
        firm.send(buy("first", 1, 1, 10)).expectOnly("150=0");
        bobSells(1, 10);
        firm.expectOnly("150=F");
        firm.send(buyStop("a", 9)).expectOnly("150=0|40=4", "40=4|99=9|58=would_trigger");

        firm.send(status("a")).expectOnly("150=I|40=4|99=9|58=would_trigger");
    }

    @Test
    void soHasTheRejectionOfAnOrderThatUsesItsName() {
        firm.send(buyStop("a", 12)).expectOnly("150=0");
        firm.logOut();

        firm.logOn(1, "").send(buy("a", 1, 2, 9)).expectOnly("150=8|103=6|40=4|99=12");
    }

    @Test
    void aStopThatHasEnteredIsAPlainOrderInItsStatus() {
        firm.send(buyStop("a", 10)).send(buy("first", 1, 1, 10)).expectOnly("150=0", "150=0");
        bobSells(1, 10);
        firm.expectOnly("150=F|11=first", "150=D|11=a|40=2");
        firm.send(cancel("c", "a", 1)).expectOnly("150=4|40=2");

        assertThat(firm.send(status("a")).expect("150=I|39=4|40=2")).doesNotContainKey(99);
    }

    @Test
    void anOcoHasBothWaysInItsReportsUntilItEntersAgain() {
        String bothWays = "|40=2|44=5|99=12|355=stop_limit_price=13";
        firm.send(buy("a", 1, 3, 5) + "|9007=Y|99=12|9008=13").expectOnly("150=0|636=Y" + bothWays);
        bobSells(1, 5);
        firm.expectOnly("150=F|14=1" + bothWays);
        firm.logOut();
        firm.logOn(1, "").send(status("a")).expectOnly("150=I|39=1" + bothWays);

        firm.send(buy("first", 1, 1, 12)).expectOnly("150=0");
        bobSells(1, 12);

        firm.expect("150=F|11=first");
        assertThat(firm.expect("150=D|11=a|39=1|40=2|44=13|38=3|14=1|6=5|636=Y"))
                .doesNotContainKeys(99, 355);
        firm.send(status("a")).expectOnly("150=I|39=1|44=13|14=1");
    }

    @Test
    void aReplaceMovesAnOcosPrices() {
        firm.send(buy("a", 1, 3, 5) + "|9007=Y|99=12|9008=13").expectOnly("150=0");

        firm.send(replace("b", "a", 1, "6") + "|9007=Y|99=14").expectOnly("150=5|44=6|99=14|355=stop_limit_price=13");
        firm.send(replace("c", "b", 1, "14")).expectOnly("35=9|58=bad_price pair_seq=3 locked=10 asset=Y symbol=A");
    }

    @Test
    void aReplaceMayRepeatItsStopsTermsButNotChangeThem() {
        firm.send(buyStop("a", 12) + "|59=4").expectOnly("150=0");
        String moved = "|99=13|59=";
        firm.send(replace("b", "a", 1, "6").replace("|40=2", "|40=4") + moved + 4)
                .expectOnly("150=5|99=13");
        assertThat(firm.send(replace("c", "b", 1, "6").replace("|40=2", "|40=4") + moved + 3)
                        .expect("35=9")
                        .get(58))
                .startsWith("wrong_type");

        String trailing = "|40=3|18=a|59=3|152=";
        firm.send(buy("d", 1, 1, 5).replace("|40=2", "").replace("|44=5", "") + trailing + "50|211=2")
                .expectOnly("150=0");
        firm.send(replace("e", "d", 1, "5").replace("|40=2", "").replace("|44=5", "") + trailing + "50|211=3")
                .expectOnly("150=5|211=3");
        assertThat(firm.send(replace("f", "e", 1, "5").replace("|40=2", "").replace("|44=5", "") + trailing
                                + "51|211=3")
                        .expect("35=9")
                        .get(58))
                .startsWith("wrong_type");
    }

    @Test
    void aLimitOrderIsNoOcoUnlessItSaysSo() {
        firm.send(buy("a", 1, 3, 5) + "|99=12").expectOnly("35=3|371=99");
        firm.send(buy("b", 1, 3, 5) + "|9008=13").expectOnly("35=3|371=9008");
        firm.send(buy("c", 1, 3, 5) + "|9007=Y|99=12").expectOnly("150=8|58=bad_amount");
    }

    @Test
    void aTrailingStopHasItsOffsetInItsReportsAndItsStatus() {
        String stop = buy("a", 1, 1, 5).replace("|40=2", "|40=3").replace("|44=5", "") + "|152=50";
        firm.send(stop + "|18=a|211=2").expectOnly("150=0|40=3|211=2|836=0|636=N");
        String moved = replace("b", "a", 1, "5").replace("|40=2", "|40=3").replace("|44=5", "");
        firm.send(moved + "|211=150|836=1").expectOnly("150=5|40=3|211=150|836=1");
        firm.send(cancel("c", "b", 1)).expectOnly("150=4|40=3|211=150|836=1");

        firm.send(status("a")).expectOnly("150=I|39=4|40=3|211=150|836=1");
        firm.send(buy("d", 1, 1, 5) + "|211=2").expectOnly("35=3|371=211");
    }

    private static String buyStop(String id, long stopPrice) {
        return buy(id, 1, 1, 5).replace("|40=2", "|40=4") + "|99=" + stopPrice;
    }

    private static String status(String id) {
        return "35=H|1=1|11=" + id;
    }
}
