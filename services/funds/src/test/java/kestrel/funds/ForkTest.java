package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann moves to a new partition, which alone may now take her orders off the book. Bob stays. */
class ForkTest {
    private final FakeVenue venue = new FakeVenue(1, Limits.DEFAULT);
    private final FakeGroup group = venue.groups.getFirst();

    @BeforeEach
    void fork() {
        FakeClient client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        List<Row> rows = List.of(new Row(Story.ANN, FakeVenue.USD, 1000), new Row(Story.BOB, FakeVenue.BTC, 1000));
        client.ask(new Call.Transfers(1, "opening", "hash", 0, rows));
        client.send(Story.buy(1, BTC_USD, 1, 1).with(RequestOptions.NONE.withExpiry(500_000)));
        client.send(Story.sell(1, BTC_USD, 9, 1));
        venue.run();

        Venue whole = FakeVenue.venue(2, venue.listing);
        group.leadership.configure(
                whole.withPlacement(whole.placement().with(new Split(1, 0, List.of(), 2).forking(List.of()))));
    }

    @Test
    void oneThatExpiresBeforeTheSweepHasComeIsForgottenWithoutAWordToItsShard() {
        venue.advanceMillis(600);
        group.leadership.work(0);

        assertThat(group.machine()
                        .requestsInFlight(venue.listing.pairs().get(BTC_USD).shard()))
                .isZero();
    }

    @Test
    void aSecondSplitIsMarkedForTheLanesAlthoughTheEndOfTheFirstWasNeverSeen() {
        assertThat(sealedFork(1)).isEqualTo(1);
        Venue halved = FakeVenue.venue(5, venue.listing.withSplit(0));
        Placement twice = halved.placement()
                .with(new Split(1, 0, List.of(), 2).done(new Origin(1, 1, 0)))
                .with(new Split(2, 0, List.of(), 4).forking(List.of()));
        group.leadership.configure(halved.withPlacement(twice));

        assertThat(sealedFork(2)).isEqualTo(2);
    }

    private int sealedFork(long seconds) {
        return SliceReader.forkedPartition(
                Decoder.of(group.seal(Stamp.at(seconds * 1_000_000), _ -> {}).getFirst()));
    }

    @Test
    void noneIsListed() {
        List<Long> accounts = new ArrayList<>();
        group.machine().forEachOpenOrder(order -> accounts.add(order.account()));

        assertThat(accounts).containsExactly(Story.BOB);
    }
}
