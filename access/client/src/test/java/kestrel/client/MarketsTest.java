package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarketsTest {
    /** A tick of 0.05 and a lot of 0.001. */
    private final Markets markets = new Markets(new Listing(
            1,
            1,
            List.of(new Asset(0, "BTC", 8), new Asset(1, "USD", 6)),
            List.of(new Pair(0, "BTC-USD", 0, 1, 100_000, 50, 0, 0, 1000, 0))));

    @Test
    void convertsExactlyBothWays() {
        assertThat(markets.ticks(0, "64000.150")).isEqualTo(1_280_003);
        assertThat(markets.priceText(0, 1_280_003)).isEqualTo("64000.15");
        assertThat(markets.lots(0, "100")).isEqualTo(100_000);
        assertThat(markets.quantityText(0, 100_000)).isEqualTo("100");
        assertThat(markets.units(0, "92233720368.54775807")).isEqualTo(Long.MAX_VALUE);
        assertThat(markets.amountText(0, -1)).isEqualTo("-0.00000001");
    }

    @ParameterizedTest
    @CsvSource({"0.051, off_tick", "0.01, off_tick", "0, bad_price", "-5, bad_price", "9999999999999999999, overflow"})
    void rejectsPrices(String price, String reason) {
        assertThatThrownBy(() -> markets.ticks(0, price)).hasMessageStartingWith(reason);
    }

    @Test
    void ofTwoListingsTheOneWithMorePairsIsTheLater() {
        Markets earlier = new Markets(new Listing(1, 1, markets.listing().assets(), List.of()));

        assertThat(earlier.orLater(markets)).isSameAs(markets);
        assertThat(markets.orLater(earlier)).isSameAs(markets);
    }

    @Test
    void rejectsQuantitiesAmountsAndNames() {
        assertThatThrownBy(() -> markets.lots(0, "0.0015")).hasMessageStartingWith("off_lot");
        assertThatThrownBy(() -> markets.units(1, "0.0000001")).hasMessageStartingWith("bad_amount");
        assertThatThrownBy(() -> markets.pair("ETH-USD")).hasMessageStartingWith("unknown_pair");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "1e3", "1,5", " 1", "NaN"})
    void takesOnlyPlainDecimals(String text) {
        assertThatThrownBy(() -> markets.ticks(0, text)).isInstanceOf(NumberFormatException.class);
    }
}
