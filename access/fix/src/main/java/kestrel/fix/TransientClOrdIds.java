package kestrel.fix;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import org.jspecify.annotations.Nullable;

/**
 * The ClOrdIDs of replaces that a client may name an order by, although the order does not go by them. One is
 * <em>pending</em> until its replace has an outcome. It is <em>retired</em> if that was turned down, or once the order has
 * another name or has ended. It then lasts until the client has heard so, and all that it sent before is decided. So a
 * request finds the same order however late it comes, and so does its copy.
 */
final class TransientClOrdIds {
    /** Of either kind. Only a client that confirms nothing has so many. */
    private static final int MAX_NAMES = 1 << 17;

    private static final long PENDING = 0;
    private static final long NO_ORDER = 0;

    /** {@code retiredSeq} is the number of the message that tells of it, or a later one. */
    private record Name(long order, long retiredSeq) {}

    private final SessionStore sessionStore;
    private final LongSupplier nextSeq;
    private final Map<OrderTable.Id, Name> pending = new LinkedHashMap<>();
    /** In the order of their retirement. */
    private final Map<OrderTable.Id, Name> retired = new LinkedHashMap<>();

    private final Map<OrderTable.Id, Integer> countsByOrder = new HashMap<>();

    TransientClOrdIds(SessionStore sessionStore, LongSupplier nextSeq) {
        this.nextSeq = nextSeq;
        this.sessionStore = sessionStore;
    }

    /** The order's id, or zero. */
    long orderOf(long account, long id) {
        Name name = countsByOrder.isEmpty() ? null : find(new OrderTable.Id(account, id));
        return name == null ? NO_ORDER : name.order;
    }

    boolean isPending(long account, long id) {
        return !pending.isEmpty() && pending.containsKey(new OrderTable.Id(account, id));
    }

    int pending() {
        return pending.size();
    }

    void propose(long account, long id, long order) {
        change(new OrderTable.Id(account, id), new Name(order, PENDING));
    }

    void retire(long account, long id, long order) {
        change(new OrderTable.Id(account, id), new Name(order, nextSeq.getAsLong()));
    }

    void remove(long account, long id) {
        if (orderOf(account, id) != NO_ORDER) {
            change(new OrderTable.Id(account, id), new Name(NO_ORDER, PENDING));
        }
    }

    /** For a new order, which must not inherit the names of an earlier one with its id. */
    void removeAllOf(long account, long order) {
        if (!countsByOrder.isEmpty() && countsByOrder.containsKey(new OrderTable.Id(account, order))) {
            Stream.of(pending, retired)
                    .flatMap(names -> names.entrySet().stream())
                    .filter(name -> name.getKey().account() == account && name.getValue().order == order)
                    .map(name -> name.getKey().order())
                    .toList()
                    .forEach(id -> remove(account, id));
        }
    }

    /** The client has had every message up to this one, and can no longer use the names that they retired. */
    void expire(long seq) {
        for (Iterator<Map.Entry<OrderTable.Id, Name>> each = retired.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<OrderTable.Id, Name> oldest = each.next();
            if (oldest.getValue().retiredSeq > seq) {
                return;
            }
            count(oldest.getKey(), oldest.getValue(), -1);
            each.remove();
        }
    }

    /** For when the sequences start again, with the messages before this number brought over. A restatement must follow. */
    void renumber(long seq) {
        retired.replaceAll((_, name) -> new Name(name.order, seq));
    }

    void restate() {
        pending.forEach(this::log);
        retired.forEach(this::log);
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in) {
        if (kind == SessionStoreRecord.RESTATEMENT) {
            clear();
        } else if (kind == SessionStoreRecord.NAME) {
            put(new OrderTable.Id(in.varint(), in.varint()), new Name(in.varint(), in.varint()));
        }
    }

    /** The session store needs a restatement afterwards. */
    void clear() {
        List.of(pending, retired, countsByOrder).forEach(Map::clear);
    }

    private @Nullable Name find(OrderTable.Id id) {
        Name name = pending.get(id);
        return name == null ? retired.get(id) : name;
    }

    private void change(OrderTable.Id id, Name name) {
        put(id, name);
        log(id, name);
    }

    private void put(OrderTable.Id id, Name name) {
        drop(id);
        if (name.order != NO_ORDER) {
            Map<OrderTable.Id, Name> names = name.retiredSeq == PENDING ? pending : retired;
            if (names.size() == MAX_NAMES) {
                drop(names.keySet().iterator().next());
            }
            names.put(id, name);
            count(id, name, 1);
        }
    }

    private void drop(OrderTable.Id id) {
        Name name = pending.remove(id);
        name = name == null ? retired.remove(id) : name;
        if (name != null) {
            count(id, name, -1);
        }
    }

    private void count(OrderTable.Id id, Name name, int more) {
        countsByOrder.merge(
                new OrderTable.Id(id.account(), name.order),
                more,
                (had, added) -> had + added == 0 ? null : had + added);
    }

    private void log(OrderTable.Id id, Name name) {
        sessionStore
                .begin(SessionStoreRecord.NAME)
                .varint(id.account())
                .varint(id.order())
                .varint(name.order)
                .varint(name.retiredSeq);
        sessionStore.finish();
    }
}
