package kestrel.funds.orders;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import kestrel.funds.Waiters;
import kestrel.funds.orders.Admission.Verdict;
import kestrel.funds.results.Barriers;
import kestrel.funds.sessions.Attachment;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps requests in order while some wait at the barrier.
 *
 * <ul>
 *   <li>An account's orders and replaces queue behind its waiting request. A cancel does so if its session has a request
 *       there, or its target is there. Then what waits for a dead shard is refused, so that the cancel can go.
 *   <li>A request that waits although it is not short of money also <em>holds</em> all that its account sends,
 *       cancels too, or its whole session if that asked to stay in order. The hold ends early if the wait is on a dead
 *       shard.
 *   <li>A quote whose lock is in doubt waits for its own shard's answer to the protect before it, unless it is late already.
 *   <li>A queue that several sessions share takes no more orders or replaces once a request has waited in it for longer
 *       than a barrier may take. A session that is alone in it holds up only itself, and is never refused for that.
 * </ul>
 *
 * Nothing here is logged. A waiting request has had no effect, and its client resends it to the next leader.
 */
public final class RequestQueues {
    /** Its release from a hold, its decision, and the turn of a line that may have nothing else. */
    private static final int WORK_PER_REQUEST = 3;

    /** Each wait for a protect takes a round trip, so a line of them would grow without end. A later quote repairs a short lock. */
    private static final long LATE_QUOTE_NANOS = 20_000_000;

    private final Admission admission;
    private final Barriers barriers;
    private final Waiters waiters;
    private final int capacity;
    private final Long2ObjectHashMap<AccountQueue> queues = new Long2ObjectHashMap<>();

    /** For some accounts, the serial number up to which waiting orders and replaces are refused. */
    private final Long2LongHashMap cutoffs = new Long2LongHashMap(0);

    private int waitingCount;
    private long lastSerial;
    /** How long the request at hand has been held, if it has. */
    private long heldNanos;

    /** What has come behind the requests that nothing may overtake. */
    public static final class Hold {
        private final ArrayDeque<Waiting> held = new ArrayDeque<>(0);
        private int holders;

        private boolean isOn() {
            return holders > 0 || !held.isEmpty();
        }
    }

    static final class Waiting {
        final Attachment from;
        final Request request;
        final long batch;
        final long cameNanos;
        final long deadline;
        final long serial;
        /** As it came. A quote that fails while it waits becomes a pull. */
        final boolean cancels;

        @Nullable
        Hold hold;

        private Waiting(Attachment from, Request request, long batch, long cameNanos, long deadline, long serial) {
            this.cameNanos = cameNanos;
            this.serial = serial;
            cancels = request.cancels();
            this.from = from;
            this.request = new Request().copyFrom(request);
            this.batch = batch;
            this.deadline = deadline;
        }
    }

    public RequestQueues(Admission admission, Barriers barriers, Waiters waiters, int capacity) {
        this.admission = admission;
        this.barriers = barriers;
        this.waiters = waiters;
        this.capacity = capacity;
    }

    /** Takes a valid request that has no answer yet. It is copied if it must wait. */
    public void submit(Attachment from, Request request) {
        int before = waitingCount;
        Hold hold = from.hold;
        if (hold == null || !hold.isOn()) {
            admit(from, request);
        } else if (hasRoom(from, request)) {
            if (hold.held.isEmpty()) {
                waiters.add(() -> release(hold, this::admit));
            }
            hold.held.add(copy(from, request));
        }
        if (waitingCount > before) {
            waiters.expect(WORK_PER_REQUEST);
        }
    }

    /** Whether nothing of the session or the account waits, behind which a request might have to queue. */
    public boolean isClearFor(Attachment from, long account) {
        return (from.hold == null || !from.hold.isOn()) && (queues.isEmpty() || !queues.containsKey(account));
    }

    /** Keeps what the account has waiting from reaching a book after its orders have been cancelled. */
    public void refuseWaitingOrders(long account) {
        if (waitingCount > 0) {
            cutoffs.put(account, lastSerial);
            waiters.wake();
        }
    }

    private void admit(Attachment from, Request request) {
        AccountQueue queue = queues.isEmpty() ? null : queues.get(request.account);
        if (queue == null) {
            decideOrQueue(from, request);
        } else if (!request.cancels() && !request.isRetry() && queue.isJammed()) {
            admission.deny(from, request, Reason.OVERLOADED);
        } else if (!queue.hold.isOn() || from.hold != null) {
            queue.route(from, request);
        } else if (hasRoom(from, request)) {
            queue.hold.held.add(queue.note(copy(from, request)));
        }
    }

    private void decideOrQueue(Attachment from, Request request) {
        if (heldNanos < LATE_QUOTE_NANOS && admission.isLockInDoubt(request)) {
            enqueue(from, request, from.hold != null);
            return;
        }
        Verdict verdict = admission.decide(from, request, false);
        // An account with nothing in flight is past the barrier already.
        if (verdict == Verdict.WAIT_FOR_RESULTS
                && barriers.current().waitFor(request.account).isOver()) {
            verdict = admission.decide(from, request, true);
        }
        if (verdict.waits()) {
            enqueue(from, request, verdict != Verdict.WAIT_FOR_MONEY);
        }
    }

    private void enqueue(Attachment from, Request request, boolean holds) {
        AccountQueue queue = queues.get(request.account);
        if (!hasRoom(from, request)) {
            return;
        }
        if (queue == null) {
            queue = new AccountQueue(request.account);
            queues.put(request.account, queue);
            waiters.add(queue);
        }
        Waiting waiting = queue.note(copy(from, request));
        queue.line.add(waiting);
        queue.senders.add(from);
        queue.cancels += waiting.cancels ? 1 : 0;
        if (request.action == Action.NEW) {
            queue.newOrders.put(request.clientOrderId, waiting);
        }
        if (holds) {
            waiting.hold = from.hold == null ? queue.hold : from.hold;
            waiting.hold.holders++;
        }
    }

    /** Refuses the request if not. A key may hold no more than is left for the others. */
    private boolean hasRoom(Attachment from, Request request) {
        boolean room = from.throttle.waitingRequests < capacity - waitingCount;
        if (!room) {
            admission.deny(from, request, Reason.OVERLOADED);
        }
        return room;
    }

    private Waiting copy(Attachment from, Request request) {
        if (waitingCount++ == 0 && !cutoffs.isEmpty()) {
            cutoffs.clear();
        }
        from.throttle.waitingRequests++;
        return new Waiting(
                from, request, barriers.openBatch(), waiters.now() - heldNanos, waiters.deadline(), ++lastSerial);
    }

    /** False if its sender has gone, if it was answered meanwhile through a second copy, or if it is revoked or cut off. */
    private boolean isUndecided(Waiting waiting) {
        if (waiting.from.ended
                || admission.repeatAnswer(waiting.from, waiting.request)
                || admission.rejectIfRevoked(waiting.from, waiting.request)
                || admission.judgeAgain(waiting.from, waiting.request)) {
            return false;
        }
        boolean cutOff = !waiting.request.cancels() && waiting.serial <= cutoffs.get(waiting.request.account);
        if (cutOff) {
            admission.deny(waiting.from, waiting.request, Reason.RESULTS_PENDING);
        }
        return !cutOff;
    }

    private void forget(Waiting waiting) {
        waitingCount--;
        waiting.from.throttle.waitingRequests--;
    }

    /** Returns whether nothing is held any more. */
    private boolean release(Hold hold, BiConsumer<Attachment, Request> onward) {
        while (!hold.held.isEmpty() && (hold.holders == 0 || hold.held.element().from.ended) && waiters.spend(1)) {
            Waiting next = hold.held.remove();
            forget(next);
            if (isUndecided(next)) {
                heldNanos = waiters.now() - next.cameNanos;
                onward.accept(next.from, next.request);
                heldNanos = 0;
            }
        }
        return hold.held.isEmpty();
    }

    private void endHold(Waiting waiting) {
        if (waiting.hold != null) {
            waiting.hold.holders--;
            waiting.hold = null;
            waiters.wake();
        }
    }

    private final class AccountQueue implements Waiters.Waiter {
        private final long account;
        private final ArrayDeque<Waiting> line = new ArrayDeque<>(1);
        private final Hold hold = new Hold();
        /** The latest in the line for each client order id. */
        private final Long2ObjectHashMap<Waiting> newOrders = new Long2ObjectHashMap<>();
        /** The sessions that have joined the line since it was last empty. */
        private final Set<Attachment> senders = new HashSet<>(2);
        /** In the line, mass cancels included. */
        private int cancels;
        /** Follows all that the line has had accepted, so a run of rejections can share it. */
        private Barriers.@Nullable Barrier barrier;

        private Barriers.@Nullable Wait headWait;
        private Barriers.@Nullable Wait protectWait;
        /** Runs from the last wait for results that ended in time, so that nothing is refused for the line's length. */
        private long deadline;

        private @Nullable Waiting newest;

        /** The serial number of the last request whose session is not the newest one's. */
        private long sharedUpTo;

        AccountQueue(long account) {
            this.account = account;
        }

        @Override
        public boolean advance() {
            boolean cleared;
            int held;
            do {
                cleared = clearLine();
                held = hold.held.size();
            } while (held > 0 && (release(hold, this::route) || hold.held.size() < held));
            if (cleared && held == 0) {
                queues.remove(account);
                return true;
            }
            return false;
        }

        Waiting note(Waiting joining) {
            if (newest != null && newest.from.shortNumber != joining.from.shortNumber) {
                sharedUpTo = newest.serial;
            }
            newest = joining;
            return joining;
        }

        boolean isJammed() {
            return holdsUpOthers(line.peek()) || holdsUpOthers(hold.held.peek());
        }

        private boolean holdsUpOthers(@Nullable Waiting oldest) {
            return oldest != null && oldest.serial <= sharedUpTo && waiters.hasPassed(oldest.deadline);
        }

        void route(Attachment from, Request request) {
            if (line.isEmpty()
                    || ((request.action == Action.CANCEL || request.isPull())
                            && !senders.contains(from)
                            && !newOrders.containsKey(request.target))) {
                barrier = line.isEmpty() ? null : barrier;
                decideOrQueue(from, request);
            } else {
                enqueue(from, request, false);
            }
        }

        private boolean clearLine() {
            while (!line.isEmpty()) {
                Waiting head = line.element();
                if (!waiters.spend(1) || (isUndecided(head) && (awaitsProtect(head) || !tryDecide(head)))) {
                    return false;
                }
                removeHead();
            }
            return true;
        }

        private boolean awaitsProtect(Waiting head) {
            if (!admission.isLockInDoubt(head.request)) {
                return false;
            }
            if (protectWait == null && waiters.now() - head.cameNanos < LATE_QUOTE_NANOS) {
                protectWait = barriers.current().waitToRead(account, head.request.pair);
            }
            return protectWait != null
                    && !protectWait.isOver()
                    && !protectWait.isOnDeadShard()
                    && !waiters.hasPassed(head.deadline);
        }

        private boolean tryDecide(Waiting head) {
            Verdict verdict = admission.decide(head.from, head.request, false);
            if (verdict == Verdict.ACCEPTED && headWait != null) {
                deadline = waiters.deadline();
            }
            if (verdict.waits() && verdict != Verdict.WAIT_FOR_TURN) {
                Barriers.Wait wait = waitOf(head);
                if (wait.isOver()) {
                    deadline = waiters.deadline();
                    verdict = admission.decide(head.from, head.request, true);
                } else if (waiters.hasPassed(Math.max(head.deadline, deadline))
                        || (wait.isOnDeadShard() && hasCancelBehind(head))) {
                    verdict = admission.deny(head.from, head.request, Reason.RESULTS_PENDING);
                } else if (wait.isOnDeadShard()) {
                    endHold(head);
                }
            }
            if (verdict == Verdict.WAIT_FOR_TURN && !head.request.cancels() && waiters.hasPassed(head.deadline)) {
                verdict = admission.deny(head.from, head.request, Reason.RESULTS_PENDING);
            }
            if (verdict == Verdict.ACCEPTED) {
                barrier = null;
            }
            return !verdict.waits();
        }

        private boolean hasCancelBehind(Waiting head) {
            return cancels > (head.cancels ? 1 : 0);
        }

        private Barriers.Wait waitOf(Waiting head) {
            if (headWait == null) {
                if (barrier == null || barrier.batch < head.batch) {
                    barrier = barriers.current();
                }
                headWait = barrier.waitFor(account);
            }
            return headWait;
        }

        private void removeHead() {
            Waiting head = line.remove();
            headWait = null;
            protectWait = null;
            forget(head);
            endHold(head);
            newOrders.remove((Object) head.request.clientOrderId, head);
            cancels -= head.cancels ? 1 : 0;
            if (line.isEmpty()) {
                senders.clear();
            }
        }
    }
}
