package kestrel.simulator;

import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** What a session and a drop copy are told of a buy by amount. */
class FixAmountsTest extends FixScene {
    private final ScriptedFirm copy = dropCopy().logOn(1, "");

    @Test
    void aBuyThatSpendsItsAmountIsRestatedAsFilled() {
        bobOffers(1, 2, 10);
        bobOffers(2, 5, 11);
        ann.send(buyFor("a", 35));

        String[] story = {
            "150=0|39=0|40=1|152=35|151=0",
            "150=F|39=1|14=2|151=0",
            "150=F|39=1|14=3",
            "150=D|39=2|38=3|14=3|151=0|58=filled"
        };
        ann.expectOnly(story);
        copy.expectOnly("150=0|54=2", "150=0|54=2", story[0], story[1], "54=2", story[2], "54=2", story[3]);
        ann.send("35=H|1=1|11=a").expectOnly("150=I|39=2|14=3|151=0");
    }

    @Test
    void oneThatTheBookStopsExpires() {
        bobOffers(1, 2, 10);

        ann.send(buyFor("a", 35)).expectOnly("150=0", "150=F|39=1", "150=C|39=C|14=2|151=0|355=detail=empty_book");
    }

    @Test
    void aSellOrAStopStillNeedsAQuantity() {
        ann.send(buyFor("a", 35).replace("54=1", "54=2")).expectOnly("35=3|371=38");
        ann.send(buyFor("b", 35).replace("40=1", "40=3|99=20")).expectOnly("35=3|371=38");
    }

    private void bobOffers(long id, long lots, long price) {
        fromDesk(new Request().limit(BOB, 1000 + id, 0, Side.SELL, TimeInForce.GTC, price, lots));
    }

    private static String buyFor(String id, long amount) {
        return buy(id, 1, 1, 5).replaceAll("\\|(38|44)=\\d+", "").replace("|40=2", "|40=1") + "|152=" + amount;
    }
}
