package kestrel.funds.sessions;

import java.util.Collections;
import java.util.ArrayList;
import java.util.Arrays;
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
import kestrel.state.SideTasks;

/**
 * Queues runs of requests, and takes them through three stages in groups: decoding and screening, deciding, and encoding for the shards.
 * Only deciding needs the tables. While the machine decides one group, {@link SideTasks} encode the one before and decode those after.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A group belongs to its task from when that is added until its ticket is finished, and otherwise to the machine.
 *   <li>The queue does not change while a task may be decoding. Nor does the venue, which the screening reads: no request changes it.
 *   <li>The groups, and so the log, are the same whichever thread runs the tasks.
 * </ul>
 */
final class RequestPipeline {
    private static final int GROUPS = 3;
    /** Bounds what is held. A round of a real leader has less. */
    private static final int MOST_RUNS = 4096;

    private final Screening screening;
    private final SideTasks tasks;
    private final Slices slices;
    private final Consumer<RequestGroup> decider;
    private final RequestGroup[] groups = new RequestGroup[GROUPS];
    /** By group, the task that encodes what was accepted from it, and then fills it again. */
    private final Runnable[] refills = new Runnable[GROUPS];

    // The queue. There is always one run more than is in use.
    private final List<Run> runs = new ArrayList<>(List.of(new Run()));
    private final Encoder bytes = new Encoder(4096);
    private int runCount;

    // How far the queue has been decoded.
    private final RequestRun reader = new RequestRun();
    private final Decoder message = new Decoder();
    private int startedRuns;
    private boolean isDrained = true;

    RequestPipeline(FundsState state, SideTasks tasks, Slices slices, Consumer<RequestGroup> decider) {
        screening = new Screening(state);
        this.tasks = tasks;
        this.slices = slices;
        this.decider = decider;
        Arrays.setAll(groups, _ -> new RequestGroup(new Prefetch(state), slices.new Deferred()));
        Arrays.setAll(refills, i -> () -> {
            groups[i].accepted.write();
            fill(groups[i]);
        });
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
        tasks.finishAll();
        startedRuns = 0;
        isDrained = false;
        fill(groups[0]);
        if (groups[0].isLast) {
            decider.accept(groups[0]);
        } else {
            decideInStages();
        }
        // The caller may hold the next envelope, so that run stays the next.
        Collections.swap(runs, 0, runCount);
        runCount = 0;
        bytes.clear();
    }

    private void decideInStages() {
        for (int i = 1; i < GROUPS; i++) {
            groups[i].ticket = tasks.add(refills[i]);
        }
        boolean isLast = false;
        for (int i = 0; !isLast; i = (i + 1) % GROUPS) {
            RequestGroup group = groups[i];
            tasks.finish(group.ticket);
            isLast = group.isLast;
            group.fetchRequests();
            slices.deferTo(group.accepted);
            decider.accept(group);
            slices.deferTo(null);
            group.ticket = tasks.add(refills[i]);
        }
    }

    /** Does nothing once the queue has been drained, and so leaves the machine free to fill it anew. */
    private void fill(RequestGroup group) {
        if (isDrained) {
            return;
        }
        group.hasNamed = false;
        int parts = 0;
        int count = 0;
        do {
            Run run = message.hasRemaining() ? runs.get(startedRuns - 1) : startRun();
            count = decode(run.sender, group, count);
            group.runs[parts] = run;
            group.ends[parts++] = count;
            isDrained = !message.hasRemaining() && startedRuns == runCount;
        } while (!isDrained && !message.hasRemaining() && parts < RequestGroup.CAPACITY);
        group.partCount = parts;
        group.requestCount = count;
        group.isLast = isDrained;
        if (!group.hasNamed) {
            group.gather();
        }
    }

    private Run startRun() {
        int start = startedRuns == 0 ? 0 : runs.get(startedRuns - 1).endOffset;
        Run run = runs.get(startedRuns++);
        reader.readHeader(message.wrap(bytes.array(), start, run.endOffset - start));
        run.session = reader.session;
        run.epoch = reader.epoch;
        run.answeredUpTo = reader.answeredUpTo;
        return run;
    }

    /** Adds as much of the message as fits, and returns how many requests the group then has. */
    private int decode(Envelope sender, RequestGroup group, int first) {
        int next = first;
        boolean hasNamed = false;
        for (; next < RequestGroup.CAPACITY && reader.next(message, group.requests[next]); next++) {
            Request request = group.requests[next];
            group.isSound[next] = screening.passes(sender, request);
            hasNamed |= request.once();
        }
        group.hasNamed |= hasNamed;
        return next;
    }
}
