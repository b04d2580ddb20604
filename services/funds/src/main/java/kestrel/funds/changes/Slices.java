package kestrel.funds.changes;

import java.util.Arrays;
import kestrel.protocol.Request;
import kestrel.protocol.SliceWriter;
import kestrel.state.LeaderContext;
import kestrel.state.Lookahead;
import kestrel.state.Rules;
import kestrel.state.SideTasks;
import org.jspecify.annotations.Nullable;

/**
 * The lanes' slices of the open batch. Accepted requests may be put in a {@link Deferred} list, for one of the {@link SideTasks} to encode.
 * Anything else waits until all of those have been written, so each slice has its records in the order in which they were decided.
 */
public final class Slices {
    private final SideTasks tasks;
    private final LeaderContext context;
    private final Rules rules;
    private SliceWriter[] writers = {};
    private @Nullable Deferred deferred;

    /**
     * Requests that have been accepted and not yet written. The machine fills it, and then leaves it to a task. It names them by index: storing
     * a reference marks the collector's card table, where the thread that decodes is marking the same cache line.
     */
    public final class Deferred {
        /** A mass cancel adds many more than it takes. */
        private static final int CAPACITY = 2 * Lookahead.GROUP;

        /** A group's own requests, and then room for copies of others. */
        private final Request[] requests;

        private final int firstCopy;
        private final int[] indexes = new int[CAPACITY];
        private final int[] shards = new int[CAPACITY];
        private int count;
        private int deciding;

        /** Once accepted, those of the group must not change until the list has been written. */
        public Deferred(Request[] group) {
            firstCopy = group.length;
            requests = Arrays.copyOf(group, firstCopy + CAPACITY);
        }

        /** Says which of the group's requests is being decided, so that it need not be copied. */
        public void onDeciding(int index) {
            deciding = index;
        }

        public void write() {
            SliceWriter[] known = writers;
            for (int i = 0, limit = count; i < limit; i++) {
                known[shards[i]].request(requests[indexes[i]]);
            }
            count = 0;
        }

        @SuppressWarnings("ReferenceEquality") // Only that very object is sure to last.
        private void add(int shard, Request request) {
            indexes[count] = request == requests[deciding] ? deciding : copy(request);
            shards[count++] = shard;
        }

        private int copy(Request request) {
            int index = firstCopy + count;
            if (requests[index] == null) {
                requests[index] = new Request();
            }
            requests[index].copyFrom(request);
            return index;
        }
    }

    Slices(LeaderContext context, SideTasks tasks, Rules rules) {
        this.rules = rules;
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
            writers[lane] = new SliceWriter(context.slice(lane), rules.active());
        }
    }
}
