package kestrel.funds.changes;

import java.util.Arrays;
import kestrel.protocol.Request;
import kestrel.protocol.SliceWriter;
import kestrel.state.LeaderContext;
import kestrel.state.Lookahead;
import kestrel.state.SideTasks;
import org.jspecify.annotations.Nullable;

/**
 * The lanes' slices of the open batch. Accepted requests may be put in a {@link Deferred} list, for one of the {@link SideTasks} to encode.
 * Anything else waits until all of those have been written, so each slice has its records in the order in which they were decided.
 */
public final class Slices {
    private final SideTasks tasks;
    private final LeaderContext context;
    private SliceWriter[] writers = {};
    private @Nullable Deferred deferred;

    /** Requests that have been accepted and not yet written. The machine fills it, and then leaves it to a task. */
    public final class Deferred {
        /** A mass cancel adds many more than it takes. */
        private static final int CAPACITY = 2 * Lookahead.GROUP;

        private final Request[] requests = new Request[CAPACITY];
        private final int[] shards = new int[CAPACITY];
        private final @Nullable Request[] copies = new Request[CAPACITY];
        private int count;

        /** The caller's promise that this object will not change before the list has been written. Any other is copied. */
        public @Nullable Request lasting;

        public void write() {
            SliceWriter[] known = writers;
            for (int i = 0, limit = count; i < limit; i++) {
                known[shards[i]].request(requests[i]);
            }
            count = 0;
        }

        @SuppressWarnings("ReferenceEquality") // The promise is about one object.
        private void add(int shard, Request request) {
            requests[count] = request == lasting ? request : copyOf(request);
            shards[count++] = shard;
        }

        private Request copyOf(Request request) {
            Request copy = copies[count];
            copies[count] = copy = copy != null ? copy : new Request();
            return copy.copyFrom(request);
        }
    }

    Slices(LeaderContext context, SideTasks tasks) {
        this.context = context;
        this.tasks = tasks;
    }

    /** Has requests go to this list, which is empty, or with null straight to their slices. A task must write the list before. */
    public void deferTo(@Nullable Deferred list) {
        deferred = list;
    }

    /** Returns once the slices hold all that has been decided. */
    public void finish() {
        tasks.finishAll();
        if (deferred != null) {
            deferred.write();
        }
    }

    public SliceWriter of(int lane) {
        finish();
        if (lane >= writers.length) {
            addWriters(lane + 1);
        }
        return writers[lane];
    }

    void request(int shard, Request request) {
        Deferred list = deferred;
        if (list != null && list.count < Deferred.CAPACITY && shard < writers.length) {
            list.add(shard, request);
        } else {
            of(shard).request(request);
        }
    }

    private void addWriters(int count) {
        int known = writers.length;
        writers = Arrays.copyOf(writers, count);
        for (int lane = known; lane < count; lane++) {
            writers[lane] = new SliceWriter(context.slice(lane));
        }
    }
}
