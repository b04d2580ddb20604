package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import kestrel.funds.results.Effect;
import kestrel.funds.results.Netting;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class NettingTest {
    private record Balance(int lane, long account, int asset) {}

    private record Posting(Balance to, long units) {}

    private final Encoder out = new Encoder();
    private final Netting netting = new Netting(out);

    @Test
    void aBusyBalanceGetsOnePostingForEachLaneAndSign() {
        for (int i = 0; i < 100; i++) {
            netting.post(i % 2, 7, 1, 3);
            netting.post(0, 8, 1, i % 2 == 0 ? 5 : -5);
        }
        assertThat(flushed())
                .containsExactly(
                        new Posting(new Balance(0, 7, 1), 150),
                        new Posting(new Balance(0, 8, 1), 250),
                        new Posting(new Balance(1, 7, 1), 150),
                        new Posting(new Balance(0, 8, 1), -250));
        assertThat(flushed()).isEmpty();
    }

    @Test
    void everyBalanceGetsItsExactSumDespiteCollisionsAndOverflow() {
        SplittableRandom random = new SplittableRandom(1);
        List<Posting> given = new ArrayList<>();
        for (int i = 0; i < 50_000; i++) {
            Balance to = new Balance(random.nextInt(3), random.nextInt(200), random.nextInt(3));
            given.add(new Posting(to, random.nextLong()));
            netting.post(to.lane, to.account, to.asset, given.getLast().units);
        }
        assertThat(sums(flushed())).isEqualTo(sums(given));
    }

    private List<Posting> flushed() {
        netting.flush();
        List<Posting> postings = new ArrayList<>();
        Effect effect = new Effect();
        effect.wrap(out.array());
        for (int at = 0; at < out.size(); ) {
            at = effect.moveTo(at);
            postings.add(new Posting(new Balance(effect.lane(), effect.account(), effect.subject()), effect.units()));
        }
        out.clear();
        return postings;
    }

    private static Map<Balance, BigInteger> sums(List<Posting> postings) {
        Map<Balance, BigInteger> sums = new HashMap<>();
        postings.forEach(posting -> sums.merge(posting.to, BigInteger.valueOf(posting.units), BigInteger::add));
        return sums;
    }
}
