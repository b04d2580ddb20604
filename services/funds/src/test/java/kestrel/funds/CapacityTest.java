package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import kestrel.funds.retries.Receipts;
import kestrel.funds.sessions.Sessions;
import kestrel.funds.shares.BookRoom;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Attached.Status;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How four sessions and four blocks of answers are shared between keys, and how the tables fit the heap. */
class CapacityTest extends Story {
    private static final Key FLOODER = new Key("flooder", "", Key.Access.TRADE, ANN, ANN);
    private static final long GIB = 1L << 30;

    CapacityTest() {
        super(new Limits(100, 3, 100, 4, 256, 100, 100, 100, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void aKeyThatOpensManySessionsEvictsOnlyItsOwn() {
        FakeClient first = FakeClient.attached(venue, 0, FLOODER, 1);
        for (int session = 2; session <= 20; session++) {
            FakeClient.attached(venue, 0, FLOODER, session);
        }
        assertThat(resume(first)).isEqualTo(Status.UNKNOWN_SESSION);
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void aKeyThatHasFilledTheTableMakesRoomForOthers() {
        FakeClient first = FakeClient.attached(venue, 0, FLOODER, 1);
        FakeClient second = FakeClient.attached(venue, 0, FLOODER, 2);
        FakeClient.attached(venue, 0, FLOODER, 3);
        group.failOver();

        FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);

        assertThat(resume(first)).isEqualTo(Status.UNKNOWN_SESSION);
        assertThat(resume(second)).isEqualTo(Status.ATTACHED);
        assertThat(resume(client)).isEqualTo(Status.ATTACHED);
    }

    @Test
    void aClosedSessionGoesBeforeAnyOpenOne() {
        FakeClient first = FakeClient.attached(venue, 0, FLOODER, 1);
        FakeClient.attached(venue, 0, FLOODER, 2);
        FakeClient closed = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        assertThat(SessionTest.status(closed.ask(new Call.Close(1, 1)))).isEqualTo(Status.CLOSED);

        FakeClient.attached(venue, 0, FLOODER, 3);

        assertThat(resume(closed)).isEqualTo(Status.UNKNOWN_SESSION);
        assertThat(resume(first)).isEqualTo(Status.ATTACHED);
    }

    @Test
    void theKeyThatHoardsAnswersPaysEvenWhenAnotherPassesTheLimit() {
        FakeClient hoarder = FakeClient.attached(venue, 0, FLOODER, 1);
        for (int id = 1; id <= 6; id++) {
            hoarder.nextNumber = id * 100L;
            hoarder.reattach();
            hoarder.send(cancel(id, BTC_USD, 9));
            venue.run();
        }
        Sessions sessions = group.machine().state().sessions;
        assertThat(sessions.isForgotten(Sessions.slotOf(hoarder.shortSession), 100))
                .isFalse();

        assertThat(answers(buy(7, BTC_USD, 1, 1))).containsExactly("locked 1");

        assertThat(sessions.isForgotten(Sessions.slotOf(hoarder.shortSession), 100))
                .isTrue();
        assertThat(sessions.isForgotten(Sessions.slotOf(client.shortSession), 1))
                .isFalse();
        assertThat(resume(hoarder)).isEqualTo(Status.ATTACHED);
        assertThat(resume(client)).isEqualTo(Status.ATTACHED);
    }

    @Test
    void aDepositCannotOpenAnAccountBeyondTheLimit() {
        assertThat(transfer("known", new Row(BOB, USD, 1))).isInstanceOf(Reply.Transferred.class);
        assertThat(transfer("new", new Row(3, USD, 1))).isEqualTo(new Reply.Failed(1, Reason.AT_CAPACITY));
    }

    @Test
    void theDefaultLimitsFitTheDefaultHeapAndShrinkToFitASmallerOne() {
        assertThat(Limits.DEFAULT.fitting(25 * GIB - (4 << 20))).isEqualTo(Limits.DEFAULT);
        Limits small = Limits.DEFAULT.fitting(3 * GIB);
        assertThat(small.tableBytes()).isLessThan(3 * GIB * 9 / 10);
        assertThat(small.accounts()).isGreaterThan(2_000_000);
        assertThat(small.balances()).isGreaterThan(10_000_000);
    }

    /** One key's share, with the backlog of a 10-second outage on top. The smaller heap is a 16 GiB machine's. */
    @ParameterizedTest
    @CsvSource({"25, 600000", "11, 300000"})
    void theApisRatesFitTheShortestWindowOfRequestsMarkedOnce(long heapGib, long perSecond) {
        assertThat(Limits.DEFAULT.fitting(heapGib * GIB).receiptBytes() * 8 / 9 / Receipts.USUAL_BYTES)
                .isGreaterThan(perSecond * (Fate.MIN_WINDOW_SECONDS + 2 + 10));
    }

    @Test
    void theDefaultLimitsFitTheDefaultHeapsOfEveryRole() {
        long large = 25 * GIB - (4 << 20);
        assertThat(Limits.DEFAULT.fitting(new Heaps(large, 15 * GIB - (4 << 20), large, 1)))
                .isEqualTo(Limits.DEFAULT);
    }

    /** With room for six resting orders, or 17 settled balances, of which half are for orders to open. One key gets seven of those eight. */
    @ParameterizedTest
    @CsvSource({"1000000, 5650, 1000000, 1, 6", "1000000, 5650, 1000000, 2, 3", "1000000, 1000000, 2000, 1, 7"})
    void aLeaderAdmitsOnlyWhatTheSmallestHeapsHoldAndMoreOnceTheyGrow(
            long funds, long matching, long settlement, int partitions, int admitted) {
        group.heaps = new Heaps(funds, matching, settlement, partitions);
        venue.run();
        int open = 0;
        while (open < 20 && answers(buy(open + 1, BTC_USD, 1, 1)).contains("locked 1")) {
            open++;
        }
        assertThat(open).isEqualTo(admitted);

        group.heaps = Heaps.UNKNOWN;
        venue.run();
        assertThat(answers(buy(50, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    /** With room for six resting orders, of which shard 1 has once had four. */
    @Test
    void aShardUsesItsPlacesAgainButMakesNoMoreThanItsProcessHolds() {
        group.heaps =
                new Heaps(GIB, 5650, GIB, 1, List.of(new BookHolder(5650, Map.of(0, BookUse.NONE, 1, emptied(4, 0)))));
        venue.run();
        assertThat(answers(buy(1, BTC_USD, 1, 1), buy(2, BTC_USD, 1, 1))).containsOnly("locked 1");
        failOver();

        Request passing = buy(4, BTC_USD, 1, 1);
        passing.tif = TimeInForce.IOC;
        assertThat(answers(buy(3, BTC_USD, 1, 1), passing)).containsExactly("at_capacity", "locked 1");
        assertThat(answers(buy(5, ETH_USD, 1, 1), buy(6, ETH_USD, 1, 1))).containsOnly("locked 1");
        answers(cancel(7, BTC_USD, 1));
        assertThat(answers(buy(8, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    /** With room for 1,802 bytes, of which shard 1 keeps 596 from one order that had a label. */
    @Test
    void ordersThatAreTrackedOrExpireTakeMoreOfTheirProcess() {
        Map<Integer, BookUse> places = Map.of(0, BookUse.NONE, 1, emptied(1, 1));
        group.heaps = new Heaps(GIB, GIB, GIB, 1, List.of(new BookHolder(3604, places)));
        venue.run();
        RequestOptions label = RequestOptions.NONE.withLabel("q");
        RequestOptions expiry = RequestOptions.NONE.withExpiry(1_000_000_000);
        assertThat(answers(
                        buy(1, BTC_USD, 1, 1).with(label), buy(2, BTC_USD, 1, 1).with(expiry)))
                .containsOnly("locked 1");
        failOver();

        assertThat(answers(buy(3, BTC_USD, 1, 1))).containsExactly("at_capacity");
        assertThat(answers(buy(4, ETH_USD, 1, 1).with(label))).containsExactly("locked 1");
        answers(cancel(5, BTC_USD, 1));
        assertThat(answers(buy(6, BTC_USD, 1, 1).with(expiry))).containsExactly("locked 1");
    }

    /** With room for twelve resting orders, all of which have been made. The other partition fills those of shard 0. */
    @Test
    void aPartitionGetsNoPlacesThatAnotherIsUsing() {
        BookPlaces eight = new BookPlaces(8, 0);
        Map<Integer, BookUse> places = Map.of(0, new BookUse(eight, eight), 1, emptied(4, 0));
        group.heaps = new Heaps(GIB, GIB, GIB, 2, List.of(new BookHolder(9920, places)));
        venue.run();
        assertThat(answers(buy(1, BTC_USD, 1, 1), buy(2, ETH_USD, 1, 1))).containsExactly("at_capacity", "locked 1");

        places = Map.of(0, emptied(8, 0), 1, emptied(4, 0));
        group.heaps = new Heaps(GIB, GIB, GIB, 2, List.of(new BookHolder(9920, places)));
        venue.run();
        assertThat(answers(buy(3, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void oneKeysTrackedOrdersLeaveOthersRoomInAMatchingProcess() {
        long heap = 2 * 32 * BookRoom.bytes(1, 1);
        group.heaps = new Heaps(GIB, heap, GIB, 1, List.of(new BookHolder(heap, Map.of(0, BookUse.NONE))));
        venue.run();
        RequestOptions label = RequestOptions.NONE.withLabel("q");
        for (int id = 1; id <= 64; id++) {
            answers(buy(id, BTC_USD, 1, 1).with(id <= 40 ? label : RequestOptions.NONE));
        }
        assertThat(openIds()).hasSize(28);

        FakeClient other = FakeClient.attached(venue, 0, new Key("other", "", Key.Access.TRADE, ANN, ANN), 1);
        long first = other.send(buy(100, BTC_USD, 1, 1).with(label));
        venue.run();
        assertThat(other.answer(first)).isEqualTo("locked 1");
    }

    @Test
    void ordersInOneMatchingProcessTakeNoneOfAnothersRoom() {
        long heap = 2 * 32 * BookRoom.bytes(1, 1);
        List<BookHolder> apart =
                List.of(new BookHolder(heap, Map.of(0, BookUse.NONE)), new BookHolder(heap, Map.of(1, BookUse.NONE)));
        group.heaps = new Heaps(GIB, heap, GIB, 1, apart);
        venue.run();
        for (int id = 1; id <= 40; id++) {
            answers(buy(id, id <= 20 ? BTC_USD : ETH_USD, 1, 1).with(RequestOptions.NONE.withLabel("q")));
        }
        assertThat(openIds()).hasSize(40);
    }

    @Test
    void aKeysOrdersInOneMatchingProcessTakeNoneOfItsShareOfAnother() {
        long heap = 2 * 16 * BookRoom.bytes(1, 1);
        List<BookHolder> apart =
                List.of(new BookHolder(heap, Map.of(0, BookUse.NONE)), new BookHolder(heap, Map.of(1, BookUse.NONE)));
        group.heaps = new Heaps(GIB, 2 * BookRoom.bytes(64, 0), GIB, 1, apart);
        venue.run();
        RequestOptions label = RequestOptions.NONE.withLabel("q");
        for (int key = 1; key <= 2; key++) {
            FakeClient other = FakeClient.attached(venue, 0, new Key("k" + key, "", Key.Access.TRADE, ANN, ANN), 1);
            for (int id = 0; id < 7; id++) {
                other.send(buy(100 * key + id, ETH_USD, 1, 1).with(label));
            }
            venue.run();
        }
        assertThat(openIds()).hasSize(14);
        for (int id = 1; id <= 16; id++) {
            answers(buy(id, BTC_USD, 1, 1).with(label));
        }
        assertThat(openIds()).hasSize(28);
        // The second successor has loaded a snapshot.
        failOver();
        failOver();

        assertThat(answers(buy(20, BTC_USD, 1, 1).with(label))).containsExactly("at_capacity");
        assertThat(answers(buy(21, ETH_USD, 1, 1).with(label))).containsExactly("locked 1");
        for (int id = 9; id <= 14; id++) {
            answers(cancel(30 + id, BTC_USD, id));
        }
        for (int id = 51; id <= 58; id++) {
            answers(buy(id, BTC_USD, 1, 1).with(label));
        }
        assertThat(openIds()).hasSize(29);
    }

    private static BookUse emptied(long orders, long notes) {
        return new BookUse(new BookPlaces(orders, notes), BookPlaces.NONE);
    }

    private static Status resume(FakeClient of) {
        return SessionTest.status(of.ask(new Call.Attach(of.session, 9, true)));
    }
}
