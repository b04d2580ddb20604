package kestrel.apis;

import java.util.HashMap;
import java.util.Map;
import kestrel.client.Markets;
import kestrel.protocol.Key;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ListingRules;
import org.jspecify.annotations.Nullable;

/**
 * One version of the venue's keys and listing. Immutable. With it an API turns a wrong key away without troubling the
 * gateway's loop; the gateway and funds still check whatever the API lets through.
 */
public final class Directory {
    private final Venue venue;
    private final Markets markets;
    private final Map<String, Key> keys = new HashMap<>();

    public Directory(Venue venue) {
        this.venue = venue;
        markets = new Markets(ListingRules.asTraded(venue.listing()));
        venue.keys().forEach(key -> keys.put(key.id(), key));
    }

    public Venue venue() {
        return venue;
    }

    public Markets markets() {
        return markets;
    }

    /** False until the upgrade to 0.7.0 has been finalized. */
    public boolean hasPublicIds() {
        return venue.rulebook().includes(Rulebook.V0_7);
    }

    /** Null if the key is unknown or revoked, or the secret is wrong. */
    public @Nullable Login logIn(String keyId, String secret) {
        Key key = keys.get(keyId);
        return key != null && key.matches(secret) ? new Login(key, secret) : null;
    }

    /** False once the key has been changed or revoked. */
    public boolean isCurrent(Login login) {
        return login.key().equals(keys.get(login.key().id()));
    }
}
