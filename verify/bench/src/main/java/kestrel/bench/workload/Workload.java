package kestrel.bench.workload;

import java.util.Arrays;
import java.util.stream.Collectors;
import kestrel.protocol.Words;

/** A shape of traffic. Each differs from {@link #DEFAULT} only in what its name says. */
public enum Workload {
    DEFAULT,
    /** No bursts. */
    STEADY,
    ONE_PAIR,
    /** One account sends everything but the orders that trade with it. */
    ONE_ACCOUNT,
    /** About half as many trades as messages. */
    HEAVY_TRADING,
    /** The default traffic over 10,000 connections, of which the market makers' are hot. */
    MANY_CONNECTIONS,
    /** Adds balance reads, and orders that need money freed by the cancel or fill just before them. */
    READS,
    /** Every two seconds, one of the quietest pairs suddenly gets half of the traffic. */
    QUIET_PAIR,
    /** Adds orders that each sweep 3,000 resting orders. */
    SWEEPS,
    /** Every two seconds, a fifth of the open orders are cancelled at one instant. */
    CANCEL_WAVES,
    /** Adds accounts that lock all that they have, and then ask for more. */
    LAST_UNIT,
    /** Retail accounts crowd one pair. A quarter of the requests trade, and one in 17 is a market buy of no limit. */
    LISTING,
    /** The same messages as {@link #LISTING}, but each market buy has a {@code max_spend}. */
    LISTING_CAPPED,
    /** One pair is left to an auction of up to a million orders, which only {@code bench} holds. */
    AUCTION,
    /** The same for a cascade of up to 20,000 stops. */
    STOPS,
    /** Half of the messages are market makers' quotes, each of 20 levels. */
    QUOTES,
    /** See {@link Crash}. */
    CRASH,
    /** A harder {@link #CRASH}: in fewer waves, with a quarter on one pair, and with small sells behind each. */
    PANIC;

    public static Workload parse(String text) {
        return Arrays.stream(values())
                .filter(workload -> workload.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no workload is called " + text + "; there are "
                        + Arrays.stream(values()).map(Workload::toString).collect(Collectors.joining(", "))));
    }

    /** Market makers that send. */
    int activeMakers() {
        return this == ONE_ACCOUNT ? 1 : Population.MAKERS;
    }

    /** The share of orders that market makers send. */
    double makerShare() {
        return this == ONE_ACCOUNT ? 1 : isListing() ? 0.2 : 0.7;
    }

    /** Whether a pair apart from the traffic's has one long piece of work. */
    public boolean hasSideShow() {
        return this == AUCTION || this == STOPS;
    }

    boolean isListing() {
        return this == LISTING || this == LISTING_CAPPED;
    }

    @Override
    public String toString() {
        return Words.of(this).replace('_', '-');
    }
}
