package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import kestrel.protocol.AccountTerms.Range;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetFeeClass;
import org.junit.jupiter.api.Test;

class FeeClassTest {
    private static final Pair SHARES = new Pair(0, "A-USD", 0, 1, 1, 1, 0, 0, 0, 0);

    private Venue venue = new Venue(
            1,
            new Listing(1, 1, List.of(new Asset(0, "A", 0), new Asset(1, "USD", 8)), List.of()),
            List.of(),
            new Placement(List.of()));

    @Test
    void feesRoundUpAndRebatesDownAtAnySize() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            long units = Long.MAX_VALUE >> random.nextInt(63);
            int makerRate = -random.nextInt(FeeRates.WHOLE + 1);
            int takerRate = random.nextInt(FeeRates.WHOLE + 1);
            Trade trade = new Trade();
            trade.makerRates = FeeRates.of(makerRate, FeeRates.WHOLE);
            trade.takerRates = FeeRates.of(FeeRates.WHOLE, takerRate);
            trade.charge(SHARES, units, units);
            assertThat(trade.makerFee).isZero();
            assertThat(trade.takerFee).isEqualTo(share(units, takerRate, RoundingMode.UP));
            assertThat(trade.rebate).isEqualTo(Math.min(trade.takerFee, share(units, -makerRate, RoundingMode.DOWN)));
        }
    }

    @Test
    void rangesSplitAndJoinAndKeepWhatIsNotGiven() {
        apply(new SetFeeClass(new FeeClass("vip", -1, 1)));
        apply(new SetAccounts(10, Long.MAX_VALUE, "VIP", ""));
        apply(new SetAccounts(5, 20, "", "acme"));
        assertThat(venue.terms().ranges())
                .containsExactly(new Range(5, 9, 0, 1), new Range(10, 20, 1, 1), new Range(21, Long.MAX_VALUE, 1, 0));
        apply(new SetAccounts(1, 30, "", "none"));
        assertThat(venue.terms().ranges()).containsExactly(new Range(10, Long.MAX_VALUE, 1, 0));
    }

    @Test
    void aClassAndAPairThatItWouldOverchargeExcludeEachOther() {
        Venue empty = venue;
        Operation retail = new SetFeeClass(new FeeClass("retail", 0, 150));
        apply(retail);
        assertThatThrownBy(() -> apply(new ListPair(SHARES))).hasMessageContaining("1.5 bps would overcharge");
        venue = new ListPair(SHARES).applyTo(empty);
        assertThatThrownBy(() -> apply(retail)).hasMessageContaining("1.5 bps would overcharge");
    }

    private void apply(Operation operation) {
        Encoder bytes = new Encoder();
        operation.applyTo(venue).write(bytes);
        venue = Venue.read(new Decoder().wrap(bytes));
    }

    private static long share(long units, int rate, RoundingMode rounding) {
        return BigDecimal.valueOf(units)
                .multiply(BigDecimal.valueOf(rate, 6))
                .setScale(0, rounding)
                .longValueExact();
    }
}
