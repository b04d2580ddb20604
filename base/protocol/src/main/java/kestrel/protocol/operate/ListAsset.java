package kestrel.protocol.operate;

import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** Adds an asset. */
public record ListAsset(String name, int decimals) implements Operation {
    static ListAsset read(Decoder in) {
        return new ListAsset(in.text(), in.count());
    }

    @Override
    public Kind kind() {
        return Kind.LIST_ASSET;
    }

    @Override
    public void writeFields(Encoder out) {
        out.text(name).varint(decimals);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Listing listing = venue.listing();
        Declined.unlessName(name);
        Declined.unless(
                listing.assets().stream().noneMatch(asset -> asset.name().equalsIgnoreCase(name)),
                name + " is already listed");
        ListingRules.checkDecimals(name, decimals);
        return venue.withListing(listing.with(new Asset(listing.assets().size(), name, decimals)));
    }

    @Override
    public String describe(Listing listing) {
        return "list asset " + name + " with " + decimals + " decimals";
    }
}
