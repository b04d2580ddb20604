package kestrel.funds.reads;

import static kestrel.state.RecordTable.NONE;

import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import kestrel.funds.Waiters;
import kestrel.protocol.funds.Reply;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Builds one page of a listing, such as balances or open orders, by scanning a table a few slots in each turn, so that
 * a long scan holds up no order. Each page costs its key a call, so the scan goes on past other keys' rows. The rows
 * that it finds are read together at the end, and so are true at one moment.
 */
final class TablePage implements ReadQueues.Answer {
    private static final int SLOTS_PER_TURN = 8192;

    /** Keeps a page well within a call's patience, and lets the key's other long reads in. */
    private static final long MOST_NANOS = 250_000_000;

    @FunctionalInterface
    interface Rows {
        /** A slot may have changed hands since it was found. The cursor is zero at the table's end. */
        Reply read(IntArrayList slots, int nextCursor);
    }

    private final Waiters waiters;
    private final IntSupplier slotLimit;
    private final IntPredicate isWanted;
    private final int mostSlots;
    private final Rows rows;
    private final IntArrayList found = new IntArrayList(0, NONE);
    private IntUnaryOperator weight = _ -> 1;
    private int foundWeight;
    private int slot;
    private long endNanos = Long.MAX_VALUE;

    TablePage(Waiters waiters, int cursor, IntSupplier slotLimit, IntPredicate isWanted, int mostSlots, Rows rows) {
        this.waiters = waiters;
        this.slotLimit = slotLimit;
        this.isWanted = isWanted;
        this.mostSlots = mostSlots;
        this.rows = rows;
        slot = Math.max(1, cursor);
    }

    /** For a table in which a slot may give several rows. */
    TablePage weighing(IntUnaryOperator mostRows) {
        weight = mostRows;
        return this;
    }

    @Override
    public @Nullable Reply get() {
        endNanos = Math.min(endNanos, waiters.now() + MOST_NANOS);
        int limit = slotLimit.getAsInt();
        for (int seen = 0; slot < limit && seen < SLOTS_PER_TURN && foundWeight < mostSlots; slot++, seen++) {
            if (isWanted.test(slot)) {
                found.addInt(slot);
                foundWeight += weight.applyAsInt(slot);
            }
        }
        if (slot >= limit) {
            return rows.read(found, 0);
        }
        return foundWeight >= mostSlots || waiters.now() >= endNanos ? rows.read(found, slot) : null;
    }
}
