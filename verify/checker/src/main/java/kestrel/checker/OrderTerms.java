package kestrel.checker;

import org.jspecify.annotations.Nullable;

/**
 * What an order takes from its account as it is accepted, and keeps.
 *
 * @param rates null if it pays its pair's
 * @param firm zero for none
 */
public record OrderTerms(@Nullable Rates rates, long firm) {
    public static final OrderTerms NONE = new OrderTerms(null, 0);

    Rates ratesOr(Rates ofPair) {
        return rates == null ? ofPair : rates;
    }
}
