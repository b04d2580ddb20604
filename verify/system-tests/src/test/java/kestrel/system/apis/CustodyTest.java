package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.audit.Audit;
import kestrel.cli.Invocation;
import kestrel.cluster.Credential;
import kestrel.cluster.ProcessState;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Key;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Deposits and withdrawals over HTTP, on a venue that holds few batches in memory. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(300)
class CustodyTest {
    private static final int HELD = 8;

    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT.with(Setting.HELD_BATCHES, HELD));

    @AfterAll
    void stop() {
        venue.close();
    }

    @Test
    void aReferenceAppliesOnceForGoodAndIsInTheStatement() throws InterruptedException {
        long account = 900;
        Credential key = venue.issue(Key.Access.TRANSFER, account);
        try (WebClient web = venue.web(0, key);
                WebClient other = venue.web(1, key)) {
            web.post("/v1/deposits", body("wire 1, part A", account, "100.5"))
                    .is(200, "{'kind':'deposit','amount':'100.5','repeated':false}");
            web.post("/v1/withdrawals", body("out-1", account, "101")).is(422, "{'error':'insufficient_funds'}");
            for (int i = 0; i < 3 * HELD; i++) {
                web.post("/v1/deposits", body("in-" + i, account, "1")).is(200, "{}");
            }
            web.post("/v1/withdrawals", body("out-2", account, "0.5")).is(200, "{'kind':'withdrawal'}");
            String leader = venue.cluster().status().stream()
                    .filter(ProcessState::isLeader)
                    .findFirst()
                    .orElseThrow()
                    .name();
            venue.cluster().processes().kill(List.of(leader));

            other.post("/v1/deposits", body("wire 1, part A", account, "100.50"))
                    .is(200, "{'repeated':true}");
            other.post("/v1/withdrawals", body("out-1", account, "101")).is(422, "{'error':'insufficient_funds'}");
            other.post("/v1/deposits", body("in-0", account, "2")).is(409, "{'error':'duplicate_reference'}");
            other.post("/v1/withdrawals", body("in-1", account, "1")).is(409, "{'error':'duplicate_reference'}");
            other.get("/v1/balances?account=" + account).is(200, "{'balances':[{'asset':'USD','total':'124'}]}");
        }
        venue.cluster().up(TestVenue.PATIENCE);
        assertThat(run("statement --account=" + account))
                .containsPattern(",deposit,USD,100.5,100.5,+\"wire 1, part A\"," + key.id() + ",\n")
                .containsPattern(",withdrawal,USD,-0.5,124,+out-2," + key.id() + ",\n");
        assertThat(run("ledger"))
                .containsPattern(",deposit,900,USD,1,+in-23," + key.id() + ",,transfer-0-\\d+-\\d+,false\n");
        assertThat(run("operations")).doesNotContain("batch");
        assertThat(Audit.run(venue.folder().spec()).passed()).isTrue();
    }

    @Test
    void aMistakeMovesNothingAndLeavesTheReferenceUnused() throws InterruptedException {
        long account = venue.newAccount();
        try (WebClient web = venue.web(0, venue.issue(Key.Access.TRANSFER, account));
                WebClient trader = venue.web(0, venue.issue(Key.Access.TRADE, account))) {
            for (String amount : List.of("0", "-5", "0.000000001", "99999999999999")) {
                web.post("/v1/deposits", body("r", account, amount)).is(400, "{'error':'bad_amount'}");
            }
            for (String reference : List.of("", "=cmd()", "r ", "é", "r".repeat(201))) {
                web.post("/v1/deposits", body(reference, account, "1")).is(400, "{'error':'malformed'}");
            }
            web.post("/v1/deposits", body("r", account, "1e3")).is(400, "{'error':'malformed'}");
            web.post("/v1/deposits", body("r", account, "1").replace("USD", "EUR"))
                    .is(400, "{'error':'unknown_asset'}");
            web.post("/v1/deposits", body("r", account + 1, "1")).is(403, "{'error':'forbidden'}");
            trader.post("/v1/withdrawals", body("r", account, "1")).is(403, "{'error':'forbidden'}");
            web.post(
                            "/v1/orders",
                            "{'account':%s,'client_order_id':1,'pair':'P1','side':'buy','price':'1','quantity':'1'}"
                                    .formatted(account))
                    .is(403, "{'error':'forbidden'}");

            web.post("/v1/deposits", body("r", account, "1")).is(200, "{'repeated':false}");
        }
    }

    private String run(String command) {
        return Invocation.ofLine(command + " --dir=" + venue.folder().path()).output();
    }

    private static String body(String reference, long account, String amount) {
        return "{'reference':'%s','account':%s,'asset':'USD','amount':'%s'}".formatted(reference, account, amount);
    }
}
