package kestrel.funds.retries;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.reads.ReadQueues;
import kestrel.funds.results.Barriers;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Answers a client's status query: what became of one request. It first waits until funds has every result of the
 * request that a shard could have told the client, so the answer is never older than a report.
 */
public final class FateRead implements ReadQueues.Answer {
    private final FundsState state;
    private final Barriers barriers;
    private final Waiters waiters;
    private final AccountCall.ReadFate read;
    private final long deadline;
    private Barriers.@Nullable Wait wait;

    public FateRead(FundsState state, Barriers barriers, Waiters waiters, AccountCall.ReadFate read) {
        this.state = state;
        this.barriers = barriers;
        this.waiters = waiters;
        this.read = read;
        deadline = waiters.deadline();
    }

    @Override
    public @Nullable Reply get() {
        Fate fate = fate();
        if (dependsOnResults(fate)) {
            wait = wait == null ? barriers.current().waitToRead(read.account(), fate.pair()) : wait;
            if (!wait.isOver()) {
                return wait.isOnDeadShard() || waiters.hasPassed(deadline) ? withoutResults(fate) : null;
            }
        }
        return answer(fate);
    }

    private Reply answer(Fate fate) {
        return new AccountReply.FateOf(read.callId(), read.tradeSeq() == 0 || hasHadTrade() ? fate : Fate.UNKNOWN);
    }

    /** Whether the id's open order had begun to fill by then. No earlier order with the id can have traded since. */
    private boolean hasHadTrade() {
        int order = state.orders.find(read.account(), read.clientOrderId());
        return order != NONE
                && state.orders.filledLots(order) > 0
                && state.describe(order).firstTradeSeq() <= read.tradeSeq();
    }

    private Reply withoutResults(Fate fate) {
        if (read.tradeSeq() != 0) {
            return answer(fate);
        }
        return read.ofRepeat()
                ? new AccountReply.FateOf(read.callId(), fate.withoutResults())
                : new Reply.Failed(read.callId(), Reason.RESULTS_PENDING);
    }

    /** A mass cancel's receipt is finished as it is accepted, and is true once its removals have been answered. */
    private static boolean dependsOnResults(Fate fate) {
        return fate.state() == Fate.State.PENDING
                || fate.state() == Fate.State.OPEN
                || (fate.state() == Fate.State.DONE
                        && fate.action() == Action.MASS_CANCEL
                        && fate.order().total() > 0);
    }

    private Fate fate() {
        if (read.quotePair() != Request.ALL_PAIRS) {
            return fateOfQuote();
        }
        Receipt receipt = state.receipts.lookUp(read.account(), read.clientOrderId());
        if (read.origin() != 0) {
            return receipt != null && receipt.hasOrigin(read.origin()) ? receipt.fate() : Fate.UNKNOWN;
        }
        int order = state.orders.find(read.account(), read.clientOrderId());
        // An order without a receipt of its own may have reused the id. It must not hide the first's fate from a copy
        // of that,
        // but anyone else must hear that an order with the id is open.
        // Nor may a request that was rejected for using an order's id hide that order.
        if (receipt != null
                && (order == NONE || (read.ofRepeat() && !state.orders.isOnce(order) && !receipt.isOfDuplicate()))) {
            Fate fate = receipt.fate();
            return fate.action() == Action.QUOTE ? ofFixQuoteOr(fate) : fate;
        }
        if (order == NONE) {
            return ofFixQuoteOr(Fate.UNKNOWN);
        }
        OpenOrder open = state.describe(order);
        Fate.State stage = state.isResting(order) ? Fate.State.OPEN : Fate.State.PENDING;
        return new Fate(stage, null, null, Action.NEW, open.pair(), open.side(), 0, open.state());
    }

    private Fate ofFixQuoteOr(Fate later) {
        Receipt quote = read.ofRepeat() ? null : state.receipts.lookUpApart(read.account(), read.clientOrderId());
        return quote == null ? later : quote.fate();
    }

    private Fate fateOfQuote() {
        Receipt first = state.receiptOfQuote(read.account(), read.clientOrderId(), read.quotePair());
        if (first != null && (read.origin() == 0 || first.hasOrigin(read.origin()))) {
            return first.fate();
        }
        Receipt pull = state.receiptOfPull(read.account(), read.clientOrderId(), read.quotePair());
        return pull != null && pull.hasOrigin(read.origin()) ? pull.fate() : Fate.UNKNOWN;
    }
}
