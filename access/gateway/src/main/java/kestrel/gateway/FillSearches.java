package kestrel.gateway;

import java.util.ArrayList;
import java.util.List;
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

/** Answers calls for an account's fills and closed orders, once funds has allowed them. It fails a call retryably rather than cut it short. */
final class FillSearches {
    /** They share one worker of settlement's with the gaps. */
    private static final int MAX_RUNNING = 8;

    private static final int MAX_FOR_ONE_KEY = 2;
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private final class Running {
        final String keyId;
        final AccountCall call;
        final Consumer<Reply> answer;
        final long deadlineNanos = nowNanos + PATIENCE_NANOS;

        Running(String keyId, AccountCall call, Consumer<Reply> answer) {
            this.keyId = keyId;
            this.call = call;
            this.answer = answer;
        }
    }

    private final Backend backend;
    private final List<Running> running = new ArrayList<>();
    private int failures;
    private long nowNanos;

    FillSearches(Backend backend) {
        this.backend = backend;
    }

    void start(String keyId, AccountReply.FillsAllowed allowed, Consumer<Reply> answer) {
        AccountCall call = allowed.call();
        if (running.size() >= MAX_RUNNING
                || running.stream().filter(other -> other.keyId.equals(keyId)).count() >= MAX_FOR_ONE_KEY) {
            answer.accept(new Reply.Failed(call.callId(), Reason.OVERLOADED));
            return;
        }
        Running search = new Running(keyId, call, answer);
        running.add(search);
        if (call instanceof AccountCall.ReadClosedOrders read) {
            new ClosedOrderMerge(backend, read, allowed.throughStamp(), reply -> end(search, reply)).start();
        } else {
            searchLedger(search, (AccountCall.ReadFills) call, allowed.throughStamp());
        }
    }

    private void searchLedger(Running search, AccountCall.ReadFills call, long throughStamp) {
        // One more than was asked for tells whether there are more.
        backend.searchLedger(
                Search.latest(
                        call.account(),
                        call.limit() + 1,
                        call.from().stamp(),
                        call.from().skipped(),
                        throughStamp + 1),
                failures,
                page -> end(search, page == null ? null : fills(call, page)));
    }

    void step(long nanos) {
        nowNanos = nanos;
        if (!running.isEmpty() && nanos > running.getFirst().deadlineNanos) {
            end(running.getFirst(), null);
        }
    }

    private void end(Running search, @Nullable Reply reply) {
        if (running.remove(search)) {
            failures += reply == null ? 1 : 0;
            search.answer.accept(
                    reply == null ? new Reply.Failed(search.call.callId(), Reason.RESULTS_PENDING) : reply);
        }
    }

    private static AccountReply.Fills fills(AccountCall.ReadFills call, Page page) {
        List<Fill> rows = page.fillsOf(call.account());
        if (rows.size() <= call.limit()) {
            return new AccountReply.Fills(call.callId(), rows, null);
        }
        long stamp = page.entries().getLast().stamp();
        long given =
                page.entries().stream().filter(entry -> entry.stamp() == stamp).count() - 1;
        int skipped = (int) given + (stamp == call.from().stamp() ? call.from().skipped() : 0);
        return new AccountReply.Fills(call.callId(), rows.subList(0, call.limit()), new FillsMark(stamp, skipped));
    }
}
