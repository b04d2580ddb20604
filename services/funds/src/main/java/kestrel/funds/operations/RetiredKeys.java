package kestrel.funds.operations;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import kestrel.protocol.Key;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Envelope;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** Revoked keys that the venue no longer lists. Only their tags are kept, so that they stay revoked and their ids stay used. */
public final class RetiredKeys {
    public static final int LISTED_REVOKED = 256;

    private final RecordTable tags;

    public RetiredKeys(Memory memory) {
        tags = memory.addedIn(Rulebook.V0_3).newTable(0);
    }

    /** Leaves out the oldest of the keys that were revoked before this change. */
    public static Venue dropOldest(Venue before, Venue next) {
        List<Key> revoked = before.keys().stream().filter(Key::revoked).toList();
        Set<Key> dropped = Set.copyOf(revoked.subList(0, Math.max(0, revoked.size() - LISTED_REVOKED)));
        return next.withKeys(
                next.keys().stream().filter(key -> !dropped.contains(key)).toList());
    }

    public boolean holds(long keyTag) {
        return tags.size() > 0 && tags.find(keyTag, 0) != RecordTable.NONE;
    }

    /** Releases before 0.3.0 dropped no key, so their logs write nothing here. */
    public void follow(Venue before, Venue next) {
        Set<String> listed = next.keys().stream().map(Key::id).collect(Collectors.toSet());
        before.keys().stream()
                .filter(key -> !listed.contains(key.id()))
                .forEach(key -> tags.findOrInsert(Envelope.keyTagOf(key), 0));
        // A restore names its new keys without knowing of these.
        next.keys().stream()
                .mapToLong(Envelope::keyTagOf)
                .filter(this::holds)
                .forEach(tag -> tags.remove(tags.find(tag, 0)));
    }
}
