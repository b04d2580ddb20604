package kestrel.operations;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** A backup cannot know which of its keys were revoked later. So a restore revokes all that nobody vouches for. */
final class KeyRenewal {
    private KeyRenewal() {}

    /** Returns the venue with its new keys. The folder's own two get successors, unless they are kept. Those are named
     * after the new history, since the venue no longer lists every id that it has used. */
    static Venue apply(Venue venue, Set<String> kept, ClusterFolder folder) {
        for (String id : kept) {
            if (!isActive(venue, id)) {
                throw new CommandException("the backup has no active key named " + id + "; it has "
                        + venue.keys().stream()
                                .filter(key -> !key.revoked())
                                .map(Key::id)
                                .toList());
            }
        }
        List<Key> keys = new ArrayList<>();
        venue.keys().forEach(key -> keys.add(kept.contains(key.id()) ? key : key.revoke()));
        if (!folder.hasOperator() || !kept.contains(folder.operator().id())) {
            keys.add(successor(venue, folder, "operator", Key.Access.OPERATE, Listing.FEE_ACCOUNT));
        }
        boolean hasTrader = Files.exists(folder.credentialFile("trader"));
        if (hasTrader || folder.file().test()) {
            String trader = hasTrader ? folder.trader().id() : "trader";
            // The archive may have carried the backup through an earlier restore, which gave the key a successor.
            boolean wanted = isActive(venue, trader)
                    || venue.keys().stream()
                            .anyMatch(key -> !key.revoked() && key.id().matches("trader-[0-9]{15}"));
            if (wanted && !(hasTrader && kept.contains(trader))) {
                keys.add(successor(venue, folder, "trader", Key.Access.TRADE, 1));
            }
        }
        return venue.withKeys(keys);
    }

    private static boolean isActive(Venue venue, String id) {
        Key key = venue.key(id);
        return key != null && !key.revoked();
    }

    private static Key successor(Venue venue, ClusterFolder folder, String name, Key.Access access, long firstAccount) {
        String id = name + "-" + venue.listing().history();
        Path file = folder.credentialFile(name);
        if (Files.exists(file)) {
            ClusterFolder.deleteTree(file);
        }
        return new Key(id, Key.hash(Credential.create(id, file).secret()), access, firstAccount, Long.MAX_VALUE);
    }
}
