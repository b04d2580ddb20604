package kestrel.protocol.client;

import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Transfer;
import kestrel.protocol.operate.ListingRules;

/** A status message: news that no order caused. */
public sealed interface Notice extends LaneEvent {
    enum Change {
        LISTED,
        /** Halted, reopened, or limited to some requests. */
        STATE,
        FEES,
        /** Any other of its terms. */
        TERMS,
        /** It has a new tick or lot, and with them a new id. */
        RELISTED
    }

    /** It has all the pair's terms after the change. */
    record PairChanged(long timeMicros, Change change, Pair pair) implements Notice {
        static final int TYPE = 0;

        @Override
        public long account() {
            return EVERYONE;
        }

        @Override
        public LaneEvent asTraded(Listing listing) {
            return new PairChanged(timeMicros, change, ListingRules.asTraded(pair, listing));
        }

        @Override
        public void write(Encoder out) {
            pair.write(out.u8(TYPE).varint(timeMicros).code(change));
        }
    }

    /**
     * A pair's book has begun or ended an auction. It comes from the pair's shard, in its place among the reports, and is
     * left out in a gap.
     */
    record PhaseChanged(long timeMicros, PhaseChange change) implements Notice {
        static final int TYPE = 3;

        @Override
        public long account() {
            return EVERYONE;
        }

        @Override
        public void write(Encoder out) {
            change.write(out.u8(TYPE).varint(timeMicros));
        }
    }

    /**
     * Money came into an account, or left it.
     *
     * @param units positive for a deposit, negative for a withdrawal
     * @param reference the one that its sender gave, or empty
     */
    record Transferred(long timeMicros, long account, int asset, long units, String reference) implements Notice {
        static final int TYPE = 1;

        public static Transferred of(long timeMicros, Transfer transfer) {
            return new Transferred(timeMicros, transfer.account, transfer.asset, transfer.units, transfer.reference);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE)
                    .varint(timeMicros)
                    .varint(account)
                    .varint(asset)
                    .signed(units)
                    .text(reference);
        }
    }
}
