package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import kestrel.client.Checkpoint;
import kestrel.client.Event;
import kestrel.protocol.Encoder;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Transfer;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What resuming costs a gateway, counted in the bytes of entries that it reads again. */
class TailTest {
    private static final long OTHER_ACCOUNT = 999;

    private final Rig rig = new Rig();
    private long lastOtherId;

    /** A gateway reads only the partitions that have subscribers on it. */
    private final Rig.User resident = rig.connect(Rig.optionsFor(1).accounts(Accounts.range(900, 901)));

    /** Returns the bytes that it adds to the logs. */
    private long othersTrade(int orders) {
        long before = logBytes();
        for (int i = 0; i < orders; i++) {
            rig.venue.match(buy(OTHER_ACCOUNT, ++lastOtherId, i % FakeVenue.SHARDS));
        }
        rig.run(20);
        return logBytes() - before;
    }

    private long logBytes() {
        return rig.venue.logs.stream().mapToLong(log -> log.end).sum();
    }

    private Checkpoint leave(Accounts accounts) {
        Rig.User user = rig.connect(Rig.optionsFor(0).accounts(accounts));
        Checkpoint saved = user.client.checkpoint();
        user.host.kill();
        return saved;
    }

    private Rig.User resume(Checkpoint saved, Accounts accounts) {
        Rig.User user = rig.connect(Rig.optionsFor(1).accounts(accounts).resume(saved));
        user.finish();
        return user;
    }

    @Test
    void anArrivalCostsTheSameHoweverMuchOthersHaveTraded() {
        List<Long> costs = new ArrayList<>();
        for (int orders : List.of(10, 30_000)) {
            Checkpoint saved = leave(Accounts.range(1, 5));
            othersTrade(orders);
            rig.venue.match(buy(3, orders, 1));
            othersTrade(orders);
            long before = rig.gateways[1].resumingBytes();

            assertThat(resume(saved, Accounts.range(1, 5)).story())
                    .containsExactly(orders + " accepted", orders + " resting");
            costs.add(rig.gateways[1].resumingBytes() - before);
        }
        assertThat(costs.getLast()).isCloseTo(costs.getFirst(), within(10L));
        assertThat(rig.backends[1].catchUpStreams).isZero();
    }

    @Test
    void arrivalsOneAfterAnotherTogetherCostLessThanReadingTheLogsOnceMore() {
        List<Checkpoint> saved = LongStream.rangeClosed(1, 100)
                .mapToObj(account -> leave(Accounts.range(account, account)))
                .toList();
        long missedBytes = othersTrade(30_000);
        for (int account = 1; account <= saved.size(); account++) {
            resume(saved.get(account - 1), Accounts.range(account, account));
        }
        assertThat(rig.gateways[1].resumingBytes()).isLessThan(missedBytes);
    }

    @Test
    void aBusyClientIsGivenOnlyItsOwnEntries() {
        Checkpoint saved = leave(Accounts.range(1, 1));
        long othersBytes = 0;
        for (int id = 1; id <= 2000; id += 100) {
            LongStream.range(id, id + 100)
                    .forEach(each -> rig.venue.match(buy(1, each, (int) each % FakeVenue.SHARDS)));
            othersBytes += othersTrade(1000);
        }

        assertThat(resume(saved, Accounts.range(1, 1)).of(Event.RESTING)).hasSize(2000);
        assertThat(rig.gateways[1].resumingBytes()).isLessThan(othersBytes / 2);
    }

    @Test
    void oneThatHasMissedMuchReadsTheTailInOrder() {
        Checkpoint saved = leave(Accounts.all());
        othersTrade(5000);

        assertThat(resume(saved, Accounts.all()).of(Event.RESTING))
                .extracting(report -> report.clientOrderId)
                .hasSize(5000)
                .doesNotHaveDuplicates();
        assertThat(rig.backends[1].catchUpStreams).isZero();
    }

    @Test
    void noticesForEveryoneAndForItsAccountsAreReplayedToo() {
        Checkpoint saved = leave(Accounts.range(1, 1));
        Encoder entry = new Encoder();
        new ResultWriter().wrap(entry).phase(new PhaseChange(0, 1, PhaseChange.Kind.AUCTION, 0, 0, 0));
        rig.venue.append(0, entry);
        rig.venue.announce(lane -> lane.transfer(new Transfer().set(2, 0, 5)));
        rig.venue.announce(lane -> lane.transfer(new Transfer().set(1, 0, 7)));
        rig.run(20);

        assertThat(resume(saved, Accounts.range(1, 1)).notices)
                .extracting(notice -> notice.getClass().getSimpleName())
                .containsExactlyInAnyOrder("PhaseChanged", "Transferred");
        assertThat(rig.backends[1].catchUpStreams).isZero();
    }

    @Test
    void aCursorWithAFalseChecksumGetsNothingFromTheTail() {
        ReportCursor honest = rig.connect(Rig.optionsFor(0).accounts(Accounts.range(1, 1)))
                .client
                .cursor();
        ReportCursor forged = new ReportCursor(FakeVenue.SHARDS);
        for (int shard = 0; shard < FakeVenue.SHARDS; shard++) {
            forged.advance(
                    shard, honest.position(shard), honest.chain(shard) + (shard == 0 ? 1 : 0), honest.stamp(shard));
        }
        rig.venue.match(buy(OTHER_ACCOUNT, 1, 0));
        rig.run(20);

        assertThat(rig.connect(Rig.optionsFor(1).accounts(Accounts.range(1, 1)).from(forged))
                        .failure())
                .isEqualTo("cursor_expired");
    }

    @Test
    void aCursorOlderThanTheTailReadsTheLog() {
        Checkpoint saved = leave(Accounts.range(1, 1));
        rig.venue.match(buy(1, 1, 0));
        rig.run(Limits.DEFAULT.tail().toMillis() + 500);

        assertThat(resume(saved, Accounts.range(1, 1)).story()).containsExactly("1 accepted", "1 resting");
        assertThat(rig.backends[1].catchUpStreams).isOne();
    }

    @Test
    void entriesThatWereReadWithoutAPartitionDoNotServeItsAccounts() {
        resident.host.kill();
        rig.connect(Rig.optionsFor(1).accounts(Accounts.range(2, 2)));
        rig.run(6000);
        Checkpoint saved = leave(Accounts.range(1, 1));
        rig.venue.match(buy(1, 1, 0));
        rig.run(20);

        resume(saved, Accounts.range(1, 1));
        assertThat(rig.backends[1].catchUpStreams).isOne();
    }

    @Test
    void aClientOfAnotherPartitionLeavesTheTailToThoseThatItCanServe() {
        resident.host.kill();
        rig.connect(Rig.optionsFor(1).accounts(Accounts.range(2, 2)));
        rig.run(6000);
        Checkpoint saved = leave(Accounts.range(4, 4));
        rig.venue.match(buy(4, 1, 0));
        rig.run(20);
        rig.connect(Rig.optionsFor(1).accounts(Accounts.range(1, 1)));

        assertThat(resume(saved, Accounts.range(4, 4)).story()).containsExactly("1 accepted", "1 resting");
        assertThat(rig.backends[1].catchUpStreams).isZero();
    }

    /** The smallest heap gives a tail that drops entries all the time, and whose buckets each have many accounts. */
    @ParameterizedTest
    @ValueSource(longs = {1 << 21, 1 << 24, 1L << 32})
    void aResumedClientGetsWhatOneThatStayedGot(long heapBytes) {
        Rig small = new Rig(heapBytes, Limits.DEFAULT, heapBytes);
        Random random = new Random(heapBytes);
        small.connect(Rig.optionsFor(1).accounts(Accounts.range(1, 2)));
        for (int round = 0, id = 0; round < 30; round++) {
            Accounts accounts = Accounts.modulo(1 + random.nextInt(3), 0)
                    .within(100, 102 + random.nextInt(1 << random.nextInt(10)));
            Rig.User stayed = small.connect(Rig.optionsFor(0).accounts(accounts));
            ReportCursor cursor = stayed.client.cursor();
            for (int left = random.nextInt(1 << random.nextInt(12)); left >= 0; left--) {
                long account = 100L + random.nextInt(1 << random.nextInt(10));
                int pair = random.nextInt(FakeVenue.SHARDS);
                small.venue.match(random.nextBoolean() ? buy(account, ++id, pair) : Rig.sell(account, ++id, pair));
            }
            stayed.finish();
            Rig.User resumed =
                    small.connect(Rig.optionsFor(1).accounts(accounts).from(cursor));
            resumed.finish();

            assertThat(byPair(resumed)).isEqualTo(byPair(stayed));
            stayed.host.kill();
            resumed.host.kill();
        }
    }

    private static Map<Integer, List<String>> byPair(Rig.User user) {
        return user.reports.stream()
                .collect(Collectors.groupingBy(
                        report -> report.pair,
                        Collectors.mapping(
                                report -> report.clientOrderId + " " + report.event + " " + report.pairSeq,
                                Collectors.toList())));
    }
}
