package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.funds.Limits;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemorySharesTest {
    private static final long GIB = 1 << 30;
    private static final List<Role> SMALL = new ClusterPlan(Layout.SMALL)
            .members(1).stream().map(ProcessSpec::role).toList();

    @ParameterizedTest
    @ValueSource(longs = {8, 16, 32, 64})
    void everyCopyOfFullTablesFitsTheHostTogether(long gib) {
        long copies = 3 * MemoryShares.of(Role.FUNDS, SMALL, gib * GIB)
                + 2 * MemoryShares.of(Role.MATCHING, SMALL, gib * GIB)
                + 2 * MemoryShares.of(Role.SETTLEMENT, SMALL, gib * GIB);

        assertThat(copies).isBetween(gib * GIB * 3 / 4, gib * GIB);
    }

    @Test
    void aHostOf16GiBHoldsTwoMillionAccounts() {
        Limits limits = Limits.DEFAULT.fitting(MemoryShares.of(Role.FUNDS, SMALL, 16 * GIB));

        assertThat(limits.accounts()).isGreaterThan(2_000_000);
        assertThat(limits.balances()).isGreaterThan(10_000_000);
    }

    @Test
    void onlyItsHeapLimitsAProcessOnALargeHostOrOneOfItsOwn() {
        assertThat(MemoryShares.of(Role.FUNDS, SMALL, 128 * GIB)).isZero();
        ProcessSpec alone = new ClusterPlan(Layout.SMALL).members(1).getFirst();
        assertThat(MemoryShares.ofThisHost(alone, List.of(alone))).isZero();
    }
}
