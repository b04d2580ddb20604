package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import kestrel.protocol.Decoder;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import org.jspecify.annotations.Nullable;

/**
 * A session's new orders, from before they leave for funds until their first report. The ledger does not say which
 * session placed an order, so after a gap only this tells the session's own orders from others of the same account.
 */
final class SentOrders {
    private static final long NEVER = -1;

    static final class Sent {
        private final OrderTable.Id id;
        private final String label;
        // Known only if this connection has sent it.
        int pair;
        Side side = Side.BUY;
        long quantity;
        boolean mayTake;

        private int undecidedCopies;
        private @Nullable CompletableFuture<Boolean> decision;
        /** By {@link #mark}. An order from an earlier connection may have been accepted at any time before. */
        private long acceptedAt;

        private Sent(OrderTable.Id id, String label, long acceptedAt) {
            this.id = id;
            this.label = label;
            this.acceptedAt = acceptedAt;
        }
    }

    private final SessionStore sessionStore;
    private final Map<OrderTable.Id, Sent> orders = new LinkedHashMap<>();
    private long acceptances;

    SentOrders(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    /** The order must not reach the funds log before the session store's present end. */
    Sent add(Request order) {
        OrderTable.Id key = new OrderTable.Id(order.account, order.clientOrderId);
        Sent sent = orders.get(key);
        if (sent == null) {
            sent = new Sent(key, order.label().toString(), NEVER);
            orders.put(key, sent);
        }
        log(sent);
        sent.undecidedCopies++;
        sent.pair = order.pair;
        sent.side = order.side;
        sent.quantity = order.quantity;
        sent.mayTake = order.tif != TimeInForce.POST_ONLY;
        return sent;
    }

    void onDecided(Sent sent, boolean accepted) {
        sent.undecidedCopies--;
        if (accepted) {
            sent.acceptedAt = ++acceptances;
        } else if (sent.undecidedCopies == 0 && sent.acceptedAt == NEVER && orders.remove(sent.id, sent)) {
            logGone(sent.id);
        }
        CompletableFuture<Boolean> awaited = sent.decision;
        if (awaited != null) {
            sent.decision = null;
            awaited.complete(accepted);
        }
    }

    /** For an order that is on its way, and not accepted. Completes with the next answer to a copy of it. */
    CompletableFuture<Boolean> whenDecided(long account, long id) {
        Sent sent = get(account, id);
        if (sent.decision == null) {
            sent.decision = new CompletableFuture<>();
        }
        return sent.decision;
    }

    /** Null unless the session has sent this order and had no report of it. */
    @Nullable
    String labelOf(long account, long id) {
        Sent sent = orders.isEmpty() ? null : orders.get(new OrderTable.Id(account, id));
        return sent == null ? null : sent.label;
    }

    /** Whether this connection has sent it, and it has been neither turned down nor reported. */
    boolean isOnItsWay(long account, long id) {
        Sent sent = orders.get(new OrderTable.Id(account, id));
        return sent != null && (sent.undecidedCopies > 0 || sent.acceptedAt > 0);
    }

    /** For an order that {@link #isOnItsWay}. */
    Sent get(long account, long id) {
        return requireNonNull(orders.get(new OrderTable.Id(account, id)));
    }

    /** Whether funds has accepted it from this connection. */
    boolean isAccepted(long account, long id) {
        Sent sent = orders.get(new OrderTable.Id(account, id));
        return sent != null && sent.acceptedAt > 0;
    }

    /** Writes nothing, as the order's row on the session store says the same. */
    void onRowWritten(long account, long id) {
        if (!orders.isEmpty()) {
            orders.remove(new OrderTable.Id(account, id));
        }
    }

    int size() {
        return orders.size();
    }

    long mark() {
        return acceptances;
    }

    /** For when all that funds had accepted at the mark has been reported. What is left never arrived, or has ended. */
    void dropDecidedBy(long mark, Accounts followed) {
        orders.values().removeIf(sent -> {
            boolean over = sent.undecidedCopies == 0 && sent.acceptedAt <= mark && followed.contains(sent.id.account());
            if (over) {
                logGone(sent.id);
            }
            return over;
        });
    }

    Set<Long> accounts() {
        return orders.keySet().stream().map(OrderTable.Id::account).collect(Collectors.toCollection(TreeSet::new));
    }

    /** The session store needs a restatement afterwards. */
    void clear() {
        orders.clear();
    }

    /** The session store needs a restatement afterwards. */
    void removeAllOf(Accounts accounts) {
        orders.keySet().removeIf(id -> accounts.contains(id.account()));
    }

    void restate() {
        orders.values().forEach(this::log);
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            clear();
        } else if (kind == SessionStoreRecord.ORDER_SENT) {
            OrderTable.Id id = new OrderTable.Id(in.varint(), in.varint());
            String label = in.hasRemaining() ? RequestOptions.readLabel(in) : Long.toString(id.order());
            orders.put(id, new Sent(id, label, 0));
        } else if (kind == SessionStoreRecord.SENT_ORDER_GONE) {
            orders.remove(new OrderTable.Id(in.varint(), in.varint()));
        }
    }

    private void log(Sent sent) {
        var out = sessionStore
                .begin(SessionStoreRecord.ORDER_SENT)
                .varint(sent.id.account())
                .varint(sent.id.order());
        if (Ids.numberOf(sent.label) != sent.id.order()) {
            out.text(sent.label);
        }
        sessionStore.finish();
    }

    private void logGone(OrderTable.Id id) {
        sessionStore
                .begin(SessionStoreRecord.SENT_ORDER_GONE)
                .varint(id.account())
                .varint(id.order());
        sessionStore.finish();
    }
}
