package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreKeeperTest {
    private static final int CORES = 32;
    private static final CorePolicy ROOMY = new CorePolicy(20, 0);

    @Test
    void aQuotaLimitsTheClaimsHoweverManyCoresTheHostShows() {
        assertThat(new CoreLimits(allCores(), 4, false).claimable()).isEmpty();
        assertThat(new CoreLimits(allCores(), 20, false).claimable()).hasSize(16);
        assertThat(new CoreLimits(allCores(), CORES, false).claimable()).hasSize(26);
    }

    @Test
    void aProcessAloneInItsContainerClaimsNothing(@TempDir Path folder) throws IOException {
        CoreKeeper first = keeper(folder, true);
        PinnableThread one = busy();
        first.review(one, allCores(), ROOMY, 0);
        assertThat(one.core).isNull();

        CoreKeeper second = keeper(folder, true);
        PinnableThread other = busy();
        first.review(one, allCores(), ROOMY, 0);
        second.review(other, allCores(), ROOMY, 0);
        assertThat(coreOf(one)).isNotEqualTo(coreOf(other));
    }

    @Test
    void aThreadThatMeetsAHiddenClaimMovesToAnotherCore(@TempDir Path folder) throws IOException {
        CoreKeeper keeper = keeper(folder, false);
        PinnableThread tenant = busy();
        keeper.review(tenant, allCores(), ROOMY, 0);
        tenant.waitingShare = 0.5;
        for (int meeting = 0; meeting < 100; meeting++) {
            long shared = coreOf(tenant);
            keeper.review(tenant, allCores(), ROOMY, 0);
            keeper.review(tenant, allCores(), ROOMY, 0);
            assertThat(coreOf(tenant)).isNotEqualTo(shared);
        }
    }

    @Test
    void threadsThatAreAlikeClaimOnlyTheRoomThatThereIs(@TempDir Path folder) throws IOException {
        CoreKeeper keeper = keeper(folder, false);
        List<PinnableThread> threads = alike(keeper);
        keeper.reviewAll(allCores(), new CorePolicy(4, 0.6), 0);
        assertThat(threads).filteredOn(thread -> thread.core != null).hasSize(2);
    }

    @Test
    void aFullHostTakesBackOnlyWhatItLacksAndUsesThatAtOnce(@TempDir Path folder) throws IOException {
        CoreKeeper keeper = keeper(folder, false);
        List<PinnableThread> threads = alike(keeper);
        BitSet free = allCores();
        keeper.reviewAll(free, ROOMY, 0);
        int first = (int) coreOf(threads.getFirst());
        assertThat(free.get(first)).isFalse();

        keeper.reviewAll(free, new CorePolicy(0.5, 0.8), 0);
        assertThat(threads).filteredOn(thread -> thread.core == null).containsExactly(threads.getFirst());
        assertThat(free.get(first)).isTrue();
    }

    private static List<PinnableThread> alike(CoreKeeper keeper) {
        List<PinnableThread> threads = Stream.generate(
                        () -> new PinnableThread(PinnableThread.Kind.YIELDING_LOOP, 0, null))
                .limit(6)
                .toList();
        threads.forEach(thread -> thread.busyShare = 0.4);
        threads.forEach(keeper::watch);
        return threads;
    }

    private static CoreKeeper keeper(Path folder, boolean contained) throws IOException {
        return new CoreKeeper(
                new Linux(), new CoreLimits(allCores(), CORES, contained), new CoreLocks(folder.resolve("cores")));
    }

    private static long coreOf(PinnableThread tenant) {
        return Objects.requireNonNull(tenant.core).position();
    }

    private static PinnableThread busy() {
        PinnableThread tenant = new PinnableThread(PinnableThread.Kind.LOOP, 0, null);
        tenant.busyShare = 0.9;
        return tenant;
    }

    private static BitSet allCores() {
        BitSet cores = new BitSet();
        cores.set(0, CORES);
        return cores;
    }
}
