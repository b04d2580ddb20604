package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxTest {
    private static final int CALL = 1;

    private record Sent(String key, long connection, long number) {}

    private final Inbox shared = new Inbox(10_000);

    @Test
    void givesBackEveryMessageInOrderAcrossPages() {
        Inbox inbox = new Inbox(Long.MAX_VALUE);
        ArrayDeque<byte[]> expected = new ArrayDeque<>();
        Random random = new Random(1);
        for (int step = 0; step < 5000 || !expected.isEmpty(); step++) {
            if (step < 5000 && random.nextInt(100) < 52) {
                byte[] body = new byte[random.nextInt(20_000)];
                random.nextBytes(body);
                byte[] message = Envelope.write(step, key("firm"), new Encoder())
                        .u8(CALL)
                        .raw(body, 0, body.length)
                        .toArray();
                expected.add(message);
                inbox.add(message.length % 7, Decoder.of(message));
            } else if (!expected.isEmpty()) {
                byte[] message = expected.remove();
                assertThat(new Encoder().raw(inbox.take()).toArray()).isEqualTo(message);
                assertThat(inbox.origin()).isEqualTo(message.length % 7);
            }
            assertThat(inbox.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }

    @Test
    void aFixBurstIsABacklogByItsWorkAndNotByItsBytes() {
        Encoder orders = Envelope.write(1, key("firm"), new Encoder());
        RequestRun run = new RequestRun();
        run.start(1, 1, 0, orders);
        for (int number = 1; orders.size() < 12_000; number++) {
            Request cancel = new Request().cancel(7, number, 0, 1).withOnce().withLabel("ORDER-20270109-" + number);
            cancel.number = number;
            run.write(cancel, orders);
        }
        Encoder block = Envelope.write(1, key("firm"), new Encoder());
        new SessionStoreCall.Append(1, 1, 1, 0, true, 0, false, 0, Decoder.of(new byte[16_000])).write(block);

        shared.add(0, new Decoder().wrap(orders));
        shared.add(0, new Decoder().wrap(block));
        assertThat(shared.hasBacklog()).isFalse();

        shared.add(0, new Decoder().wrap(orders));
        shared.add(0, new Decoder().wrap(orders));
        assertThat(shared.hasBacklog()).isTrue();

        shared.add(0, new Decoder().wrap(block));
        long cost = shared.cost();
        while (!shared.isEmpty()) {
            shared.take();
            cost -= shared.takenCost();
        }
        assertThat(cost).isZero();
        assertThat(shared.cost()).isZero();
    }

    @Test
    void behindABacklogALightKeyPassesAHeavyOneHoweverManyConnectionsThatHas() {
        for (int i = 0; i < 5000; i++) {
            add("heavy", i % 500, i);
        }
        add("light", 501, 0);

        List<Sent> order = takeAll();

        assertThat(order.indexOf(new Sent("light", 501, 0))).isBetween(10, 20);
        assertThat(order).hasSize(5001);
    }

    @Test
    void aLightConnectionPassesAHeavyOneOfItsKeyAndEachKeepsItsOrder() {
        for (int i = 0; i < 1000; i++) {
            add("firm", i < 990 ? 1 : 2, i);
        }

        List<Sent> order = takeAll();

        assertThat(order.indexOf(new Sent("firm", 2, 999))).isLessThan(40);
        for (long connection : List.of(1L, 2L)) {
            assertThat(order.stream()
                            .filter(sent -> sent.connection == connection)
                            .map(Sent::number)
                            .toList())
                    .isSorted();
        }
    }

    @Test
    void requestsThatTakeFewBytesBuyNoMoreTurns() {
        while (!shared.hasBacklog()) {
            add("first", 1, 0);
        }
        Encoder dense = Envelope.write(2, key("dense"), new Encoder());
        RequestRun run = new RequestRun();
        run.start(1, 1, 0, dense);
        Request request = new Request().cancel(1, 1, 0, 1);
        for (request.number = 1; request.number <= 1000; request.number++) {
            run.write(request, dense);
        }
        long before = shared.bytes();

        shared.add(0, new Decoder().wrap(dense));

        assertThat(shared.bytes() - before).isEqualTo(20_000).isGreaterThan(2L * dense.size());
    }

    @Test
    void noMessageCountsAsTakenWhileAnEarlierOneWaits() {
        for (int serial = 1; serial <= 300; serial++) {
            add("key" + serial / 100, serial / 30, serial);
        }
        TreeSet<Long> waiting = LongStream.rangeClosed(1, 301).boxed().collect(Collectors.toCollection(TreeSet::new));

        while (!shared.isEmpty()) {
            waiting.remove(take().number);
            assertThat(shared.takenUpTo()).isEqualTo(waiting.first() - 1);
        }
    }

    @Test
    void onlyAKeyWithItsShareOfTheQueueIsHeldAndOnlyWhileItHasThat() {
        List<Long> held = new ArrayList<>();
        Map<Long, Long> lastGrants = new HashMap<>();
        KeyShares.Grants grants = (key, bytes) -> {
            lastGrants.put(key, bytes);
            if (bytes == 0) {
                held.add(key);
            }
        };
        while (shared.bytes() < Inbox.MAX_BYTES / 8) {
            add("light", 1, 0);
        }
        while (shared.bytes() < Inbox.MAX_BYTES) {
            add("heavy", 2, 0);
        }

        shared.tend(0, grants, _ -> {});
        shared.tend(1, grants, _ -> {});
        shared.tend(KeyHold.REPEAT_NANOS, grants, _ -> {});
        while (shared.bytes() > Inbox.MAX_BYTES / 4) {
            shared.take();
        }
        shared.tend(2 * KeyHold.REPEAT_NANOS, grants, _ -> {});

        assertThat(held).containsExactly(Envelope.keyTagOf(key("heavy")), Envelope.keyTagOf(key("heavy")));
        takeAll();
        assertThat(shared.tend(2_000_000_000, grants, _ -> {})).isEqualTo(2_000_000_000 + KeyHold.REPEAT_NANOS);
        assertThat(shared.tend(3_000_000_000L, grants, _ -> {})).isEqualTo(Agent.IDLE);
        assertThat(lastGrants).containsExactly(Map.entry(Envelope.keyTagOf(key("heavy")), KeyHold.UNLIMITED));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 60})
    void keysThatKeepToTheirGrantsWaitHalfASecondHoweverFastTheLeaderIs(int takenAtOnce) {
        Map<Long, Long> granted = new HashMap<>();
        long takenPerSecond = takenAtOnce * 1_000_000_000L / KeyHold.REPEAT_NANOS;
        long waiting = 0;
        for (long nanos = 0; nanos < 20_000_000_000L; nanos += KeyHold.REPEAT_NANOS) {
            for (int key = 0; key < 20; key++) {
                long left = granted.getOrDefault(Envelope.keyTagOf("key" + key), 4000L);
                for (; left > 0; left -= 1000, waiting++) {
                    add("key" + key, key, 0);
                }
            }
            for (int i = 0; i < takenAtOnce; i++, waiting--) {
                shared.take();
            }
            granted.clear();
            shared.tend(nanos, granted::put, _ -> {});
        }

        assertThat(waiting).isBetween(takenPerSecond * 4 / 10, takenPerSecond * 6 / 10);
        assertThat(shared.isFlooded()).isTrue();
    }

    @Test
    void underAQuotaTheConnectionsThatFloodAreHeldAndNotTheirKey() {
        List<Long> keys = new ArrayList<>();
        List<Long> connections = new ArrayList<>();
        shared.setUnderQuota(true);
        add("firm", 1, 0);
        while (shared.bytes() < 8 * Inbox.FLOOD_BYTES) {
            add("firm", 2, 0);
        }

        assertThat(shared.tend(0, (key, _) -> keys.add(key), connections::add)).isEqualTo(KeyHold.REPEAT_NANOS);

        assertThat(keys).isEmpty();
        assertThat(connections).containsExactly(FairQueue.idOf(0, 2));
    }

    @Test
    void underAQuotaACrowdThatKeepsToItsGrantsNeverOverflowsTheQueue() {
        Map<Long, Long> granted = new HashMap<>();
        shared.setUnderQuota(true);
        for (int turn = 0; turn < 100; turn++) {
            for (int connection = 0; connection < 2000; connection++) {
                String key = "key" + connection % 100;
                Long left = granted.computeIfPresent(Envelope.keyTagOf(key), (_, bytes) -> bytes - 1000);
                if (left == null || left >= 0) {
                    add(key, connection, turn);
                }
            }
            shared.tend(turn * KeyHold.REPEAT_NANOS, granted::put, _ -> {});
        }

        assertThat(shared.bytes()).isLessThan(Inbox.MAX_BYTES * 5 / 8);
    }

    @Test
    void onlyAConnectionThatHasClosedLosesWhatItHasWaiting() {
        shared.setUnderQuota(true);
        for (int i = 0; i < 6; i++) {
            add("firm", 1 + i % 2, i);
        }
        Encoder hangup = Envelope.write(1, key("firm"), new Encoder());
        new Call.Hangup().write(hangup);
        shared.add(0, new Decoder().wrap(hangup));
        long firm = Envelope.keyTagOf("firm");

        shared.dropIfAbandoned(firm, 1);
        shared.dropIfAbandoned(firm, 2);

        assertThat(shared.takeOf(firm, 1).remaining()).isEqualTo(hangup.size());
        assertThat(takeAll()).extracting(Sent::number).containsExactly(1L, 3L, 5L);
        assertThat(shared.takenUpTo()).isEqualTo(7);
    }

    @Test
    void underAQuotaACrowdsConnectionsAreCutOffWholeAndNobodyElses() {
        Set<Long> closed = new HashSet<>();
        shared.setUnderQuota(true);
        for (int number = 0; closed.size() < 100; number++) {
            for (long connection = 10; connection < 300; connection++) {
                add("crowd", connection, number);
                shared.cutOffIfOverflowing(closed::add);
                assertThat(shared.bytes()).isLessThanOrEqualTo(Inbox.MAX_BYTES);
            }
            add("other", 1, number);
            shared.cutOffIfOverflowing(closed::add);
        }

        assertThat(closed).doesNotContain(FairQueue.idOf(0, 1));
        assertThat(shared.connectionsOf(Envelope.keyTagOf("crowd")))
                .hasSize(290 - closed.size())
                .doesNotContain(closed.toArray(Long[]::new));
    }

    @Test
    void onlyALongQueueThatStaysIsAFlood() {
        while (shared.bytes() < 4 * Inbox.FLOOD_BYTES) {
            add("heavy", 1, 0);
        }
        shared.tend(0, (_, _) -> {}, _ -> {});
        shared.tend(400_000_000, (_, _) -> {}, _ -> {});
        assertThat(shared.isFlooded()).isFalse();
        shared.tend(500_000_000, (_, _) -> {}, _ -> {});
        assertThat(shared.isFlooded()).isTrue();
        takeAll();
        shared.tend(500_000_001, (_, _) -> {}, _ -> {});
        assertThat(shared.isFlooded()).isFalse();
    }

    private static Key key(String id) {
        return new Key(id, "", Key.Access.TRADE, 1, 1);
    }

    private void add(String key, long connection, long number) {
        Encoder message =
                Envelope.write(connection, key(key), new Encoder()).u8(CALL).i64(number);
        shared.add(0, new Decoder().wrap(message.raw(new byte[1000], 0, 1000)));
    }

    private Sent take() {
        Decoder message = shared.take();
        Envelope sender = new Envelope();
        sender.read(message);
        message.skip(1);
        return new Sent(sender.keyId(), sender.connection, message.i64());
    }

    private List<Sent> takeAll() {
        List<Sent> order = new ArrayList<>();
        while (!shared.isEmpty()) {
            order.add(take());
        }
        return order;
    }
}
