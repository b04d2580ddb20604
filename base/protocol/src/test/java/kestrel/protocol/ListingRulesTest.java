package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.ListingRules;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListingRulesTest {
    private static final Venue DOLLARS = new Venue(
            1, new Listing(1, 1, List.of(new Asset(0, "USD", 2)), List.of()), List.of(), new Placement(List.of()));

    @ParameterizedTest
    @CsvSource({"0, 1, 0, 5, 4", "0, 1, 5, 0, 4", "0, 100, 0, 5, 2", "2, 100, 25, 25, 4", "6, 1, 0, 10, 8"})
    void aFeeThatWouldOverchargeIsDeclinedWithTheWayOut(int decimals, long lot, int maker, int taker, int advised) {
        Venue venue = new ListAsset("ACME", decimals).applyTo(DOLLARS);
        Venue withoutFees = new ListPair(pair(lot, 0, 0)).applyTo(venue);

        assertDeclined(new ListPair(pair(lot, maker, taker)), venue, "with " + advised + " decimals or more");
        assertDeclined(new SetFees(0, maker, taker), withoutFees, "would overcharge");
        assertListed(advised, lot * Math.powExact(10L, advised - decimals), maker, taker);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 0", "0, 10000, 5", "0, 100, 100", "4, 10001, 7", "8, 1, 25"})
    void aFeeThatRoundsByLittleIsTaken(int decimals, long lot, int bps) {
        assertListed(decimals, lot, bps, bps);
    }

    @Test
    void anAssetMustHaveRoomForMillions() {
        assertDeclined(new ListAsset("ETH", 18), DOLLARS, "could hold only 9 ETH");
        assertDeclined(new ListAsset("ETH", 13), DOLLARS, "could hold only 922337 ETH");
        assertDeclined(new ListAsset("ETH", 19), DOLLARS, "from 0 to 12");
        assertThat(new ListAsset("ETH", 12).applyTo(DOLLARS).listing().assets()).hasSize(2);
    }

    @Test
    void protectionIsCheckedAndSurvivesEncodingAndOtherChanges() {
        Venue venue = new ListPair(pair(1, 0, 0)).applyTo(new ListAsset("ACME", 8).applyTo(DOLLARS));
        assertDeclined(new SetProtection(0, new Protection(1_000_001, 0, 0)), venue, "a collar is from 0");
        assertDeclined(new SetProtection(0, new Protection(0, -1, 0)), venue, "cannot be negative");
        assertDeclined(new SetProtection(1, Protection.NONE), venue, "no pair 1");

        Protection guards = new Protection(500, 1000, 70);
        Encoder out = new Encoder();
        new SetFees(0, 1, 2)
                .applyTo(new SetProtection(0, guards).applyTo(venue))
                .write(out);
        assertThat(Venue.read(new Decoder().wrap(out)).listing().pairs())
                .containsExactly(pair(1, 1, 2).withProtection(guards));
    }

    @Test
    void aPairThatOverchargesIsShownAsCancelOnlyAndCannotBeOpenedUntilItsFeesAreRepaired() {
        Venue shares = new ListAsset("ACME", 0).applyTo(DOLLARS);
        Venue old = shares.withListing(shares.listing().with(pair(1, 5, 5)));
        assertThat(ListingRules.asTraded(old.listing()).pairs())
                .containsExactly(pair(1, 5, 5).withState(PairState.CANCEL_ONLY));
        assertDeclined(new SetPairState(0, PairState.OPEN), old, "kestrel pair fees");

        Listing halted = new SetPairState(0, PairState.HALTED).applyTo(old).listing();
        assertThat(ListingRules.asTraded(halted)).isEqualTo(halted);
        assertThat(ListingRules.asTraded(new SetFees(0, 0, 0).applyTo(old).listing())
                        .pairs())
                .containsExactly(pair(1, 0, 0));
    }

    private static void assertListed(int decimals, long lot, int maker, int taker) {
        Venue venue = new ListAsset("ACME", decimals).applyTo(DOLLARS);
        assertThat(new ListPair(pair(lot, maker, taker))
                        .applyTo(venue)
                        .listing()
                        .pairs())
                .containsExactly(pair(lot, maker, taker));
    }

    private static void assertDeclined(Operation operation, Venue venue, String why) {
        assertThatThrownBy(() -> operation.applyTo(venue))
                .isInstanceOf(Declined.class)
                .hasMessageContaining(why);
    }

    private static Pair pair(long lotUnits, int maker, int taker) {
        return new Pair(0, "ACME-USD", 1, 0, lotUnits, lotUnits, maker, taker, 1000, 0);
    }
}
