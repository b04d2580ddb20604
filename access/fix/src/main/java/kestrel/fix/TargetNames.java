package kestrel.fix;

import kestrel.protocol.Decoder;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The OrigClOrdID of each cancel or replace that waits for its outcome, by the request's id. The shard's log does not say how a
 * client named a target. The tape has those that the session's own orders would not give again.
 */
final class TargetNames {
    private static final int MAX_NAMES = 1 << 17;

    private record Name(long account, String text, boolean isStored) {}

    private final Tape tape;
    private final Long2ObjectHashMap<Name> names = new Long2ObjectHashMap<>();

    TargetNames(Tape tape) {
        this.tape = tape;
    }

    void put(long account, long id, String text, boolean store) {
        Name name = new Name(account, text, store);
        put(id, name);
        log(id, name);
    }

    @Nullable
    String find(long account, long id) {
        Name name = names.get(id);
        return name != null && name.account == account ? name.text : null;
    }

    void remove(long id) {
        Name name = names.remove(id);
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
            names.clear();
        } else if (kind == TapeRecord.TARGET_NAME) {
            long id = in.varint();
            Name name = new Name(in.varint(), in.text(), true);
            if (name.text.isEmpty()) {
                names.remove(id);
            } else {
                put(id, name);
            }
        }
    }

    private void put(long id, Name name) {
        if (names.size() == MAX_NAMES) {
            // Far fewer can be on their way, so these are nearly all of requests whose outcome never came.
            names.clear();
        }
        names.put(id, name);
    }

    private void log(long id, Name name) {
        if (name.isStored) {
            tape.begin(TapeRecord.TARGET_NAME).varint(id).varint(name.account).text(name.text);
            tape.finish();
        }
    }
}
