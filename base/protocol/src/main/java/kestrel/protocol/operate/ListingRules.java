package kestrel.protocol.operate;

import java.math.BigDecimal;
import java.math.RoundingMode;
import kestrel.protocol.Asset;
import kestrel.protocol.Breaker;
import kestrel.protocol.FeeClass;
import kestrel.protocol.FeeRates;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;

/**
 * What may be listed, whether a new venue's files or an operator asks. Each check throws {@link Declined}. What an
 * earlier release listed stays listed.
 */
public final class ListingRules {
    /** With this many, all accounts together can hold 9.2 million of an asset. */
    public static final int MAX_DECIMALS = 12;

    private ListingRules() {}

    public static void checkDecimals(String asset, int decimals) {
        Declined.unless(decimals >= 0 && decimals <= Asset.MAX_DECIMALS, "decimals must be from 0 to " + MAX_DECIMALS);
        Declined.unless(
                decimals <= MAX_DECIMALS,
                ("with %s decimals, all accounts together could hold only %s %s, since amounts have 64 bits;"
                                + " list it with %s decimals, or at most %s, and round transfers to that")
                        .formatted(
                                decimals,
                                BigDecimal.valueOf(Long.MAX_VALUE, decimals).setScale(0, RoundingMode.DOWN),
                                asset,
                                Asset.DEFAULT_DECIMALS,
                                MAX_DECIMALS));
    }

    /**
     * A buyer's fee is rounded up to a unit of the base asset. That is harmless if nothing is left to round, if a unit is
     * at most a basis point of a lot, or if units are as fine as by default.
     */
    public static void checkFees(Pair pair, Asset base) {
        for (int bps : new int[] {pair.takerFeeBps(), pair.makerFeeBps()}) {
            Declined.unless(bps >= 0 && bps <= Pair.BPS, "a fee is from 0 to " + Pair.BPS + " basis points");
            if (overcharges(pair, base, FeeRates.ofBps(bps))) {
                throw new Declined(overcharge(pair.lotUnits(), base, FeeRates.ofBps(bps)));
            }
        }
    }

    /** The same for a class, whose rates hold on every pair. */
    static void checkFeeClass(FeeClass feeClass, Pair pair, Listing listing) {
        Asset base = listing.assets().get(pair.base());
        for (int rate : new int[] {feeClass.takerRate(), feeClass.makerRate()}) {
            if (rate > 0 && !pair.state().hasEnded() && overcharges(pair, base, rate)) {
                throw new Declined("for class " + feeClass.name() + " on " + pair.name() + ", "
                        + overcharge(pair.lotUnits(), base, rate));
            }
        }
    }

    /** Only a pair that a release before 0.3.0 listed can. */
    public static boolean overcharges(Pair pair, Asset base) {
        return overcharges(pair, base, FeeRates.ofBps(pair.takerFeeBps()))
                || overcharges(pair, base, FeeRates.ofBps(pair.makerFeeBps()));
    }

    /** What clients are shown: a pair that overcharges takes only cancels, whatever state it was given. */
    public static Listing asTraded(Listing listing) {
        Listing traded = listing;
        for (Pair pair : listing.pairs()) {
            if (isHeldBack(pair, listing)) {
                traded = traded.with(asTraded(pair, listing));
            }
        }
        return traded;
    }

    /** The same for a pair's terms of any time, given a listing that has its assets. */
    public static Pair asTraded(Pair pair, Listing listing) {
        return isHeldBack(pair, listing) ? pair.withState(PairState.CANCEL_ONLY) : pair;
    }

    static boolean isHeldBack(Pair pair, Listing listing) {
        return pair.state() != PairState.CANCEL_ONLY
                && pair.state() != PairState.HALTED
                && !pair.state().hasEnded()
                && overcharges(pair, listing.assets().get(pair.base()));
    }

    private static boolean overcharges(Pair pair, Asset base, int rate) {
        return pair.lotUnits() < Pair.BPS
                && pair.lotUnits() * rate % FeeRates.WHOLE != 0
                && base.decimals() < Asset.DEFAULT_DECIMALS;
    }

    public static void checkProtection(Protection protection) {
        Declined.unless(
                protection.collarBps() >= 0 && protection.collarBps() <= Protection.MAX_COLLAR_BPS,
                "a collar is from 0 to " + Protection.MAX_COLLAR_BPS + " basis points");
        Declined.unless(
                protection.minValueUnits() >= 0 && protection.maxLots() >= 0,
                "a smallest value or largest quantity cannot be negative");
        checkBreaker(protection.breaker());
    }

    private static void checkBreaker(Breaker breaker) {
        Declined.unless(
                breaker.bps() >= 0 && breaker.bps() <= Breaker.MAX_BPS,
                "a breaker is from 0 to " + Breaker.MAX_BPS + " basis points");
        for (int millis : new int[] {breaker.windowMillis(), breaker.pauseMillis()}) {
            Declined.unless(
                    breaker.isOn() || millis == 0, "a window or a pause needs a breaker; give its basis points too");
            Declined.unless(
                    !breaker.isOn() || (millis >= 1 && millis <= Breaker.MAX_MILLIS),
                    "a breaker's window and pause are from 1 to " + Breaker.MAX_MILLIS + " ms");
        }
    }

    private static String overcharge(long lotUnits, Asset base, int rate) {
        int decimals = base.decimals();
        for (long units = lotUnits; units < Pair.BPS && decimals < Asset.DEFAULT_DECIMALS; units *= 10) {
            decimals++;
        }
        return ("a fee of %s bps would overcharge: fees round up to a whole unit, so a buyer of %s %s would pay %s %s."
                        + " List the asset with %s decimals or more and keep this lot size (an asset that is already listed"
                        + " needs a new name), or use lots of %s, or no fees")
                .formatted(
                        FeeRates.bpsText(rate),
                        base.text(lotUnits),
                        base.name(),
                        base.text(FeeRates.fee(lotUnits, rate)),
                        base.name(),
                        decimals,
                        base.text(Pair.BPS));
    }
}
