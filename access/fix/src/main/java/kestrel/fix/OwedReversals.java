package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Side;

/**
 * Records in the session store the reversals that its cursor has passed, and whose trade cancels wait for funds. The session's
 * other messages can then be sealed and sent, and the next connection still owes these.
 */
final class OwedReversals {
    private record Key(int pair, long tradeSeq, Side side) {
        static Key of(Report reversal) {
            return new Key(reversal.pair, reversal.tradeSeq, requireNonNull(reversal.side));
        }

        static Key read(Decoder in) {
            return new Key(in.count(), in.varint(), in.code(Side.values()));
        }

        Encoder write(Encoder out) {
            return out.varint(pair).varint(tradeSeq).code(side);
        }
    }

    private final SessionStore sessionStore;
    private final Map<Key, Report> owed = new LinkedHashMap<>();

    OwedReversals(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    /** In order. */
    List<Report> all() {
        return List.copyOf(owed.values());
    }

    boolean contains(Report reversal) {
        return owed.containsKey(Key.of(reversal));
    }

    /** Keeps the object. */
    void add(Report reversal) {
        owed.put(Key.of(reversal), reversal);
        log(reversal);
    }

    /** Does nothing if it is not there. */
    void remove(Report reversal) {
        Key key = Key.of(reversal);
        if (owed.remove(key) != null) {
            key.write(sessionStore.begin(SessionStoreRecord.REVERSAL_TOLD));
            sessionStore.finish();
        }
    }

    /** A restatement must follow. */
    void clear() {
        owed.clear();
    }

    void restate() {
        owed.values().forEach(this::log);
    }

    /** Takes a record of the session store as it is loaded. */
    void load(SessionStoreRecord kind, Decoder in) {
        switch (kind) {
            case RESTATEMENT -> owed.clear();
            case REVERSAL_OWED -> {
                Key key = Key.read(in);
                owed.put(key, read(key, in));
            }
            case REVERSAL_TOLD -> owed.remove(Key.read(in));
            default -> {}
        }
    }

    private void log(Report reversal) {
        Encoder out = Key.of(reversal).write(sessionStore.begin(SessionStoreRecord.REVERSAL_OWED));
        out.varint(reversal.account).varint(reversal.clientOrderId).varint(reversal.pairSeq);
        out.varint(reversal.price)
                .varint(reversal.quantity)
                .varint(reversal.fee)
                .varint(reversal.rebate);
        out.varint(reversal.timeMicros).varint(reversal.tradeTimeMicros);
        out.flag(reversal.maker).flag(reversal.inUncross).flag(reversal.level);
        requireNonNull(reversal.orderAtTrade).write(out);
        sessionStore.finish();
    }

    private static Report read(Key key, Decoder in) {
        Report reversal = new Report().start(Event.REVERSAL, in.varint(), in.varint(), key.pair);
        reversal.tradeSeq = key.tradeSeq;
        reversal.side = key.side;
        reversal.pairSeq = in.varint();
        reversal.price = in.varint();
        reversal.quantity = in.varint();
        reversal.fee = in.varint();
        reversal.rebate = in.varint();
        reversal.timeMicros = in.varint();
        reversal.tradeTimeMicros = in.varint();
        reversal.maker = in.flag();
        reversal.inUncross = in.flag();
        reversal.level = in.flag();
        reversal.orderAtTrade = OrderState.read(in);
        return reversal;
    }
}
