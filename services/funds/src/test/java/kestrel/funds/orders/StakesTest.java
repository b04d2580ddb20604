package kestrel.funds.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.funds.balances.Balances;
import kestrel.protocol.Rulebook;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.junit.jupiter.api.Test;

class StakesTest {
    private static final int[] SHARDS = {0, 1, 1023};
    private static final int SHARD_LIMIT = 1024;

    private record Held(long account, int balance, int shard, boolean isOrder, int slot) {}

    private final Memory memory = new Memory();
    private final Rules rules = new Rules(memory);
    private final Balances balances = new Balances(memory);
    private final Stakes stakes = new Stakes(memory, balances, rules);
    private final List<Held> held = new ArrayList<>();

    @Test
    void agreesWithAListAcrossAChangeOfRulesAndWhileBalancesOpen() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 3000; step++) {
            rules.begin(step < 100 ? Rulebook.V0_3 : Rulebook.V0_4);
            if (random.nextInt(12) < held.size()) {
                drop(random.nextInt(held.size()));
            } else {
                int asset = random.nextInt(2) * (100 - step / 100);
                add(1 + random.nextInt(2), asset, SHARDS[random.nextInt(SHARDS.length)], random.nextBoolean());
            }
            requireAgreement(1);
            requireAgreement(2);
        }
    }

    @Test
    void whatABalanceCannotCountGoesToTheTable() {
        rules.begin(Rulebook.V0_4);
        for (int i = 0; i < 40_000; i++) {
            add(1, 0, 1, i % 2 == 0);
        }
        assertThat(held.getFirst().slot()).isEqualTo(RecordTable.NONE);
        assertThat(stakes.isInTable(1, 1)).isTrue();
        requireAgreement(1);
        while (held.size() > 1) {
            drop(held.size() - 1);
        }
        requireAgreement(1);
        drop(0);
        requireAgreement(1);
    }

    @Test
    void earlierRulesCountOnlyInTheTable() {
        rules.begin(Rulebook.V0_3);
        add(1, 0, 1, true);
        assertThat(held.getFirst().slot()).isEqualTo(1);
        assertThat(balances.stakes(held.getFirst().balance())).isZero();
    }

    private void add(long account, int asset, int shard, boolean isOrder) {
        int balance = balances.open(account, asset);
        if (!isOrder) {
            stakes.addReplace(balance, shard);
        }
        stakes.countInGroup(account, isOrder ? 1 : 0);
        held.add(new Held(
                account,
                balance,
                shard,
                isOrder,
                isOrder ? stakes.addOrder(account, balances.edit(balance), shard) : 0));
    }

    private void drop(int index) {
        Held stake = held.remove(index);
        if (stake.isOrder()) {
            stakes.dropOrder(balances.edit(stake.balance()), stake.slot());
            stakes.countInGroup(stake.account(), -1);
        } else {
            stakes.dropReplace(stake.balance(), stake.shard());
        }
    }

    private void requireAgreement(long account) {
        List<Held> own =
                held.stream().filter(stake -> stake.account() == account).toList();
        assertThat(stakes.ordersOf(account, SHARD_LIMIT))
                .isEqualTo(own.stream().filter(Held::isOrder).count());
        BitSet inBalances = new BitSet();
        stakes.findInBalances(account, inBalances);
        for (int shard : SHARDS) {
            assertThat(inBalances.get(shard) || stakes.isInTable(account, shard))
                    .isEqualTo(own.stream().anyMatch(stake -> stake.shard() == shard));
        }
    }
}
