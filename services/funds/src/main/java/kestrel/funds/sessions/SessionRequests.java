package kestrel.funds.sessions;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.Admission;
import kestrel.funds.orders.FastPath;
import kestrel.funds.orders.KeyOrders;
import kestrel.funds.orders.RequestQueues;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Decoder;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Attached.Status;
import kestrel.protocol.funds.RequestRun;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Attaches, fences and evicts sessions, and lets through only the requests of each one's latest attach. */
public final class SessionRequests {
    /** A rank stays ahead of the session's holder, even if that attaches again so many times meanwhile. */
    private static final long RANK_LEAD = 1000;

    private final Sessions sessions;
    private final Fences fences;
    private final KeyOrders keyOrders;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Admission admission;
    private final FastPath fastPath;
    private final RequestQueues queues;
    private final Capacity capacity;
    private final Int2ObjectHashMap<Attachment> attachments = new Int2ObjectHashMap<>();

    private final RequestPipeline pipeline;
    private final AnswerRoom answerRoom;
    private final SessionPrefetch prefetch;

    /** Whether {@link FastPath#canUseFastPath} holds for the rest of the group. */
    private boolean canUseFastPath;

    public SessionRequests(
            FundsState state,
            Recorder recorder,
            Outbox outbox,
            Admission admission,
            RequestQueues queues,
            KeyOrders keyOrders,
            Capacity capacity,
            Waiters waiters) {
        this.keyOrders = keyOrders;
        this.fences = state.fences;
        this.sessions = state.sessions;
        this.recorder = recorder;
        this.outbox = outbox;
        this.admission = admission;
        fastPath = admission.fastPath;
        this.queues = queues;
        this.capacity = capacity;
        pipeline = new RequestPipeline(state, recorder.slices, this::decide);
        answerRoom = new AnswerRoom(sessions, recorder, capacity, waiters, this::sendBack);
        prefetch = new SessionPrefetch(sessions, fences, answerRoom, attachments);
    }

    public void attach(Caller caller, Envelope sender, Throttle throttle, Call.Attach attach) {
        long keyTag = sender.keyTag();
        int slot = sessions.find(keyTag, attach.session());
        Status status = Status.ATTACHED;
        if (slot == NONE && attach.resuming()) {
            status = Status.UNKNOWN_SESSION;
        } else if (slot == NONE || attach.epoch() > sessions.epoch(slot)) {
            while (slot == NONE && sessions.size() >= capacity.limits().sessions()) {
                evict(sessions.evictions.victimForSession(keyTag, attachments::containsKey));
            }
            tellDisplaced(slot, caller);
            slot = recorder.attach(keyTag, attach.session(), attach.epoch());
            keyOrders.onAttached(slot, keyTag);
            detach(slot);
            attachments.put(
                    slot, new Attachment(caller, attach, sessions.shortNumber(slot), throttle, sender.openOrders));
            tellOfFence(slot);
        } else if (attachment(slot, caller.origin(), caller.connection(), attach.epoch()) == null) {
            status = Status.STALE_EPOCH;
        }
        reply(caller, attach.session(), attach.epoch(), slot, status);
    }

    /** See {@link Call.Attach#askingForRank}. The stamps order the ranks, since they rise whoever leads and whatever its clock says. */
    public void rank(Caller caller, long keyTag, long session, long stampFloor) {
        int slot = sessions.find(keyTag, session);
        long rank = Math.max(1, Stamp.micros(stampFloor));
        if (slot != NONE) {
            rank = Math.max(rank, Math.min(sessions.epoch(slot), Long.MAX_VALUE - RANK_LEAD) + RANK_LEAD);
            tellOfFence(slot, caller);
        }
        Status status = slot == NONE ? Status.UNKNOWN_SESSION : Status.STALE_EPOCH;
        outbox.reply(caller, new Reply.Attached(session, 0, status, 0, 0, rank));
    }

    public void close(Caller caller, long keyTag, Call.Close close) {
        int slot = sessions.find(keyTag, close.session());
        if (attachment(slot, caller.origin(), caller.connection(), close.epoch()) == null) {
            replyDropped(caller, close.session(), close.epoch(), slot);
        } else {
            detach(slot);
            recorder.close(slot);
            reply(caller, close.session(), close.epoch(), slot, Status.CLOSED);
        }
    }

    /** Whether a call that names this session, or zero for none, comes from another connection than its latest attach. */
    public boolean isDisplaced(Caller caller, long sessionId) {
        int slot = sessionId == 0 ? NONE : sessions.find(caller.keyTag(), sessionId);
        return slot != NONE && attachment(slot, caller.origin(), caller.connection(), sessions.epoch(slot)) == null;
    }

    /** For a timer that has fired. See {@link Fences}. */
    public void fence(long keyTag, long sessionId, long account) {
        int slot = sessionId == 0 ? NONE : sessions.find(keyTag, sessionId);
        if (slot != NONE) {
            recorder.raiseFence(slot, account);
            tellOfFence(slot);
        }
    }

    public void liftFence(Caller caller, long keyTag, Call.LiftFence lift) {
        int slot = sessions.find(keyTag, lift.session());
        if (attachment(slot, caller.origin(), caller.connection(), lift.epoch()) != null
                && lift.firings() != 0
                && lift.firings() == fences.firings(slot)) {
            recorder.liftFence(slot);
        }
    }

    /** Drops what the caller's session has waiting, and what it sends until it attaches again. */
    public void interrupt(Caller caller, long keyTag, long session, long epoch) {
        int slot = sessions.find(keyTag, session);
        if (attachment(slot, caller.origin(), caller.connection(), epoch) != null) {
            detach(slot);
            replyDropped(caller, session, epoch, slot);
        }
    }

    /** Drops what the key's sessions have waiting. Their clients attach again, and resend it. */
    public void detachKey(long keyTag) {
        for (Attachment attachment : new ArrayList<>(attachments.values())) {
            int slot = attachment.slot();
            if (sessions.find(keyTag, attachment.sessionId) == slot) {
                sendBack(slot);
            }
        }
    }

    /** The envelope to read the next message into. A run that is queued keeps it. */
    public Envelope nextEnvelope() {
        return pipeline.nextEnvelope();
    }

    /** Takes the run after {@link #nextEnvelope}. Runs are decided together, by {@link #flush}. */
    public void onRequests(int origin, Decoder message, boolean isEarly) {
        pipeline.add(origin, message, isEarly);
    }

    /** Decides the requests taken so far. The leader must call it before it does anything else with the state. */
    public void flush() {
        pipeline.flush();
    }

    /** Counts a shard's work against the rate of the session's key, if the session is still attached. */
    public void chargeRows(int shortNumber, int rows) {
        Attachment from = attachments.get(Sessions.slotOf(shortNumber));
        if (from != null && from.shortNumber == shortNumber) {
            from.throttle.chargeRows(Throttle.Kind.ORDER, rows);
        }
    }

    public void evictAll() {
        sessions.slots().forEach(this::evict);
    }

    public void onOriginClosed(int origin) {
        for (var each = attachments.values().iterator(); each.hasNext(); ) {
            Attachment attachment = each.next();
            if (attachment.caller.origin() == origin) {
                attachment.ended = true;
                each.remove();
            }
        }
    }

    private void decide(RequestGroup group) {
        prefetch.fetch(group);
        group.fetch();
        canUseFastPath = fastPath.canUseFastPath(group.requestCount);
        for (int part = 0; part < group.partCount; part++) {
            decide(group.runs[part], group, part == 0 ? 0 : group.ends[part - 1], group.ends[part]);
        }
    }

    private void decide(Run run, RequestGroup group, int first, int end) {
        long keyTag = run.sender.keyTag();
        int slot = sessions.find(keyTag, run.session);
        Attachment from = attachment(slot, run.origin, run.sender.connection, run.epoch);
        if (run.isEarly) {
            if (from != null && from.hold == null) {
                decideEarly(from, run, group, first, end);
            }
            return;
        }
        if (from == null) {
            if (!run.isDropped) {
                run.isDropped = true;
                replyDropped(Caller.of(run.origin, run.sender), run.session, run.epoch, slot);
            }
            return;
        }
        run.answeredUpTo = Math.min(run.answeredUpTo, sessions.highest(slot));
        if (sessions.wouldFreeBlock(slot, run.answeredUpTo)) {
            recorder.forget(slot, run.answeredUpTo);
        }
        if (!answerRoom.admits(from, end - first)) {
            run.isDropped = true;
            return;
        }
        admission.count(from, end - first);
        long highest = sessions.highest(slot);
        boolean isFenced = fences.firings(slot) != 0;
        for (int i = first; i < end; i++) {
            if (!from.wasTakenEarly(group.requests[i].number)) {
                decide(from, run.sender, group, i, highest, isFenced);
            }
        }
        admission.answerForwarded(from);
        answerRoom.enforceLimit(keyTag);
    }

    /** Those that their session does not allow to go ahead are left for their turn. */
    private void decideEarly(Attachment from, Run run, RequestGroup group, int first, int end) {
        long highest = sessions.highest(from.slot());
        boolean isFenced = fences.firings(from.slot()) != 0;
        // A number that is further on would make funds forget answers that are still to be given.
        for (int i = first; i < end && group.requests[i].number - run.answeredUpTo <= RequestRun.WINDOW; i++) {
            from.noteTakenEarly(group.requests[i].number);
            decide(from, run.sender, group, i, highest, isFenced);
        }
        admission.answerForwarded(from);
    }

    /** Numbers rise within a run. Behind a backlog they are below the session's {@code highest}, which cancels have raised by going ahead. */
    private void decide(
            Attachment from, Envelope sender, RequestGroup group, int index, long highest, boolean isFenced) {
        Request request = group.requests[index];
        group.accepted.onDeciding(index);
        boolean isNew = request.number > highest || sessions.isUnanswered(from.slot(), request.number);
        if (!canUseFastPath || !isNew || isFenced || !takesFastPath(from, group, index)) {
            admission.answerForwarded(from);
            onRequest(from, sender, request);
            canUseFastPath = canUseFastPath && fastPath.canUseFastPath(group.requestCount - index);
        }
    }

    private boolean takesFastPath(Attachment from, RequestGroup group, int index) {
        Request request = group.requests[index];
        return group.isSound[index]
                && queues.isClearFor(from, request.account)
                && group.prefetch.isIdFree(request, index)
                && fastPath.accepts(from, request, group.prefetch.likelySubject(request, group.prefetched[index]));
    }

    private void onRequest(Attachment from, Envelope sender, Request request) {
        if (admission.repeatAnswer(from, request)) {
            return;
        }
        admission.onArrival(from, request);
        Reason fault = admission.fault(sender, request);
        if (fault == null && fences.stops(from.slot(), request.account) && !request.cancels() && !request.isRetry()) {
            fault = Reason.TIMER_FIRED;
        }
        // Resends are free.
        if (fault == null && from.throttle.hasLimit() && admission.isRepeat(request)) {
            fault = Reason.REPEATED;
        }
        request.pastRate = fault == null && !from.throttle.admits(request);
        if (request.pastRate && request.placesLevels()) {
            request.pastRate = !from.throttle.admits(Quotes.fail(request, Reason.RATE_LIMITED));
        }
        if (request.pastRate && !admission.mayPassRate(from, request)) {
            fault = Reason.RATE_LIMITED;
        }
        if (fault == null) {
            queues.submit(from, request);
        } else {
            admission.deny(from, request, fault);
        }
    }

    private @Nullable Attachment attachment(int slot, int origin, long connection, long epoch) {
        Attachment latest = attachments.get(slot);
        return latest != null && latest.caller.isAt(origin, connection) && epoch == sessions.epoch(slot)
                ? latest
                : null;
    }

    /** It might otherwise learn only from its next request. */
    private void tellDisplaced(int slot, Caller successor) {
        Attachment earlier = attachments.get(slot);
        if (earlier != null && !earlier.caller.isAt(successor.origin(), successor.connection())) {
            reply(earlier.caller, earlier.sessionId, sessions.epoch(slot), slot, Status.STALE_EPOCH);
        }
    }

    private void tellOfFence(int slot) {
        Attachment to = attachments.get(slot);
        if (to != null) {
            tellOfFence(slot, to.caller);
        }
    }

    private void tellOfFence(int slot, Caller to) {
        if (fences.firings(slot) != 0) {
            outbox.reply(to, new Reply.Fenced(sessions.epoch(slot), fences.firings(slot)));
        }
    }

    private void evict(int slot) {
        detach(slot);
        if (fences.firings(slot) != 0) {
            recorder.liftFence(slot);
        }
        recorder.evict(slot);
    }

    /** Drops what the session has waiting, if it is attached. Its client attaches again, and resends that. */
    private void sendBack(int slot) {
        Attachment attachment = attachments.get(slot);
        if (attachment != null) {
            detach(slot);
            replyDropped(attachment.caller, attachment.sessionId, sessions.epoch(slot), slot);
        }
    }

    private void detach(int slot) {
        Attachment attachment = attachments.remove(slot);
        if (attachment != null) {
            attachment.ended = true;
        }
    }

    private void replyDropped(Caller caller, long session, long epoch, int slot) {
        Status status = Status.UNKNOWN_SESSION;
        if (slot != NONE) {
            status = epoch < sessions.epoch(slot) ? Status.STALE_EPOCH : Status.NOT_ATTACHED;
        }
        reply(caller, session, epoch, slot, status);
    }

    private void reply(Caller caller, long session, long epoch, int slot, Status status) {
        outbox.reply(
                caller, new Reply.Attached(session, epoch, status, sessions.shortNumber(slot), sessions.highest(slot)));
    }
}
