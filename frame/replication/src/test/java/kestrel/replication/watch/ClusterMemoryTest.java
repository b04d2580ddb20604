package kestrel.replication.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.pipeline.health.MemoryUse;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;
import org.junit.jupiter.api.Test;

class ClusterMemoryTest {
    private static final long MIB = 1 << 20;
    private static final int QUIET_SHARD = 0;
    private static final int DEEP_SHARD = 1;
    private static final int TRANSFERS = 2;
    private static final int SETTLEMENT = 3;
    private static final List<String> MATCHING = List.of("matching-0", "matching-1");
    private static final List<List<String>> TWINS =
            List.of(MATCHING, MATCHING, MATCHING, List.of("settlement-0", "settlement-1"));

    private final ClusterMemory memory = new ClusterMemory();

    ClusterMemoryTest() {
        MATCHING.forEach(process -> report(process, 3000, twin(QUIET_SHARD, 1), twin(DEEP_SHARD, 511)));
        TWINS.getLast().forEach(process -> report(process, 8000, twin(SETTLEMENT, 1024)));
    }

    @Test
    void aProcessTakesAShardOnlyIfItCouldHoldEveryBook() {
        report("spare-0", 1000);
        assertThat(memory.shortfall(TWINS, QUIET_SHARD, "spare-0").orElseThrow())
                .startsWith("spare-0 has 1000 MiB of heap, and would need 1154");
        assertThat(memory.shortfall(TWINS, TRANSFERS, "spare-0")).isEmpty();

        report("spare-0", 1200);
        assertThat(memory.shortfall(TWINS, DEEP_SHARD, "spare-0")).isEmpty();
        assertThat(memory.shortfall(TWINS, SETTLEMENT, "spare-0")).isPresent();
    }

    @Test
    void aStandbyIsOutgrownOnlyWhereItIsBothSmallerAndShort() {
        Heaps live = new Heaps(4000 * MIB, 3000 * MIB, 2000 * MIB, 1);
        Heaps smaller = new Heaps(1000 * MIB, 1200 * MIB, 2000 * MIB, 1);
        Heaps smallest = new Heaps(1000 * MIB, 1000 * MIB, 2000 * MIB, 1);

        assertThat(memory.outgrown(live, List.of(), live, 3000 * MIB, SETTLEMENT))
                .isEmpty();
        assertThat(memory.outgrown(smaller, List.of(), live, 400 * MIB, SETTLEMENT))
                .isEmpty();
        assertThat(memory.outgrown(smaller, List.of(), live, 500 * MIB, SETTLEMENT)
                        .orElseThrow())
                .startsWith("a funds process");
        assertThat(memory.outgrown(smallest, List.of(), live, 0, SETTLEMENT).orElseThrow())
                .startsWith("a matching process");
    }

    @Test
    void booksAndSettlementInOneProcessHaveHalfOfItEach() {
        assertThat(memory.shortfall(TWINS, SETTLEMENT, "matching-0")).isPresent();
        assertThat(memory.shortfall(TWINS, DEEP_SHARD, "settlement-0")).isEmpty();
    }

    @Test
    void oneAsLargeAsThePresentHoldersAlwaysDoes() {
        report("matching-0", 3000, twin(DEEP_SHARD, 2048));
        report("spare-0", 3000);
        assertThat(memory.shortfall(TWINS, DEEP_SHARD, "spare-0")).isEmpty();
    }

    @Test
    void butNotIfItsOwnShardsHaveKeptTheRoom() {
        List<List<String>> apart = List.of(List.of("matching-2", "matching-3"), MATCHING, MATCHING, TWINS.getLast());
        report("matching-0", 3000, twin(DEEP_SHARD, 2048));
        report("matching-2", 3000, twin(QUIET_SHARD, 1024));

        assertThat(memory.shortfall(apart, DEEP_SHARD, "matching-2")).isPresent();
        assertThat(memory.smallest(List.of(), apart, 1, (_, _) -> true).bookHolders())
                .contains(
                        new BookHolder(3000 * MIB, Map.of(DEEP_SHARD, places(2048))),
                        new BookHolder(3000 * MIB, Map.of(QUIET_SHARD, places(1024))));
    }

    @Test
    void aTwinThatIsNotLiveIsTakenToHoldWhatTheLiveOneDoes() {
        report("matching-0", 3000, twin(DEEP_SHARD, 512));
        report("matching-1", 3000, twin(DEEP_SHARD, 2));

        assertThat(takenOnDeepShard(List.of("matching-1"))).containsExactly(2048L, 2048L);
        assertThat(takenOnDeepShard(MATCHING)).containsExactly(512 * 1024L, 2048L);
        assertThat(takenOnDeepShard(List.of())).isEqualTo(takenOnDeepShard(MATCHING));
    }

    @Test
    void theWorkGrowsOnlyWithTheShardsWhenEachHasProcessesOfItsOwn() {
        int shards = 480;
        AtomicInteger looks = new AtomicInteger();
        List<List<String>> twins = new AbstractList<>() {
            @Override
            public List<String> get(int service) {
                looks.incrementAndGet();
                return List.of("first-" + service, "second-" + service);
            }

            @Override
            public int size() {
                return shards + 2;
            }
        };

        Heaps heaps = memory.smallest(List.of(), twins, 1, (_, _) -> true);

        assertThat(heaps.bookHolders()).hasSize(2 * shards);
        assertThat(looks).hasValueLessThan(10 * shards);
    }

    private List<Long> takenOnDeepShard(List<String> live) {
        return memory.smallest(List.of(), TWINS, 2, (process, _) -> live.contains(process)).bookHolders().stream()
                .map(holder -> holder.places()
                        .getOrDefault(DEEP_SHARD, BookUse.NONE)
                        .taken()
                        .orders())
                .toList();
    }

    private void report(String process, long heapMib, MemoryUse.Twin... twins) {
        memory.onReport(process, new MemoryUse(heapMib * MIB, List.of(twins)));
    }

    private static MemoryUse.Twin twin(int service, long mib) {
        return MemoryUse.Twin.about(service, mib * MIB, places(mib));
    }

    private static BookUse places(long mib) {
        return new BookUse(new BookPlaces(mib * 8192, mib * 1024), new BookPlaces(mib * 1024, 0));
    }
}
