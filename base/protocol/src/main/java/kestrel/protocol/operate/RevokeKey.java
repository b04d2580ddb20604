package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** Ends a key and its connections. Its orders stay. */
public record RevokeKey(String keyId) implements Operation {
    static RevokeKey read(Decoder in) {
        return new RevokeKey(in.text());
    }

    @Override
    public Kind kind() {
        return Kind.REVOKE_KEY;
    }

    @Override
    public void writeFields(Encoder out) {
        out.text(keyId);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(Key.isId(keyId), Key.ID_RULE);
        Declined.unless(venue.key(keyId) != null, "there is no key named " + keyId);
        return venue.withKeys(venue.keys().stream()
                .map(key -> key.id().equals(keyId) ? key.revoke() : key)
                .toList());
    }

    @Override
    public String describe(Listing listing) {
        return "revoke key " + keyId;
    }

    @Override
    public boolean onlyStops() {
        return true;
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return false;
    }

    /** No key revokes itself, so the venue always has an operator. */
    @Override
    public boolean isAllowed(Key key) {
        return Operation.super.isAllowed(key) && !key.id().equals(keyId);
    }
}
