package kestrel.simulator;

/** What a run may add to its traffic. Each is off unless asked for, so that a seed keeps its story. */
public enum Feature {
    /** Pairs have breakers that the traffic trips, and an operator holds auctions. */
    AUCTIONS,
    /** Traders quote, and set their protection. */
    QUOTES,
    STOPS,

    /** An operator sets fee classes and firms. With quotes, makers also limit their value across pairs. */
    TERMS,
    /** An operator relists pairs, and delists them for a while.  */
    RELIST
}
