package kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import kestrel.platform.Agent;
import kestrel.platform.Backoff;
import kestrel.platform.Platform;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import kestrel.protocol.client.Frames;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.funds.SessionStoreReply;
import org.jspecify.annotations.Nullable;

/** Calls to funds that wait for their replies. They are idempotent, so each is simply sent until it has one. */
final class Calls {
    /** Bounds what a reconnect resends at once; the rest wait their turn. */
    private static final int MAX_IN_FLIGHT = 1024;

    private static final int MAX_OPEN = 1 << 16;
    private static final Backoff RETRIES = new Backoff(20_000_000, 250_000_000);

    private static final class Open {
        final long id;
        final IntSupplier destination;
        final Call call;
        final long deadlineNanos;
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        final List<OpenOrder> ordersSoFar = new ArrayList<>(0);
        int partition;
        int nextPart;
        IntPredicate hasRoom = _ -> true;
        Runnable onPutOff = () -> {};
        int admittedRows;
        int copiesSent;
        int refusals;
        boolean waitsForRate = true;
        boolean inFlight;
        long sentNanos;
        long retryNanos;

        @Nullable
        Reason lastRefusal;

        /** A timer's call or a session store's append goes first, and however many reads are waiting for their replies. */
        boolean isUrgent() {
            return call instanceof AccountCall.Timer || call instanceof SessionStoreCall.Append;
        }

        boolean hasEffect() {
            return isTransfer()
                    || call instanceof Call.Operate
                    || call instanceof Call.CancelKeyOrders
                    || (call instanceof AccountCall.Timer timer && timer.step() != AccountCall.Timer.Step.RENEW);
        }

        boolean readsAccount() {
            return call instanceof Call.ReadBalances
                    || call instanceof AccountCall.ReadOrders
                    || call instanceof AccountCall.ReadFills
                    || call instanceof AccountCall.ReadClosedOrders
                    || (call instanceof AccountCall.ReadFate read && !read.ofRepeat());
        }

        boolean isTransfer() {
            return call instanceof Call.Transfers || call instanceof Call.SessionTransfers;
        }

        int transferRows() {
            return switch (call) {
                case Call.Transfers chunk -> chunk.rows().size();
                case Call.SessionTransfers(long _, Call.Transfers chunk) ->
                    chunk.rows().size();
                default -> 0;
            };
        }

        long place() {
            return isUrgent() ? Long.MIN_VALUE + id : id;
        }

        Open(long id, IntSupplier destination, Call call, long deadlineNanos) {
            this.id = id;
            this.destination = destination;
            this.call = call;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private record Fallback(CompletableFuture<?> work, Runnable task, long dueNanos) {}

    private final Platform platform;
    private final Dialer gateway;
    private final long timeoutNanos;
    private final boolean refusesStuckReads;
    private final boolean refusesReadsBeyondRate;
    private final IntPredicate mayCall;
    private final Runnable wake;
    private final TreeMap<Long, Open> open = new TreeMap<>();
    private final TreeMap<Long, Open> unsent = new TreeMap<>();
    private final ArrayDeque<Open> dispensable = new ArrayDeque<>(0);
    private final ArrayDeque<Fallback> fallbacks = new ArrayDeque<>(0);
    /** When each partition last replied. */
    private final Map<Integer, Long> heardNanos = new HashMap<>();

    private long makeRoomNanos;
    private long lastId;
    private @Nullable ClientException failure;

    /** Calls to a partition wait while {@code mayCall} is false for it. */
    Calls(Platform platform, Dialer gateway, ClientOptions options, IntPredicate mayCall, Runnable wake) {
        this.platform = platform;
        this.gateway = gateway;
        timeoutNanos = options.callTimeoutNanos;
        refusesStuckReads = options.refusesStuckReads;
        refusesReadsBeyondRate = options.refusesReadsBeyondRate;
        this.mayCall = mayCall;
        this.wake = wake;
    }

    boolean isWaiting() {
        return !open.isEmpty();
    }

    /** {@code call} is given the call id. */
    <R extends Reply> CompletableFuture<R> make(int partition, LongFunction<Call> call, Class<R> replyType) {
        return make(() -> partition, call, replyType);
    }

    /** The partition is asked for at each sending, since an account can move to a new one. */
    <R extends Reply> CompletableFuture<R> make(IntSupplier partition, LongFunction<Call> call, Class<R> replyType) {
        return add(new Open(nextId(), partition, call.apply(nextId()), platform.nanos() + timeoutNanos), MAX_OPEN)
                .thenApply(replyType::cast);
    }

    /** Gives false in place of an answer that is still missing after a failover's time, while the gateway lacks a partition. */
    CompletableFuture<Boolean> makeUnlessAway(int partition, LongFunction<Call> call) {
        return askUnlessAway(partition, call).thenApply(reply -> !(reply instanceof Reply.Failed));
    }

    /** The same, with the answer or else {@link Reply.Failed}. */
    CompletableFuture<Reply> askUnlessAway(int partition, LongFunction<Call> call) {
        Open made = new Open(nextId(), () -> partition, call.apply(nextId()), platform.nanos() + timeoutNanos);
        dispensable.add(made);
        return add(made, MAX_OPEN);
    }

    /** Runs the task once, if {@code work} takes longer than a failover while the gateway lacks a partition. */
    void ifHeldUpByAbsence(CompletableFuture<?> work, Runnable task) {
        fallbacks.add(new Fallback(work, task, platform.nanos() + PartitionOutages.AWAY_NANOS));
        wake.run();
    }

    /** Returns when to look again. */
    private long fallBack(long nowNanos) {
        fallbacks.removeIf(each -> each.work.isDone());
        while (!fallbacks.isEmpty() && gateway.lacksPartition() && nowNanos >= fallbacks.element().dueNanos) {
            fallbacks.remove().task.run();
        }
        return fallbacks.isEmpty() ? Agent.IDLE : nowNanos + PartitionOutages.AWAY_NANOS / 4;
    }

    /** Returns when to look again. */
    private long dispense(long nowNanos) {
        while (!dispensable.isEmpty()) {
            Open call = dispensable.element();
            if (open.containsKey(call.id)
                    && (!gateway.lacksPartition()
                            || nowNanos < call.deadlineNanos - timeoutNanos + PartitionOutages.AWAY_NANOS)) {
                return nowNanos + PartitionOutages.AWAY_NANOS / 4;
            }
            if (open.containsKey(dispensable.remove().id)) {
                remove(call).complete(new Reply.Failed(call.id, Reason.SHARD_RECOVERING));
            }
        }
        return Agent.IDLE;
    }

    /** As {@link #make}, for a call whose answer counts what all its copies have done. Ids go on rising from its random one. */
    <R extends Reply> CompletableFuture<R> makeUnique(int partition, LongFunction<Call> call, Class<R> replyType) {
        if (lastId < Call.FIRST_UNIQUE_ID) {
            lastId = platform.random().nextLong(Call.FIRST_UNIQUE_ID, Long.MAX_VALUE / 2);
        }
        return make(partition, call, replyType);
    }

    long nextId() {
        return lastId + 1;
    }

    /** The call has {@link #nextId}. Its time counts from when it was asked for, and reads leave it room. */
    CompletableFuture<AccountReply.TimerState> makeForTimer(
            IntSupplier partition, AccountCall.Timer call, boolean waitsForRate, long askedNanos) {
        Open made = new Open(call.callId(), partition, call, askedNanos + timeoutNanos);
        made.waitsForRate = waitsForRate;
        return add(made, 2 * MAX_OPEN).thenApply(AccountReply.TimerState.class::cast);
    }

    /** Whether the call has been refused, and is being retried. */
    boolean isPutOff(long id) {
        Open call = open.get(id);
        return call != null && call.lastRefusal != null;
    }

    /** Sends another copy of a call that has yet to be answered. */
    void sendAgain(long id) {
        Open call = open.get(id);
        if (call != null && call.inFlight) {
            call.inFlight = false;
            unsent.put(call.place(), call);
        }
    }

    private CompletableFuture<Reply> add(Open made, int mostOpen) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (open.size() >= mostOpen) {
            return CompletableFuture.failedFuture(new ClientException(Reason.OVERLOADED, "too many open calls"));
        }
        lastId = made.id;
        open.put(made.id, made);
        unsent.put(made.place(), made);
        wake.run();
        return made.reply;
    }

    CompletableFuture<AccountReply.OrdersPart> readOrders(
            IntSupplier partition, LongFunction<Call> call, IntPredicate hasRoom, Runnable onPutOff) {
        long id = nextId();
        CompletableFuture<AccountReply.OrdersPart> reply = make(partition, call, AccountReply.OrdersPart.class);
        Open made = open.get(id);
        if (made != null) {
            made.hasRoom = hasRoom;
            made.onPutOff = onPutOff;
        }
        return reply;
    }

    /** For the later steps of something that has taken effect already. */
    static <T> CompletableFuture<T> afterEffect(CompletableFuture<T> rest) {
        return rest.exceptionallyCompose(
                failure -> CompletableFuture.failedFuture(ClientException.afterEffect(failure)));
    }

    void resend(int partition) {
        for (Open call : open.values()) {
            if (call.partition == partition && call.inFlight) {
                call.inFlight = false;
                unsent.put(call.place(), call);
            }
        }
    }

    void onReply(Reply reply) {
        switch (reply) {
            case Reply.Attached _, Reply.Fenced _ -> throw new IllegalArgumentException("that answers no call");
            case Reply.Cancelled cancelled -> answer(cancelled.callId(), reply);
            case Reply.Failed failed -> answer(failed.callId(), reply);
            case Reply.Balances balances -> answer(balances.callId(), reply);
            case Reply.Orders orders -> answer(orders.callId(), reply);
            case Reply.Transferred transferred -> answer(transferred.callId(), reply);
            case Reply.Decided decided -> answer(decided.callId(), reply);
            case Reply.Configured configured -> answer(configured.callId(), reply);
            case Reply.Unbooked unbooked -> answer(unbooked.callId(), reply);
            case Reply.Progress progress -> answer(progress.callId(), reply);
            case Reply.Pauses pauses -> answer(pauses.callId(), reply);
            case Reply.Places places -> answer(places.callId(), reply);
            case AccountReply.OrdersPart part -> onPart(part);
            case SessionStoreReply sessionStore -> answer(sessionStore.callId(), reply);
            case AccountReply other -> answer(other.callId(), reply);
        }
    }

    /** Completes the call with a single part that holds all the rows. */
    private void onPart(AccountReply.OrdersPart part) {
        Open call = open.get(part.callId());
        if (call == null || (part.index() != 0 && part.index() != call.nextPart)) {
            return;
        }
        if (part.index() == 0) {
            call.ordersSoFar.clear();
        }
        int newRows = call.ordersSoFar.size() + part.rows().size() - call.admittedRows;
        if (newRows > 0 && !call.hasRoom.test(newRows)) {
            remove(call)
                    .completeExceptionally(new ClientException(
                            Reason.OVERLOADED,
                            "the gateway has no memory for so many orders now; try again, or read one pair at a time"));
            return;
        }
        call.admittedRows += Math.max(0, newRows);
        call.ordersSoFar.addAll(part.rows());
        call.nextPart = part.index() + 1;
        if (call.nextPart == part.parts()) {
            remove(call).complete(new AccountReply.OrdersPart(call.id, 0, 1, part.cursor(), call.ordersSoFar));
        }
    }

    private void answer(long id, Reply reply) {
        Open call = open.get(id);
        if (call == null) {
            return;
        }
        heardNanos.put(call.partition, platform.nanos());
        if (!(reply instanceof Reply.Failed(long _, Reason reason))) {
            remove(call).complete(reply);
        } else if (reason == Reason.VENUE_HALTED) {
            // It lasts until a person acts, so the caller should hear at once.
            refuse(call, reason, "withdrawals are off until an operator opens the venue");
        } else if (reason == Reason.NO_WITNESS) {
            refuse(call, reason, "withdrawals are off until an operator names a witness with kestrel venue witness W");
        } else if (reason == Reason.AWAITS_REBOOKING) {
            // It was paid, so the caller must not take this for a withdrawal that never happened.
            fail(
                    call,
                    new ClientException(reason, "it was paid before a restore, and waits for kestrel venue rebook"),
                    0);
        } else if (reason == Reason.WITNESS_AWAY) {
            fail(call, new ClientException(reason, "the venue's witness does not answer"), 0);
        } else if (reason == Reason.SUPERSEDED) {
            fail(call, new ClientException(reason, "another venue has taken the payouts over; ask that one"), 0);
        } else if (reason == Reason.AT_CAPACITY && call.isTransfer()) {
            // So does this, since accounts and balances are never closed.
            refuse(
                    call,
                    reason,
                    "funds has no room for another account or balance of this key until it gets more memory");
        } else if (reason == Reason.AT_CAPACITY && call.call instanceof AccountCall.Timer) {
            // And this, until another timer ends.
            refuse(call, reason, "there is no room for another timer");
        } else if (reason == Reason.RATE_LIMITED && !call.waitsForRate) {
            refuse(call, reason, "the key's rate allows no start of a timer now");
        } else if (reason == Reason.RESULTS_PENDING
                && refusesStuckReads
                && call.readsAccount()
                && gateway.lacksPartition()) {
            remove(call)
                    .completeExceptionally(new ClientException(
                            reason, "the account's fills cannot be known while a funds partition is away"));
        } else if (reason == Reason.RATE_LIMITED && refusesReadsBeyondRate && call.readsAccount()) {
            remove(call).completeExceptionally(new ClientException(reason, "the key has made too many calls of late"));
        } else if (reason.retryable()) {
            call.inFlight = false;
            call.lastRefusal = reason;
            if (reason == Reason.RESULTS_PENDING) {
                call.onPutOff.run();
            }
            // A timer would fire during a long pause, and a session's requests wait for its store.
            call.retryNanos =
                    platform.nanos() + RETRIES.pauseNanos(call.isUrgent() ? 0 : call.refusals++, platform.random());
            unsent.put(call.place(), call);
        } else {
            fail(call, new ClientException(reason, "funds rejected the call"), 1);
        }
    }

    long step(long nowNanos, Encoder out) {
        while (!open.isEmpty() && open.firstEntry().getValue().deadlineNanos <= nowNanos) {
            Open late = open.firstEntry().getValue();
            remove(late).completeExceptionally(new ClientException(ClientException.TIMED_OUT, whyLate(late)));
        }
        long due = Math.min(dispense(nowNanos), fallbacks.isEmpty() ? Agent.IDLE : fallBack(nowNanos));
        if (open.isEmpty()) {
            return Agent.IDLE;
        }
        due = Math.min(due, open.firstEntry().getValue().deadlineNanos);
        if (gateway.isImpaired() && open.size() > MAX_IN_FLIGHT) {
            makeRoom(nowNanos);
            due = Math.min(due, makeRoomNanos);
        }
        return Math.min(due, sendUnsent(nowNanos, MAX_IN_FLIGHT, out));
    }

    private String whyLate(Open late) {
        if (late.lastRefusal == null) {
            return "no reply from funds; " + gateway.describe();
        }
        String refused = "it was last refused as " + Words.of(late.lastRefusal);
        if (late.lastRefusal != Reason.RESULTS_PENDING) {
            return refused;
        }
        return refused + ", since "
                + (late.call instanceof AccountCall.Timer ? "the order log" : "a shard or settlement")
                + " is down or behind";
    }

    /** Calls to a partition that is away time out early, if they keep those to another from being sent. */
    private void makeRoom(long nowNanos) {
        if (nowNanos < makeRoomNanos) {
            return;
        }
        makeRoomNanos = nowNanos + PartitionOutages.AWAY_NANOS / 4;
        Set<Integer> away = open.values().stream()
                .filter(call -> call.inFlight
                        && nowNanos - Math.max(call.sentNanos, heardNanos.getOrDefault(call.partition, 0L))
                                >= PartitionOutages.AWAY_NANOS)
                .map(call -> call.partition)
                .collect(Collectors.toSet());
        Predicate<Open> isStuck = call -> !call.isUrgent() && away.contains(call.destination.getAsInt());
        if (!unsent.values().stream().allMatch(isStuck)) {
            for (Open call : open.values().stream().filter(isStuck).toList()) {
                remove(call)
                        .completeExceptionally(
                                new ClientException(ClientException.TIMED_OUT, "its funds partition is away"));
            }
        }
    }

    /** For a caller that will keep the thread busy, and so delay the end of the turn. */
    void sendNow() {
        sendUnsent(platform.nanos(), MAX_IN_FLIGHT, new Encoder());
        gateway.flush();
    }

    /** Sends only the calls that may overtake requests. */
    void sendUrgent(Encoder out) {
        sendUnsent(platform.nanos(), 0, out);
    }

    /** Returns when a refused call is next due. */
    private long sendUnsent(long nowNanos, int mostInFlight, Encoder out) {
        long due = Agent.IDLE;
        Iterator<Open> waiting = unsent.values().iterator();
        while (gateway.isConnected() && waiting.hasNext()) {
            Open call = waiting.next();
            if (!call.isUrgent() && open.size() - unsent.size() >= mostInFlight) {
                break;
            }
            if (call.deadlineNanos <= nowNanos) {
                // It fails once the calls before it have ended, and must not act meanwhile.
                continue;
            }
            if (call.retryNanos > nowNanos) {
                due = Math.min(due, call.retryNanos);
            } else if (mayCall.test(call.destination.getAsInt())) {
                waiting.remove();
                call.inFlight = true;
                call.copiesSent++;
                call.sentNanos = nowNanos;
                call.partition = call.destination.getAsInt();
                call.call.write(Frames.startFunds(call.partition, out));
                gateway.send(out);
            }
        }
        return due;
    }

    void fail(ClientException cause) {
        failure = cause;
        while (!open.isEmpty()) {
            fail(open.firstEntry().getValue(), cause, 0);
        }
    }

    /** Funds refuses a chunk of transfers at one of its rows, and may have booked those before. */
    private void refuse(Open call, Reason reason, String detail) {
        fail(call, new ClientException(reason, detail), call.transferRows() > 1 ? 0 : 1);
    }

    /** The cause says that so many of the call's copies had no effect. */
    private void fail(Open call, ClientException cause, int copiesCovered) {
        boolean mayHaveActed = call.hasEffect() && call.copiesSent > copiesCovered && !cause.holdsForEveryCopy();
        remove(call).completeExceptionally(mayHaveActed ? ClientException.afterEffect(cause) : cause);
    }

    private CompletableFuture<Reply> remove(Open call) {
        open.remove(call.id);
        unsent.remove(call.place());
        return call.reply;
    }
}
