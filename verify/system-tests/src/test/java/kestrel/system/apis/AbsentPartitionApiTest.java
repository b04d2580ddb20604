package kestrel.system.apis;

import static java.util.stream.Collectors.joining;
import static kestrel.system.apis.Jsons.assertHas;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.apis.ApiServers;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Breaker;
import kestrel.protocol.Protection;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Even accounts are in partition 0, and odd ones in partition 1. */
@Timeout(300)
class AbsentPartitionApiTest {
    private static final int LISTS = 200;

    @Test
    void listsThatWaitForOnePartitionHoldUpNoneOfTheOthers() throws InterruptedException {
        try (TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);
                WebClient web = venue.web(0, venue.folder().trader())) {
            venue.fund(3);
            // Two of them share a thread, and there pass the key's bound together.
            List<WebClient.Socket> streams = new ArrayList<>();
            for (int i = 0; i <= ApiServers.THREADS; i++) {
                streams.add(web.stream("accounts=none"));
            }
            venue.cluster().processes().stop(List.of("funds-0", "funds-1", "funds-2"));

            for (int i = 0; i < streams.size(); i++) {
                String stuck = IntStream.rangeClosed(i * LISTS + 1, (i + 1) * LISTS)
                        .mapToObj(each -> "{'op':'orders','account':" + 2 * each + "},")
                        .collect(joining());
                streams.get(i).send("[" + stuck + "{'op':'orders','account':3,'id':77}]");
                // The others end only when their time has run out.
                assertHas(streams.get(i).next("reply"), "{'id':77}");
            }
        }
    }

    @Test
    void aStreamWithATimerIsStillReadHoweverManyOfItsTransfersWait() throws InterruptedException {
        try (TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);
                WebClient web = venue.web(0, venue.folder().operator())) {
            venue.fund(2);
            WebClient.Socket stream = web.stream("accounts=none");
            stream.send("{'op':'cancel_on_disconnect','account':2,'timeout_ms':60000}");
            stream.next("reply");
            venue.cluster().processes().stop(List.of("funds-3", "funds-4", "funds-5"));

            for (int i = 0; i < 4; i++) {
                stream.send(IntStream.range(400 * i, 400 * (i + 1))
                        .mapToObj(each ->
                                "{'op':'deposit','account':3,'asset':'USD','amount':'1','reference':'r" + each + "'}")
                        .collect(joining(",", "[", "]")));
            }

            // The first ones end only when their time has run out.
            assertHas(stream.next("error"), "{'status':503,'error':'overloaded'}");
            stream.abort();
        }
    }

    @Test
    void aKeyOfAllAccountsReadsBothFeedsWhileAPartitionIsAway() throws InterruptedException {
        try (TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);
                WebClient web = venue.web(0, venue.folder().trader())) {
            venue.fund(2);
            venue.cluster().processes().stop(List.of("funds-3", "funds-4", "funds-5"));

            // A busy host may leave the other without a leader for a moment.
            TestVenue.await(() -> web.get("/v1/orders/feed").status() == 200);
            TestVenue.await(() -> web.get("/v1/ledger").status() == 200);
        }
    }

    @Test
    void theListingIsGivenWithoutTheFirstPartition() throws InterruptedException {
        try (TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);
                WebClient web = venue.web(0, venue.folder().trader())) {
            // The listing then needs the pauses too.
            venue.operator().operate(new SetProtection(0, Protection.NONE.with(new Breaker(1000, 1000, 1000))));
            venue.cluster().processes().stop(List.of("funds-0", "funds-1", "funds-2"));

            // A busy host may leave the other without a leader for a moment.
            TestVenue.await(() -> web.get("/v1/listing").status() == 200);
        }
    }
}
