package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/** Answers calls for an account's fills and closed orders, once funds has allowed them. A page that ends early says where to go on. */
final class FillSearches {
    /** They share one worker of settlement's with the gaps. */
    private static final int MAX_RUNNING = 8;

    private static final int MAX_FOR_ONE_KEY = 2;
    private static final int TWINS = 2;
    private static final int MAX_WAITING = 1 << 14;
    private static final long PATIENCE_NANOS = Search.ACCOUNT_PATIENCE_NANOS;

    private final class Asked {
        final String keyId;
        final AccountCall call;
        final Consumer<Reply> answer;
        final long throughStamp;
        /** For its start, and then for its end. */
        long deadlineNanos = nowNanos + PATIENCE_NANOS;

        int twin;

        Asked(String keyId, AccountReply.FillsAllowed allowed, Consumer<Reply> answer) {
            this.keyId = keyId;
            this.answer = answer;
            call = allowed.call();
            throughStamp = allowed.throughStamp();
        }

        void fail() {
            answer.accept(new Reply.Failed(call.callId(), Reason.RESULTS_PENDING));
        }
    }

    private final Backend backend;
    private final List<Asked> running = new ArrayList<>();
    /** By key, in the order of their turns. A call that was refused would be sent again, and charged for each time. */
    private final Map<String, ArrayDeque<Asked>> waiting = new LinkedHashMap<>();

    private int waitingCount;
    private boolean isGivingTurns;
    /** Which of settlement's twins a new search asks first. */
    private int firstTwin;

    private long nowNanos;

    FillSearches(Backend backend) {
        this.backend = backend;
    }

    void start(String keyId, AccountReply.FillsAllowed allowed, Consumer<Reply> answer) {
        ArrayDeque<Asked> line = waiting.get(keyId);
        // A key may hold no more than is left for the others.
        if ((line == null ? 0 : line.size()) >= MAX_WAITING - waitingCount) {
            answer.accept(new Reply.Failed(allowed.call().callId(), Reason.OVERLOADED));
            return;
        }
        waiting.computeIfAbsent(keyId, _ -> new ArrayDeque<>()).add(new Asked(keyId, allowed, answer));
        waitingCount++;
        giveTurns();
    }

    private void giveTurns() {
        // A search that fails at once ends inside this loop.
        if (isGivingTurns) {
            return;
        }
        isGivingTurns = true;
        try {
            for (Asked next = takeNext(); next != null; next = takeNext()) {
                run(next);
            }
        } finally {
            isGivingTurns = false;
        }
    }

    private @Nullable Asked takeNext() {
        return running.size() >= MAX_RUNNING
                ? null
                : waiting.keySet().stream()
                        .filter(keyId -> running.stream()
                                        .filter(other -> other.keyId.equals(keyId))
                                        .count()
                                < MAX_FOR_ONE_KEY)
                        .findFirst()
                        .map(this::take)
                        .orElse(null);
    }

    /** The key then goes behind the others. */
    private Asked take(String keyId) {
        ArrayDeque<Asked> line = Objects.requireNonNull(waiting.remove(keyId));
        Asked first = line.remove();
        waitingCount--;
        if (!line.isEmpty()) {
            waiting.put(keyId, line);
        }
        return first;
    }

    private void run(Asked search) {
        if (nowNanos > search.deadlineNanos) {
            search.fail();
            return;
        }
        running.add(search);
        search.deadlineNanos = nowNanos + PATIENCE_NANOS;
        if (search.call instanceof AccountCall.ReadClosedOrders read) {
            new ClosedOrderMerge(backend, search.keyId, read, search.throughStamp, reply -> end(search, reply)).start();
        } else {
            search.twin = firstTwin;
            searchLedger(search, (AccountCall.ReadFills) search.call, TWINS);
        }
    }

    private void searchLedger(Asked search, AccountCall.ReadFills call, int twinsLeft) {
        // One more than was asked for tells whether there are more.
        backend.searchLedger(
                Search.latest(
                                call.account(),
                                call.limit() + 1,
                                call.from().stamp(),
                                call.from().skipped(),
                                search.throughStamp + 1)
                        .forKey(search.keyId),
                search.twin,
                page -> {
                    if (page != null) {
                        firstTwin = running.contains(search) ? search.twin : firstTwin;
                        end(search, fills(call, page));
                    } else if (twinsLeft > 1 && running.contains(search)) {
                        search.twin = other(search.twin);
                        searchLedger(search, call, twinsLeft - 1);
                    } else {
                        end(search, null);
                    }
                });
    }

    private static int other(int twin) {
        return (twin + 1) % TWINS;
    }

    void step(long nanos) {
        nowNanos = nanos;
        while (!running.isEmpty() && nanos > running.getFirst().deadlineNanos) {
            Asked late = running.getFirst();
            if (late.call instanceof AccountCall.ReadFills) {
                firstTwin = other(late.twin);
            }
            end(late, null);
        }
    }

    private void end(Asked search, @Nullable Reply reply) {
        if (running.remove(search)) {
            if (reply == null) {
                search.fail();
            } else {
                search.answer.accept(reply);
            }
            giveTurns();
        }
    }

    private static AccountReply.Fills fills(AccountCall.ReadFills call, Page page) {
        List<Fill> rows = page.fillsOf(call.account());
        boolean isFull = rows.size() > call.limit();
        if (!isFull && page.next() == Page.END) {
            return new AccountReply.Fills(call.callId(), rows, null);
        }
        long stamp = isFull ? page.entries().getLast().stamp() : page.next();
        long given =
                page.entries().stream().filter(entry -> entry.stamp() == stamp).count() - (isFull ? 1 : 0);
        int skipped = (int) given + (stamp == call.from().stamp() ? call.from().skipped() : 0);
        return new AccountReply.Fills(
                call.callId(), isFull ? rows.subList(0, call.limit()) : rows, new FillsMark(stamp, skipped));
    }
}
