package kestrel.operations;

import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.SliceReader;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;

/**
 * Rebuilds a listing by adding the assets and pairs that logs show to have been listed later, so that a report of
 * losses can give their names and sizes. Adding one twice does nothing.
 */
final class LaterListings {
    private final LedgerReader ledger = new LedgerReader();
    private Listing listing;

    LaterListings(Listing listing) {
        this.listing = listing;
    }

    Listing listing() {
        return listing;
    }

    /** The transfer lane's slice of a funds batch, or an entry of that lane. */
    void addSlice(Decoder entry) {
        for (SliceReader slice = new SliceReader().wrap(entry); slice.hasNext(); ) {
            LaneRecord kind = slice.next();
            if (kind == LaneRecord.OPERATION) {
                add(slice.operated().operation());
            } else if (kind == LaneRecord.PAIR) {
                add(slice.pair());
            }
        }
    }

    /** An entry of the ledger. */
    void addSettled(long stamp, Decoder entry) {
        ledger.wrap(entry).visit(stamp, (_, kind, record) -> {
            if (kind == LedgerRecord.OPERATION) {
                add(record.operated().operation());
            } else if (kind == LedgerRecord.PAIR) {
                add(record.pair());
            }
        });
    }

    private void add(Pair relisted) {
        if (relisted.hasPredecessor() && relisted.id() == listing.pairs().size()) {
            listing = listing.with(relisted);
        }
    }

    private void add(Operation operation) {
        if (operation instanceof ListAsset(String name, int decimals)
                && listing.assets().stream().noneMatch(asset -> asset.name().equals(name))) {
            listing = listing.with(new Asset(listing.assets().size(), name, decimals));
        } else if (operation instanceof ListPair(Pair terms)
                && Math.max(terms.base(), terms.quote()) < listing.assets().size()
                && listing.pairs().stream().noneMatch(pair -> pair.name().equals(terms.name()))) {
            listing = listing.with(terms.placed(listing.pairs().size(), 0));
        }
    }
}
