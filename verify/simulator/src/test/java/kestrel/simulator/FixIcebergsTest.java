package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FixIcebergsTest extends FixScene {
    private final ScriptedFirm firm = firm("ICEBERGS").logOn(0, "");

    @Test
    void theFillThatUsesUpAPartNamesTheNext() {
        firm.send(buy("a", 1, 5, 10) + "|111=2").expectOnly("150=0|111=2|636=Y|198=100");

        bobSells(1, 10);
        assertThat(firm.expect("150=F|14=1|111=2")).doesNotContainKey(198);
        bobSells(1, 10);
        firm.expectOnly("150=F|14=2|151=3|111=2|636=Y|198=301");

        firm.send(replace("b", "a", 1, "11") + "|111=2").expectOnly("150=5|111=2|198=400");
        firm.send("35=H|1=1|11=b").expectOnly("150=I|111=2|151=8");
    }

    @Test
    void anOrderWhoseUsualIdAnIcebergHasTakenIsToldItsOwn() {
        firm.send(buy("a", 1, 200, 10) + "|111=1").expectOnly("150=0");
        bob.send(buy("sweep", BOB, 150, 10).replace("|54=1", "|54=2")).settle();
        for (int part = 1; part <= 150; part++) {
            firm.expect("150=F|198=" + (200 + part));
        }

        firm.send(buy("b", 1, 1, 10));

        assertThat(firm.expect("150=0|11=b")).doesNotContainKey(198);
        firm.expectOnly("150=D|11=b|39=0|636=Y|198=351");
    }
}
