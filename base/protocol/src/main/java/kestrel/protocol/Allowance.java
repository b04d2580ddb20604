package kestrel.protocol;

/**
 * How much a key may ask of the venue. Zero is no limit.
 *
 * @param requestsPerSecond orders and replaces, in each funds partition and over all the key's connections. Cancels and
 *     calls are counted apart
 * @param openOrders the key can place no resting order for an account that has this many open orders
 */
public record Allowance(int requestsPerSecond, int openOrders) {
    /**
     * For the keys that a cluster is made with, which its tools need at full speed. {@code key issue} gives {@link
     * #DEFAULT}, which keeps one firm from using up the venue, so give each firm such a key. What the limits gain by
     * themselves was not measured; the nearest journal entry is journal/bounded-work.md.
     */
    public static final Allowance UNLIMITED = new Allowance(0, 0);

    public static final Allowance DEFAULT = new Allowance(10_000, 100_000);

    public Allowance {
        if (requestsPerSecond < 0 || openOrders < 0) {
            throw new IllegalArgumentException("a limit cannot be negative");
        }
    }

    public String describe() {
        return (requestsPerSecond == 0 ? "no rate limit" : requestsPerSecond + " requests a second") + ", "
                + (openOrders == 0 ? "no limit on open orders" : openOrders + " open orders an account");
    }

    public void write(Encoder out) {
        out.varint(requestsPerSecond).varint(openOrders);
    }

    public static Allowance read(Decoder in) {
        return new Allowance(in.count(), in.count());
    }
}
