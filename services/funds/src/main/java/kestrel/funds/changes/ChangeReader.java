package kestrel.funds.changes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import kestrel.funds.Prefetch;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.SliceReader;
import kestrel.state.Invariant;
import kestrel.state.ReplicatedMachine.Batch;
import org.jspecify.annotations.Nullable;

/** Decodes a batch's changes into groups. It reads no table, so any thread may use it. */
final class ChangeReader {
    private final List<SliceReader> slices = new ArrayList<>();
    /** By lane, for those that the batch at hand has used. */
    private @Nullable SliceReader[] startedSlices = {};

    private @Nullable Batch batch;
    private @Nullable Change stoppedAt;

    // Of the request that is accepted next.
    private boolean isNextIdentified;
    private int lastOrigin;
    private int nextNameCheck;

    void start(Batch next) {
        batch = next;
        Arrays.fill(startedSlices, null);
        lastOrigin = 0;
    }

    /** Returns whether more can be read at once. If not, the body has ended, or the caller must read the change that it {@link #stoppedAt}. */
    boolean fill(ChangeGroup group) {
        Decoder in = Objects.requireNonNull(batch).body();
        stoppedAt = null;
        group.namedCount = 0;
        int changes = 0;
        int requests = 0;
        int numbers = 0;
        while (changes < ChangeGroup.CAPACITY && stoppedAt == null && in.hasRemaining()) {
            int code = in.u8();
            if (code >= Change.FIRST_SHARD_CODE) {
                readAccepted(code - Change.FIRST_SHARD_CODE, group, requests++);
                group.changes[changes++] = Change.ACCEPTED;
                continue;
            }
            Change change = Change.read(code, in);
            switch (change) {
                case ACCEPTED -> {
                    readAccepted(in.count(), group, requests++);
                    group.changes[changes++] = change;
                }
                case IDENTIFIED, IDENTIFIED_AND_NAMED -> {
                    isNextIdentified = true;
                    lastOrigin = (int) (lastOrigin + in.signed());
                    nextNameCheck = change == Change.IDENTIFIED ? 0 : in.i32();
                }
                case CONFIGURED,
                        CHUNK_STARTED,
                        OPERATED,
                        LADDER_CHANGED,
                        PAYOUTS_READ,
                        REBOOKED,
                        BOOKING_OWED,
                        TRANSFERRED -> stoppedAt = change;
                case TAPE_APPENDED, RENAMED -> {
                    numbers = readBlob(in, group.numbers, numbers);
                    group.changes[changes++] = change;
                }
                default -> {
                    numbers = readNumbers(change, in, group, numbers);
                    group.changes[changes++] = change;
                }
            }
        }
        group.changeCount = changes;
        group.requestCount = requests;
        return stoppedAt == null && in.hasRemaining();
    }

    /** A change that has more than numbers, and is made as it is read. Only its code has been taken. */
    @Nullable
    Change stoppedAt() {
        return stoppedAt;
    }

    /** Passes over listings, which are for the lanes alone. */
    SliceReader slice(int lane) {
        SliceReader started = lane < startedSlices.length ? startedSlices[lane] : null;
        SliceReader slice = started != null ? started : startSlice(lane);
        while (slice.isAtPair()) {
            slice.next();
        }
        return slice;
    }

    private void readAccepted(int shard, ChangeGroup group, int index) {
        Request request = group.requests[index];
        SliceReader slice = slice(shard);
        while (slice.next(request) != LaneRecord.REQUEST) {
            Invariant.check(slice.hasNext(), "a batch's slices follow its body");
        }
        if (isNextIdentified) {
            request.withOrigin(lastOrigin).withNameCheck(nextNameCheck);
            isNextIdentified = false;
        }
        group.prefetched[index] = group.prefetch.acceptance(request);
        if (request.once()) {
            noteNamed(Change.ACCEPTED, index, group);
        }
    }

    /** A slot, and then where a blob lies in the body, with its length. Returns the index after those numbers. */
    private static int readBlob(Decoder in, long[] numbers, int first) {
        numbers[first] = in.varint();
        int start = in.offset();
        in.skip(in.count());
        numbers[first + 1] = start;
        numbers[first + 2] = (long) in.offset() - start;
        return first + 3;
    }

    /** Returns the index after them. */
    private static int readNumbers(Change change, Decoder in, ChangeGroup group, int first) {
        long[] numbers = group.numbers;
        int end = first + change.numbers;
        for (int i = first; i < end; i++) {
            numbers[i] = in.varint();
        }
        Prefetch prefetch = group.prefetch;
        switch (change) {
            case ENDED, ENDED_RELEASING, RELEASED, REPLACE_ENDED -> prefetch.order((int) numbers[first]);
            case RECEIPT_ADDED, REQUEST_FINISHED -> noteNamed(change, first, group);
            case ORDER_FINISHED -> prefetch.finishedOrder((int) numbers[first]);
            case FINISHED_AND_ENDED -> {
                prefetch.order((int) numbers[first]);
                prefetch.finishedOrder((int) numbers[first]);
            }
            case FILLED -> prefetch.filledOrder((int) numbers[first]);
            case POSTED -> prefetch.balance((int) numbers[first + 1]);
            default -> {}
        }
        return end;
    }

    private static void noteNamed(Change change, int place, ChangeGroup group) {
        group.namedChanges[group.namedCount] = change;
        group.namedPlaces[group.namedCount++] = place;
    }

    private SliceReader startSlice(int lane) {
        Decoder bytes = Objects.requireNonNull(batch).slice(lane);
        while (slices.size() <= lane) {
            slices.add(new SliceReader());
            startedSlices = Arrays.copyOf(startedSlices, slices.size());
        }
        SliceReader slice = slices.get(lane).wrap(bytes);
        startedSlices[lane] = slice;
        return slice;
    }
}
