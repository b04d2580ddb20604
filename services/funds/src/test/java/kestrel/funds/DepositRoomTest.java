package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import kestrel.funds.balances.Balances;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Transferred.Failure;
import kestrel.state.Memory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three partitions, of which each starts with room for a third of what the venue can hold. */
class DepositRoomTest {
    private static final int PARTITIONS = 3;
    private static final long THIRD = Long.MAX_VALUE / PARTITIONS;
    private static final long LOT = 1L << 60;
    private static final Reply MOVED = new Reply.Transferred(1, 1, 0, List.of());
    private static final Reply OVERFLOW = new Reply.Transferred(1, 1, 0, List.of(new Failure(0, Reason.OVERFLOW)));

    private final FakeVenue venue =
            new FakeVenue(PARTITIONS, Limits.DEFAULT, List.of(new Pair(0, "BTC-USD", BTC, USD, LOT, 1, 0, 0, 1000, 0)));
    private long lastId;

    DepositRoomTest() {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            FakeClient.attached(venue, partition, FakeVenue.OPERATOR, 1);
        }
    }

    @AfterEach
    void endsConsistent() {
        venue.assertConsistent();
    }

    @Test
    void moneyCanEnterByOnePartitionAndLeaveByAnotherForEver() {
        move(2, USD, 1000);
        for (int day = 0; day < 40; day++) {
            assertThat(move(1, BTC, 2 * LOT)).isEqualTo(MOVED);
            clientOf(1).send(new Request().limit(1, ++lastId, 0, Side.SELL, TimeInForce.GTC, 1, 2));
            clientOf(2).send(new Request().limit(2, ++lastId, 0, Side.BUY, TimeInForce.GTC, 1, 2));
            venue.run();
            assertThat(move(2, BTC, -2 * LOT)).isEqualTo(MOVED);
        }
    }

    @Test
    void oneAccountCanHoldAllAndNoPartitionTakesAUnitMore() {
        assertThat(move(1, BTC, PARTITIONS * THIRD)).isEqualTo(MOVED);
        for (long account = 1; account <= PARTITIONS; account++) {
            assertThat(move(account, BTC, 1)).isEqualTo(OVERFLOW);
        }
        move(1, BTC, -5);
        assertThat(move(3, BTC, 6)).isEqualTo(OVERFLOW);
        assertThat(move(3, BTC, 5)).isEqualTo(MOVED);
    }

    @Test
    void aDepositThatCannotFitTakesNoRoomFromTheOthers() {
        move(1, BTC, 10);
        assertThat(move(1, BTC, Long.MAX_VALUE)).isEqualTo(OVERFLOW);
        venue.settlementStopped = true;
        assertThat(move(2, BTC, THIRD)).isEqualTo(MOVED);
    }

    @Test
    void depositsAtOnceThatFitTogetherAreAllTaken() {
        SplittableRandom random = new SplittableRandom(1);
        for (long round = 1; round <= 100; round++) {
            long first = round;
            LongUnaryOperator units = account -> Long.MAX_VALUE / 10 * (account == first ? 1 : 8);
            move(round + 2, BTC, Long.MAX_VALUE / 100 * 99);
            move(round + 2, BTC, Long.MAX_VALUE / 100 * -99);
            List<Long> accounts = List.of(round, round + 1);
            for (long account : accounts) {
                clientOf(account).replies.clear();
                clientOf(account)
                        .call(new Call.Transfers(
                                1,
                                "wire-" + ++lastId,
                                "",
                                0,
                                List.of(new Row(account, BTC, units.applyAsLong(account)))));
                for (int steps = random.nextInt(account == round ? 30 : 100); steps > 0; steps--) {
                    venue.turn(random.nextInt(PARTITIONS));
                    venue.match(0);
                    venue.match(1);
                    venue.settle();
                    venue.feedLedger(random.nextInt(PARTITIONS));
                }
            }
            venue.run();
            accounts.forEach(account -> assertThat(clientOf(account).replies).containsExactly(MOVED));
            accounts.forEach(account -> move(account, BTC, -units.applyAsLong(account)));
        }
    }

    @Test
    void noRoomIsLostOrDoubledWheneverALeaderDies() {
        for (int steps = 0; steps < 12; steps++) {
            Call deposit = new Call.Transfers(1, "in-" + steps, "", 0, List.of(new Row(1 + steps % 2, BTC, 2 * THIRD)));
            FakeClient client = clientOf(1 + steps % 2);
            client.call(deposit);
            for (int step = 0; step < steps; step++) {
                venue.turn(step % PARTITIONS);
                venue.match(0);
                venue.match(1);
                venue.settle();
                venue.feedLedger((step + 1) % PARTITIONS);
            }
            venue.groups.forEach(FakeGroup::failOver);
            assertThat(((Reply.Transferred) client.ask(deposit)).failures()).isEmpty();
            assertThat(move(1 + steps % 2, BTC, -2 * THIRD)).isEqualTo(MOVED);
        }
        assertThat(move(3, BTC, PARTITIONS * THIRD + 1)).isEqualTo(OVERFLOW);
        assertThat(move(3, BTC, PARTITIONS * THIRD)).isEqualTo(MOVED);
    }

    @Test
    void aSplitHalvesTheRoomThatIsUsedThoughTheDepositsHaveWrapped() {
        long used = 0;
        for (boolean keepsOdd : List.of(true, false)) {
            Balances balances = new Balances(new Memory());
            for (long account = 1; account <= 3; account++) {
                balances.receive(balances.open(account, BTC), Long.MAX_VALUE / 2);
                balances.addNetDeposit(BTC, Long.MAX_VALUE / 2);
                balances.addRoom(BTC, Long.MAX_VALUE / 2 - 1);
            }
            balances.halveNetDeposits(BTC, keepsOdd);
            assertThat(balances.usedRoom(BTC)).isEqualTo(keepsOdd ? 2 : 1);
            used += balances.usedRoom(BTC);
        }
        assertThat(used).isEqualTo(3);
    }

    private Reply move(long account, int asset, long units) {
        return clientOf(account)
                .ask(new Call.Transfers(1, "wire-" + ++lastId, "", 0, List.of(new Row(account, asset, units))));
    }

    private FakeClient clientOf(long account) {
        return venue.clients.get(venue.listing.partitionOf(account));
    }
}
