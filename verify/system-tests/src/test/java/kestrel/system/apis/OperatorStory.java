package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.cli.Invocation;
import kestrel.pipeline.spec.Tuning;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Each test has a pair of its own, and Ann and Bob, who are in different funds partitions. The venue must then pass its audit. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class OperatorStory {
    @AutoClose
    final TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);

    @AutoClose
    final WebClient web = venue.web(0, venue.folder().operator());

    final Schemas schemas = new Schemas(web.get("/openapi.json").body());

    String pair = "";
    long ann;
    long bob;
    long lastId;

    @BeforeEach
    void open() {
        pair = venue.newPair().name();
        ann = venue.newAccount();
        bob = venue.newAccount();
    }

    @AfterAll
    void audit() {
        succeed("audit");
    }

    WebClient.Answer order(long account, String side, String quantity, String price) {
        return post("orders", account, "'side':'%s','quantity':'%s','price':'%s'".formatted(side, quantity, price));
    }

    WebClient.Answer post(String kind, long account, String terms) {
        return web.post(
                "/v1/" + kind,
                "{'account':%s,'client_order_id':%s,'pair':'%s',%s}".formatted(account, ++lastId, pair, terms));
    }

    String succeed(String command) {
        return run(command).output();
    }

    String fail(String command) {
        Invocation done = run(command);
        assertThat(done.code()).as(done.out()).isNotZero();
        return done.err();
    }

    private Invocation run(String command) {
        return Invocation.ofLine(command + " --dir=" + venue.folder().path());
    }
}
