package kestrel.system.apis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import kestrel.cluster.Credential;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.funds.OpenOrder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Each test has a pair of its own, on which Ann and Bob have a session each, through different gateways. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
abstract class FixStory {
    final TestVenue venue;
    private final List<FixPeer> peers = new ArrayList<>();
    Pair pair;
    long annAccount;
    Credential annKey;
    FixPeer ann;
    FixPeer bob;

    FixStory() {
        this(Tuning.DEFAULT);
    }

    FixStory(Tuning tuning) {
        venue = new TestVenue(false, tuning);
    }

    @BeforeEach
    void logOn() throws Exception {
        pair = venue.newPair();
        annAccount = venue.newAccount();
        annKey = venue.issue(Key.Access.TRADE, annAccount);
        ann = peer(annKey, "ANN", "KESTREL").logOn(0, "");
        bob = peer(venue.issue(Key.Access.TRADE, venue.newAccount()), "BOB", "KESTREL")
                .logOn(1, "");
    }

    @AfterEach
    void hangUp() throws IOException {
        while (!peers.isEmpty()) {
            peers.removeLast().close();
        }
    }

    @AfterAll
    void stop() {
        venue.close();
    }

    FixPeer peer(Credential key, String firm, String target) {
        peers.add(new FixPeer(venue.folder(), key, firm, target));
        return peers.getLast();
    }

    String buy(String id, String quantity, String price) {
        return "35=D|11=" + id + "|55=" + pair.name() + "|54=1|40=2|38=" + quantity + "|44=" + price;
    }

    String sell(String id, String quantity, String price) {
        return buy(id, quantity, price).replace("|54=1", "|54=2");
    }

    String cancel(String id, String target) {
        return "35=F|11=" + id + "|41=" + target + "|55=" + pair.name();
    }

    String replace(String id, String target, String quantity, String price) {
        return "35=G|11=" + id + "|41=" + target + "|55=" + pair.name() + "|40=2|38=" + quantity + "|44=" + price;
    }

    /** Bob trades with whatever is there. */
    void bobSells(String id, String quantity, String price) throws IOException {
        bob.send(sell(id, quantity, price)).expect("150=0");
        bob.expect("150=F|39=2");
    }

    List<OpenOrder> annsOrders() {
        return venue.operator().openOrders(annAccount, Request.ALL_PAIRS).rows();
    }
}
