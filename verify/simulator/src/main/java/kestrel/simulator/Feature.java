package kestrel.simulator;

import java.util.EnumSet;
import java.util.Set;

/** What a run may add to its traffic or its storm. Each is off unless asked for, so that a seed keeps its story. */
public enum Feature {
    /** Pairs have breakers that the traffic trips, and an operator holds auctions. */
    AUCTIONS,
    /** During auctions, the operator also halts the venue and changes breakers. */
    HALTS,
    /** Traders quote, and set their protection. */
    QUOTES,
    /** FIX sessions quote, under limits by value too. */
    MASS_QUOTES,
    /** Traders place and move stops. */
    STOPS,
    /** An operator sets fee classes and firms. With quotes, makers also limit their value across pairs. */
    TERMS,
    /** An operator relists pairs, and delists them for a while. */
    RELIST,
    /** Traders and FIX sessions buy by amount. */
    AMOUNTS,
    /** Traders place and replace {@code oco}s. */
    OCO,
    /** Traders place and replace trailing stops. */
    TRAILS,
    /** Traders place icebergs. */
    ICEBERGS,
    /** Half of the orders that may stay open have an expiry time, and share it with many others. */
    EXPIRIES,
    /** Healthy leaders are deposed many times a second. */
    WRONG_ELECTIONS;

    /** All kinds of request. The quotes come from the FIX sessions if there are any, and otherwise from the traders. */
    public static Set<Feature> all(boolean withFix) {
        return EnumSet.complementOf(EnumSet.of(withFix ? QUOTES : MASS_QUOTES, EXPIRIES, WRONG_ELECTIONS));
    }
}
