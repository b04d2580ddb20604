package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Key;
import kestrel.protocol.Origin;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.state.Heaps;
import org.junit.jupiter.api.Test;

class StrayBalancesTest {
    /** Half of it holds 200 balances, of which a tenth is kept for those that open orders may bring. */
    private static final long SETTLEMENT_HEAP_BYTES = 2 * 56 * 200;

    private final FakeVenue venue =
            new FakeVenue(1, new Limits(100, 1000, 900, 4, 256, 1000, 100, 100, Limits.DEFAULT.waitNanos()));
    private final FakeGroup group = venue.groups.getFirst();

    @Test
    void aSplitLeavesEachHalfItsPartOfTheRoomThatSettlementHad() {
        group.heaps = new Heaps(Long.MAX_VALUE, Long.MAX_VALUE, SETTLEMENT_HEAP_BYTES, 1);
        venue.turn(0);
        assertThat(open(LongStream.rangeClosed(1, 120))).isEqualTo(120);

        Venue halved = FakeVenue.venue(5, venue.listing.withSplit(0));
        group.leadership.configure(
                halved.withPlacement(halved.placement().with(new Split(1, 0, List.of(), 2).done(new Origin(1, 1, 0)))));
        venue.seal(0);
        group.heaps = new Heaps(Long.MAX_VALUE, Long.MAX_VALUE, SETTLEMENT_HEAP_BYTES, 2);
        group.failOver();
        venue.run();

        int feeBalances = venue.listing.assets().size();
        assertThat(open(LongStream.rangeClosed(100, 200).map(half -> 2 * half))).isEqualTo(90 - 60 - feeBalances);
    }

    /** Returns how many of the accounts a deposit has opened. Each has a key of its own, so that no share ends first. */
    private long open(LongStream accounts) {
        long before = group.machine().state().balances.size();
        accounts.forEach(account -> new FakeClient(
                        venue, 0, new Key("k" + account, "", Key.Access.TRANSFER, account, account), 1)
                .ask(new Call.Transfers(1, "to " + account, "hash", 0, List.of(new Row(account, FakeVenue.USD, 1)))));
        return group.machine().state().balances.size() - before;
    }
}
