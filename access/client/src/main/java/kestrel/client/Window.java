package kestrel.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Fields;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/**
 * One partition's open requests, by number. They sit in a ring that grows up to a limit. A request that has its answer
 * and still waits for matching is moved aside when the ring needs its place, so that one stopped shard cannot block
 * the others.
 */
final class Window {
    enum State {
        CLOSED,
        UNANSWERED,
        /** Accepted by funds, with the report left to the shard's event. */
        ACCEPTED_QUIETLY,
        ACCEPTED,
        /** Sent again from a checkpoint, after funds had dropped its answer. Only its events can tell that it was accepted. */
        FORGOTTEN
    }

    /** Reused once it is closed. */
    static final class Slot {
        final Request request = new Request();
        long tag;
        State state = State.CLOSED;

        /** Of a mass cancel: the removals seen so far, and how many of them found their order. */
        int removals;

        int removed;

        /** Of a request that is accepted quietly. */
        long locked;
    }

    /** A ring of this size stays in the processor's cache. */
    private static final int SMALL_CAPACITY = 4096;

    /** An open request may take as much again: for its options, its place aside, or its copy on the way. */
    private static final int SLOT_BYTES = 176;

    private static final State[] STATES = State.values();

    private final int maxCapacity;
    private final Map<Long, Slot> aside = new TreeMap<>();
    private Slot[] ring = {new Slot(), new Slot()};
    private long next = 1;
    private long answeredUpTo;
    private int open;

    /** The most that were open since the ring last came round. */
    private int mostOpen;
    /** No closed slot up to this number holds options. Negative until a request has had some. */
    private long releasedUpTo = -1;

    Window(int size) {
        maxCapacity = Math.min(RequestRun.WINDOW, Integer.highestOneBit(size * 4 - 1));
    }

    long nextNumber() {
        return next;
    }

    /** Every number up to this one has its answer. */
    long answeredUpTo() {
        while (answeredUpTo + 1 < next && unanswered(answeredUpTo + 1) == null) {
            answeredUpTo++;
        }
        return answeredUpTo;
    }

    boolean hasUnanswered() {
        return answeredUpTo() + 1 < next;
    }

    int capacity() {
        return ring.length;
    }

    /** About how much memory it takes. */
    long heldBytes() {
        return (long) SLOT_BYTES * (ring.length + open);
    }

    int open() {
        return open;
    }

    /** Gives the request the next number, or returns false if the oldest unanswered one is too far back. */
    boolean add(Request request, long tag) {
        if (releasedUpTo < 0 && !request.fields().isEmpty()) {
            releasedUpTo = next - 1;
        }
        if (next - answeredUpTo > RequestRun.WINDOW && next - answeredUpTo() > RequestRun.WINDOW) {
            return false;
        }
        if (index(next) == 0 && ring.length > SMALL_CAPACITY) {
            shrinkIfRoomy();
        }
        return put(request, next, tag, State.UNANSWERED, maxCapacity);
    }

    /** The copy of the request that was added last. */
    Request last() {
        return ring[index(next - 1)].request;
    }

    /** A closed slot would keep its fields alive until it is reused, for every young collection to copy. */
    void releaseOptions() {
        for (; releasedUpTo >= 0 && releasedUpTo + 1 < next; releasedUpTo++) {
            Slot slot = ring[index(releasedUpTo + 1)];
            if (slot.state == State.CLOSED) {
                slot.request.withFields(Fields.NONE);
            } else if (slot.request.number == releasedUpTo + 1) {
                return;
            }
        }
    }

    /** Leaves numbers that an earlier run of the session used. */
    void skipTo(long number) {
        if (number > next) {
            if (!hasUnanswered()) {
                answeredUpTo = number - 1;
            }
            next = number;
        }
    }

    @Nullable
    Slot find(long number) {
        Slot slot = ring[index(number)];
        if (slot.request.number == number && slot.state != State.CLOSED) {
            return slot;
        }
        return aside.isEmpty() ? null : aside.get(number);
    }

    @Nullable
    Slot unanswered(long number) {
        Slot slot = ring[index(number)];
        return slot.request.number == number && slot.state == State.UNANSWERED ? slot : null;
    }

    void close(Slot slot) {
        slot.state = State.CLOSED;
        open--;
        if (ring[index(slot.request.number)] != slot) {
            aside.remove(slot.request.number);
        }
    }

    /** In order of number. */
    List<Slot> openSlots() {
        List<Slot> slots = new ArrayList<>(aside.values());
        Arrays.stream(ring).filter(slot -> slot.state != State.CLOSED).forEach(slots::add);
        slots.sort(Comparator.comparingLong(slot -> slot.request.number));
        return slots;
    }

    void write(Encoder out) {
        List<Slot> slots = openSlots();
        RequestCodec codec = RequestCodec.forSent();
        out.varint(answeredUpTo()).varint(next);
        out.list(
                slots,
                (slot, to) -> codec.write(
                        slot.request,
                        to.code(slot.state)
                                .signed(slot.tag)
                                .varint(slot.removals)
                                .varint(slot.removed)
                                .varint(slot.locked)));
    }

    void restore(Decoder in, boolean hasLocks) {
        answeredUpTo = in.varint();
        long savedNext = in.varint();
        RequestCodec codec = RequestCodec.forSent();
        Request request = new Request();
        for (int left = in.count(); left > 0; left--) {
            State state = in.code(STATES);
            long tag = in.signed();
            int removals = in.count();
            int removed = in.count();
            long locked = hasLocks ? in.varint() : 0;
            codec.read(in.u8(), in, request);
            if (!put(request, request.number, tag, state, RequestRun.WINDOW)) {
                throw new MalformedException("the checkpoint's requests span more than a window");
            }
            ring[index(request.number)].removals = removals;
            ring[index(request.number)].removed = removed;
            ring[index(request.number)].locked = locked;
        }
        next = savedNext;
    }

    private boolean put(Request request, long number, long tag, State state, int capacityLimit) {
        Slot slot = ring[index(number)];
        while (slot.state != State.CLOSED) {
            if (ring.length < (slot.state == State.UNANSWERED ? capacityLimit : maxCapacity)) {
                grow();
            } else if (slot.state == State.UNANSWERED) {
                return false;
            } else {
                aside.put(slot.request.number, slot);
                ring[index(number)] = new Slot();
            }
            slot = ring[index(number)];
        }
        slot.request.copyFrom(request).number = number;
        slot.tag = tag;
        slot.removals = 0;
        slot.removed = 0;
        slot.locked = 0;
        slot.state = state;
        next = number + 1;
        mostOpen = Math.max(mostOpen, ++open);
        return true;
    }

    private void grow() {
        Slot[] old = ring;
        ring = new Slot[old.length * 2];
        for (int i = 0; i < old.length; i++) {
            int place = old[i].state == State.CLOSED ? i : index(old[i].request.number);
            ring[place] = old[i];
            ring[place ^ old.length] = new Slot();
        }
    }

    /** A ring that a backlog has grown would otherwise cost every later request a cache miss. */
    private void shrinkIfRoomy() {
        int capacity = Math.max(SMALL_CAPACITY, Integer.highestOneBit(mostOpen) * 8);
        mostOpen = open;
        if (capacity < ring.length) {
            List<Slot> slots = openSlots();
            if (slots.isEmpty() || next - slots.getFirst().request.number < capacity) {
                ring = new Slot[capacity];
                Arrays.setAll(ring, _ -> new Slot());
                slots.forEach(slot -> ring[index(slot.request.number)] = slot);
                aside.clear();
            }
        }
    }

    private int index(long number) {
        return (int) number & (ring.length - 1);
    }
}
