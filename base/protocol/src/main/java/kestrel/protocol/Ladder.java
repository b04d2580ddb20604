package kestrel.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The levels that a quote asks for, in ticks and lots, with each side's best price first. Immutable.
 *
 * <p>In a request each side is a count, and then for each level the signed step from the price before, and its lots.
 */
public final class Ladder {
    /** On each side. */
    public static final int MAX_LEVELS = 32;

    public static final Ladder EMPTY = new Ladder(new long[0], new long[0]);

    /** More than any ladder of a {@link Builder}, and it leaves room for the fields that funds adds. */
    private static final int MAX_BYTES = Fields.MAX_BYTES * 3 / 4;

    private static final Side[] SIDES = Side.values();

    // A price and its lots, by turns.
    private final long[] bids;
    private final long[] asks;

    private Ladder(long[] bids, long[] asks) {
        this.bids = bids;
        this.asks = asks;
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * What a quote asks for, even if it has failed.
     *
     * @throws MalformedException if a client has sent other bytes than a ladder's
     */
    public static Ladder of(Request quote) {
        Decoder in = Decoder.of(quote.fields().bytes(OrderField.LADDER));
        if (!in.hasRemaining()) {
            return EMPTY;
        } else if (in.remaining() > MAX_BYTES) {
            throw new MalformedException("a ladder is longer than " + MAX_BYTES + " bytes");
        }
        Ladder ladder = new Ladder(readSide(in), readSide(in));
        if (in.hasRemaining() || ladder.isEmpty()) {
            throw new MalformedException("a ladder is empty or padded");
        }
        return ladder;
    }

    public boolean isEmpty() {
        return bids.length == 0 && asks.length == 0;
    }

    public int count(Side side) {
        return levels(side).length / 2;
    }

    public long price(Side side, int index) {
        return levels(side)[2 * index];
    }

    public long lots(Side side, int index) {
        return levels(side)[2 * index + 1];
    }

    /**
     * What one side locks, in units of the asset that it pays.
     *
     * @throws ArithmeticException on overflow
     */
    public long need(Pair pair, Side side) {
        long units = 0;
        for (int i = 0; i < count(side); i++) {
            units = Math.addExact(units, pair.paid(side, price(side, i), lots(side, i)));
        }
        return units;
    }

    /** Why the pair's terms do not allow it, or null. */
    public @Nullable Reason faultOn(Pair pair) {
        for (Side side : SIDES) {
            Reason fault = faultOfSide(pair, side);
            if (fault != null) {
                return fault;
            }
        }
        return bids.length > 0 && asks.length > 0 && bids[0] >= asks[0] ? Reason.BAD_PRICE : null;
    }

    private @Nullable Reason faultOfSide(Pair pair, Side side) {
        if (count(side) > MAX_LEVELS) {
            return Reason.TOO_MANY_LEVELS;
        }
        for (int i = 0; i < count(side); i++) {
            long price = price(side, i);
            long lots = lots(side, i);
            if (price <= 0 || (i > 0 && !isBetter(side, price(side, i - 1), price))) {
                return Reason.BAD_PRICE;
            } else if (lots <= 0) {
                return Reason.BAD_QUANTITY;
            } else if (pair.protection().isTooLarge(lots)) {
                return Reason.ABOVE_MAX_QUANTITY;
            } else if (pair.protection().isTooSmall(pair, price, lots)) {
                return Reason.BELOW_MIN_VALUE;
            }
        }
        return fits(pair, side) ? null : Reason.OVERFLOW;
    }

    private boolean fits(Pair pair, Side side) {
        long units = 0;
        for (int i = 0; i < count(side) && units >= 0; i++) {
            if (!TermsCheck.fits(pair, price(side, i), lots(side, i))) {
                return false;
            }
            units += pair.paid(side, price(side, i), lots(side, i));
        }
        return units >= 0;
    }

    public static boolean isBetter(Side side, long price, long other) {
        return side == Side.BUY ? price > other : price < other;
    }

    byte[] toBytes() {
        Encoder out = new Encoder(2 * (bids.length + asks.length) + 2 * Encoder.MAX_VARINT_BYTES);
        for (int i = 0; i < SIDES.length && !isEmpty(); i++) {
            long[] levels = levels(SIDES[i]);
            out.varint(levels.length / 2);
            for (int at = 0; at < levels.length; at += 2) {
                out.signed(levels[at] - (at == 0 ? 0 : levels[at - 2])).varint(levels[at + 1]);
            }
        }
        return out.toArray();
    }

    private static long[] readSide(Decoder in) {
        int count = in.count();
        if (count > in.remaining() / 2) {
            throw new MalformedException("a ladder ends too early");
        }
        long[] levels = new long[2 * count];
        long price = 0;
        for (int at = 0; at < levels.length; at += 2) {
            price += in.signed();
            levels[at] = price;
            levels[at + 1] = in.varint();
        }
        return levels;
    }

    private long[] levels(Side side) {
        return side == Side.BUY ? bids : asks;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Ladder ladder && Arrays.equals(bids, ladder.bids) && Arrays.equals(asks, ladder.asks);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(bids) + Arrays.hashCode(asks);
    }

    @Override
    public String toString() {
        return "bids=" + Arrays.toString(bids) + " asks=" + Arrays.toString(asks);
    }

    /** Takes levels in any order. It keeps only one more than a side may have, which is enough for the quote to fail. */
    public static final class Builder {
        private final long[][] levels = new long[SIDES.length][2 * (MAX_LEVELS + 1)];
        private final int[] ends = new int[SIDES.length];

        private Builder() {}

        public Builder bid(long ticks, long lots) {
            return add(Side.BUY, ticks, lots);
        }

        public Builder ask(long ticks, long lots) {
            return add(Side.SELL, ticks, lots);
        }

        public Builder add(Side side, long ticks, long lots) {
            long[] sorted = levels[side.ordinal()];
            int at = ends[side.ordinal()];
            if (at < sorted.length) {
                for (; at > 0 && precedes(side, ticks, lots, sorted, at - 2); at -= 2) {
                    System.arraycopy(sorted, at - 2, sorted, at, 2);
                }
                sorted[at] = ticks;
                sorted[at + 1] = lots;
                ends[side.ordinal()] += 2;
            }
            return this;
        }

        /** Leaves the builder empty, for the next ladder. */
        public Ladder build() {
            Ladder ladder = new Ladder(copy(Side.BUY), copy(Side.SELL));
            Arrays.fill(ends, 0);
            return ladder;
        }

        /** Only a quote that fails has equal prices. Even its bytes must not depend on the order of adding. */
        private static boolean precedes(Side side, long ticks, long lots, long[] sorted, int at) {
            return ticks == sorted[at] ? lots < sorted[at + 1] : isBetter(side, ticks, sorted[at]);
        }

        private long[] copy(Side side) {
            return Arrays.copyOf(levels[side.ordinal()], ends[side.ordinal()]);
        }
    }
}
