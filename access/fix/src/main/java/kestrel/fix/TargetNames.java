package kestrel.fix;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * The OrigClOrdID of each cancel or replace that waits for its outcome, by the request's account and id. The shard's log does not say how a
 * client named a target. The tape has those that the session's own orders would not give again.
 */
final class TargetNames {
    private static final int MAX_NAMES = 1 << 17;

    /** Enough for some 40,000 names of the usual length. */
    private static final long MAX_COPIES_BYTES = 8 << 20;

    /** About what a name takes of the heap beside its text. */
    private static final int OVERHEAD_BYTES = 160;

    /** {@code seq} is the MsgSeqNum of the request that gave it. Another with the same id leaves it alone until it is accepted. */
    private record Name(long seq, String text, boolean isStored) {}

    private final Tape tape;
    private final Map<OrderTable.Id, Name> names = new LinkedHashMap<>();
    /** A copy's outcome may have come already. Nothing would then remove its name, so these are never stored, and the oldest go. */
    private final SequencedMap<OrderTable.Id, Name> ofCopies = new LinkedHashMap<>();

    private long namesBytes;
    private long copiesBytes;

    TargetNames(Tape tape) {
        this.tape = tape;
    }

    void put(Ticket ticket, boolean store) {
        remove(ticket.account, ticket.id);
        OrderTable.Id request = new OrderTable.Id(ticket.account, ticket.id);
        Name name = new Name(ticket.seq, ticket.origClOrdId, store);
        put(request, name);
        log(request, name);
    }

    void putOfCopy(Ticket ticket) {
        if (find(ticket.account, ticket.id) != null) {
            return;
        }
        Name name = new Name(ticket.seq, ticket.origClOrdId, false);
        ofCopies.put(new OrderTable.Id(ticket.account, ticket.id), name);
        copiesBytes += bytesOf(name);
        while (copiesBytes > MAX_COPIES_BYTES) {
            copiesBytes -= bytesOf(ofCopies.pollFirstEntry().getValue());
        }
    }

    long heldBytes() {
        return namesBytes + copiesBytes;
    }

    @Nullable
    String find(long account, long id) {
        Name name = nameOf(account, id);
        return name == null ? null : name.text;
    }

    /** Whether the name under its id is this message's. */
    boolean hasNameOf(Ticket ticket) {
        Name name = nameOf(ticket.account, ticket.id);
        return name != null && name.seq == ticket.seq && name.text.equals(ticket.origClOrdId);
    }

    void remove(long account, long id) {
        OrderTable.Id request = new OrderTable.Id(account, id);
        copiesBytes -= bytesOf(ofCopies.remove(request));
        Name name = names.remove(request);
        namesBytes -= bytesOf(name);
        if (name != null) {
            log(request, new Name(0, "", name.isStored));
        }
    }

    void restate() {
        names.forEach(this::log);
    }

    /** Takes a record of the tape as it is loaded. */
    void load(TapeRecord kind, Decoder in) {
        if (kind == TapeRecord.RESTATEMENT) {
            clear();
        } else if (kind == TapeRecord.TARGET_NAME) {
            OrderTable.Id request = new OrderTable.Id(in.varint(), in.varint());
            Name name = new Name(in.varint(), in.text(), true);
            if (name.text.isEmpty()) {
                namesBytes -= bytesOf(names.remove(request));
            } else {
                put(request, name);
            }
        }
    }

    private @Nullable Name nameOf(long account, long id) {
        OrderTable.Id request = new OrderTable.Id(account, id);
        Name name = names.get(request);
        return name == null ? ofCopies.get(request) : name;
    }

    private void put(OrderTable.Id request, Name name) {
        if (names.size() == MAX_NAMES) {
            // Far fewer can be on their way, so these are nearly all of requests whose outcome never came.
            clear();
        }
        namesBytes += bytesOf(name) - bytesOf(names.put(request, name));
    }

    private void clear() {
        names.clear();
        namesBytes = 0;
    }

    private static long bytesOf(@Nullable Name name) {
        return name == null ? 0 : OVERHEAD_BYTES + name.text.length();
    }

    private void log(OrderTable.Id request, Name name) {
        if (name.isStored) {
            tape.begin(TapeRecord.TARGET_NAME)
                    .varint(request.account())
                    .varint(request.order())
                    .varint(name.seq)
                    .text(name.text);
            tape.finish();
        }
    }
}
