package kestrel.protocol.client;

import kestrel.protocol.Decoder;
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
            // Clients of 0.6.0 stop at a code that they lack. To them, a relisting is a listing.
            boolean relisted = change == Change.RELISTED;
            pair.write(out.u8(TYPE).varint(timeMicros).code(relisted ? Change.LISTED : change));
            if (relisted) {
                out.flag(true);
            }
        }

        static PairChanged read(Decoder in) {
            long timeMicros = in.varint();
            Change change = in.code(Change.values());
            Pair pair = Pair.read(in);
            boolean relisted = change == Change.LISTED && in.hasRemaining() && in.flag();
            return new PairChanged(timeMicros, relisted ? Change.RELISTED : change, pair);
        }
    }

    /**
     * A pair's book has begun or ended an auction. It comes from the pair's shard, in its place among the reports, and is
     * left out in a gap.
     */
    record PhaseChanged(long timeMicros, PhaseChange change) implements Notice {
        static final int TYPE = 3;

        /** For a delisting or a relisting. Clients of 0.6.0 pass over this type, and would stop at those kinds. */
        static final int LISTING_TYPE = 4;

        @Override
        public long account() {
            return EVERYONE;
        }

        @Override
        public void write(Encoder out) {
            boolean ofListing =
                    change.kind() == PhaseChange.Kind.DELISTED || change.kind() == PhaseChange.Kind.RELISTED;
            change.write(out.u8(ofListing ? LISTING_TYPE : TYPE).varint(timeMicros));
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
