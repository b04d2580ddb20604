package kestrel.cli.input;

import java.math.BigDecimal;
import kestrel.protocol.Asset;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.operate.BreakerChange;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.ListingRules;

/** Turns a pair's terms, as a file or a command gives them, into the venue's units. Bad ones are {@link Declined}. */
public final class PairTerms {
    private PairTerms() {}

    /** Zero turns a guard off. The breaker's change starts from the pair's own. */
    public static Protection protection(
            Pair pair,
            Asset base,
            Asset quote,
            int collarBps,
            BigDecimal minValue,
            BigDecimal maxQuantity,
            BreakerChange breaker) {
        long maxUnits = units("the largest quantity", base, maxQuantity);
        Declined.unless(
                maxUnits % pair.lotUnits() == 0,
                "the largest quantity must be a multiple of the lot size, " + base.text(pair.lotUnits()));
        Protection protection = new Protection(
                collarBps,
                units("the smallest value", quote, minValue),
                maxUnits / pair.lotUnits(),
                breaker.applyTo(pair.protection().breaker()));
        ListingRules.checkProtection(protection);
        return protection;
    }

    public static long units(String what, Asset asset, BigDecimal amount) {
        try {
            return asset.units(amount);
        } catch (ArithmeticException _) {
            throw new Declined(what + " " + asset.whyNotUnits());
        }
    }
}
