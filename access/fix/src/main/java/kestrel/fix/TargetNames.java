package kestrel.fix;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import kestrel.protocol.Decoder;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The OrigClOrdID of each cancel or replace that waits for its outcome, by the request's id. The shard's log does not say how a
 * client named a target. The tape has those that the session's own orders would not give again.
 */
final class TargetNames {
    private static final int MAX_NAMES = 1 << 17;

    /** Enough for some 40,000 names of the usual length. */
    private static final long MAX_COPIES_BYTES = 8 << 20;

    /** About what a name takes of the heap beside its text. */
    private static final int OVERHEAD_BYTES = 160;

    private record Name(long account, String text, boolean isStored) {}

    private final Tape tape;
    private final Long2ObjectHashMap<Name> names = new Long2ObjectHashMap<>();
    /** A copy's outcome may have come already. Nothing would then remove its name, so these are never stored, and the oldest go. */
    private final SequencedMap<Long, Name> ofCopies = new LinkedHashMap<>();

    private long namesBytes;
    private long copiesBytes;

    TargetNames(Tape tape) {
        this.tape = tape;
    }

    void put(long account, long id, String text, boolean store) {
        Name name = new Name(account, text, store);
        put(id, name);
        log(id, name);
    }

    void putOfCopy(long account, long id, String text) {
        if (find(account, id) != null) {
            return;
        }
        Name name = new Name(account, text, false);
        copiesBytes += bytesOf(name) - bytesOf(ofCopies.put(id, name));
        while (copiesBytes > MAX_COPIES_BYTES) {
            copiesBytes -= bytesOf(ofCopies.pollFirstEntry().getValue());
        }
    }

    long heldBytes() {
        return namesBytes + copiesBytes;
    }

    @Nullable
    String find(long account, long id) {
        Name name = names.get(id);
        if (name == null || name.account != account) {
            name = ofCopies.get(id);
        }
        return name != null && name.account == account ? name.text : null;
    }

    void remove(long id) {
        copiesBytes -= bytesOf(ofCopies.remove(id));
        Name name = names.remove(id);
        namesBytes -= bytesOf(name);
        if (name != null) {
            log(id, new Name(name.account, "", name.isStored));
        }
    }

    void restate() {
        names.forEachLong(this::log);
    }

    /** Takes a record of the tape as it is loaded. */
    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            clear();
        } else if (kind == TapeRecord.TARGET_NAME) {
            long id = in.varint();
            Name name = new Name(in.varint(), in.text(), true);
            if (name.text.isEmpty()) {
                namesBytes -= bytesOf(names.remove(id));
            } else {
                put(id, name);
            }
        }
    }

    private void put(long id, Name name) {
        if (names.size() == MAX_NAMES) {
            // Far fewer can be on their way, so these are nearly all of requests whose outcome never came.
            clear();
        }
        namesBytes += bytesOf(name) - bytesOf(names.put(id, name));
    }

    private void clear() {
        names.clear();
        namesBytes = 0;
    }

    private static long bytesOf(@Nullable Name name) {
        return name == null ? 0 : OVERHEAD_BYTES + name.text.length();
    }

    private void log(long id, Name name) {
        if (name.isStored) {
            tape.begin(TapeRecord.TARGET_NAME).varint(id).varint(name.account).text(name.text);
            tape.finish();
        }
    }
}
