package kestrel.funds.sessions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import kestrel.funds.FundsState;
import kestrel.funds.Prefetch;
import kestrel.funds.changes.Slices;
import kestrel.funds.orders.Screening;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;
import kestrel.state.Stages;

/**
 * Queues runs of requests, and takes them through {@link Stages}: decoding and screening, deciding, and encoding for the shards. Only deciding
 * needs the tables.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The queue does not change while a task may be decoding. Nor does the venue, which the screening reads: no request changes it.
 *   <li>The groups, and so the log, are the same whichever thread runs the tasks.
 * </ul>
 */
final class RequestPipeline implements Stages.Work<RequestGroup> {
    /** Bounds what is held. A round of a real leader has less. */
    private static final int MOST_RUNS = 4096;

    /**
     * Some 700 plain requests. For fewer, moving the slices to another core and back costs more than the stages save. See
     * journal/one-partition.md.
     */
    private static final int STAGED_BYTES = 8192;

    /** How far the queue has been decoded. */
    private static final class Place {
        final RequestRun reader = new RequestRun();
        final Decoder message = new Decoder();
        int startedRuns;
    }

    private final Screening screening;
    private final Slices slices;
    private final Consumer<RequestGroup> decider;
    private final Stages<RequestGroup> stages;

    // The queue. There is always one run more than is in use.
    private final List<Run> runs = new ArrayList<>(List.of(new Run()));
    private final Encoder bytes = new Encoder(4096);
    private int runCount;

    private Place place = new Place();

    RequestPipeline(FundsState state, Slices slices, Consumer<RequestGroup> decider) {
        screening = new Screening(state);
        this.slices = slices;
        this.decider = decider;
        stages = new Stages<>(state.sideTasks, () -> new RequestGroup(new Prefetch(state), slices), this);
    }

    /** The envelope to read the next message into. A run that is queued keeps it. */
    Envelope nextEnvelope() {
        return runs.get(runCount).sender;
    }

    /** Takes the run after {@link #nextEnvelope}. */
    void add(int origin, Decoder requests, boolean isEarly) {
        Run run = runs.get(runCount++);
        run.origin = origin;
        run.isEarly = isEarly;
        run.isDropped = false;
        run.endOffset = bytes.raw(requests).size();
        if (runCount == runs.size()) {
            runs.add(new Run());
        }
        if (runCount == MOST_RUNS) {
            flush();
        }
    }

    /** Decides all that is queued. The last of it may still be on its way to the slices. */
    void flush() {
        if (runCount == 0) {
            return;
        }
        boolean isWorthStaging = bytes.size() >= STAGED_BYTES;
        // Decoding writes to it all the time. The collector would have moved an old one into a cache line with what
        // deciding reads.
        place = isWorthStaging ? new Place() : place;
        place.startedRuns = 0;
        stages.run(isWorthStaging);
        // The caller may hold the next envelope, so that run stays the next.
        Collections.swap(runs, 0, runCount);
        runCount = 0;
        bytes.clear();
    }

    @Override
    public boolean fill(RequestGroup group) {
        Decoder message = place.message;
        int parts = 0;
        int count = 0;
        do {
            Run run = message.hasRemaining() ? runs.get(place.startedRuns - 1) : startRun();
            count = decode(group, count);
            group.runs[parts] = run;
            group.ends[parts++] = count;
        } while (!message.hasRemaining() && place.startedRuns < runCount && parts < RequestGroup.CAPACITY);
        group.partCount = parts;
        group.requestCount = count;
        screen(group);
        return message.hasRemaining() || place.startedRuns < runCount;
    }

    @Override
    public void use(RequestGroup group, boolean isStaged) {
        if (isStaged) {
            group.takeOver();
        }
        slices.deferTo(group.accepted);
        decider.accept(group);
        slices.deferTo(null);
        if (!isStaged) {
            finish(group);
        }
    }

    @Override
    public void finish(RequestGroup group) {
        group.accepted.write();
    }

    private Run startRun() {
        int start = place.startedRuns == 0 ? 0 : runs.get(place.startedRuns - 1).endOffset;
        Run run = runs.get(place.startedRuns++);
        place.reader.readHeader(place.message.wrap(bytes.array(), start, run.endOffset - start));
        run.session = place.reader.session;
        run.epoch = place.reader.epoch;
        run.answeredUpTo = place.reader.answeredUpTo;
        return run;
    }

    /** Adds as much of the message as fits, and returns how many requests the group then has. */
    private int decode(RequestGroup group, int first) {
        int next = first;
        while (next < RequestGroup.CAPACITY && place.reader.next(place.message, group.requests[next])) {
            next++;
        }
        return next;
    }

    private void screen(RequestGroup group) {
        group.prefetch.fetchPairs(group.requests, group.requestCount);
        boolean hasNamed = false;
        for (int part = 0, i = 0; part < group.partCount; part++) {
            for (Envelope sender = group.runs[part].sender; i < group.ends[part]; i++) {
                Request request = group.requests[i];
                group.isSound[i] = screening.passes(sender, request);
                group.prefetched[i] = group.prefetch.decision(request);
                hasNamed |= request.once();
            }
        }
        group.hasNamed = hasNamed;
    }
}
