package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.agrona.collections.IntArrayQueue;

/**
 * The ClOrdIDs of replaces, by which a client may name their orders. One is <em>pending</em> until its replace has an outcome, and
 * <em>current</em> while the order goes by it. After that, or if the replace was turned down, it is <em>retired</em>: it lasts until the
 * client has heard so, and all that it sent before is decided. So a request finds the same order however late it comes.
 */
final class Aliases {
    /** That are not current. Only a client that confirms nothing has so many. */
    private static final int MAX_PASSING = 1 << 18;

    private static final int ORDER = 0;

    /** One of the next two, or the number of the message that tells of its retirement. */
    private static final int STAGE = 1;

    private static final long PENDING = 0;
    private static final long CURRENT = -1;

    private final Tape tape;
    private final LongSupplier nextSeq;
    final RecordTable rows;

    /** By account and order, how many of its aliases are not current. */
    private final RecordTable counts;

    /** Slots, which may have been used again since. */
    private final IntArrayQueue retired = new IntArrayQueue();

    private int passing;

    Aliases(Tape tape, LongSupplier nextSeq, Memory memory) {
        this.nextSeq = nextSeq;
        this.tape = tape;
        rows = memory.newTable(STAGE + 1);
        counts = memory.newTable(1);
    }

    int current() {
        return rows.size() - passing;
    }

    /** The order's id, or zero. */
    long orderOf(long account, long id) {
        return rows.get(rows.find(account, id), ORDER);
    }

    boolean isPending(long account, long id) {
        int row = rows.find(account, id);
        return row != NONE && rows.get(row, STAGE) == PENDING;
    }

    boolean isCurrent(long account, long id) {
        return rows.get(rows.find(account, id), STAGE) == CURRENT;
    }

    void propose(long account, long id, long order) {
        log(put(account, id, order, PENDING));
    }

    void makeCurrent(long account, long id, long order) {
        log(put(account, id, order, CURRENT));
    }

    void retire(long account, long id, long order) {
        log(put(account, id, order, nextSeq.getAsLong()));
    }

    /** The test gets each current alias's order, and its own id. */
    void retireAll(BiPredicate<OrderTable.Id, Long> test) {
        slots().filter(row -> rows.get(row, STAGE) == CURRENT
                        && test.test(new OrderTable.Id(rows.keyA(row), rows.get(row, ORDER)), rows.keyB(row)))
                .forEach(row -> retire(rows.keyA(row), rows.keyB(row), rows.get(row, ORDER)));
    }

    /** Leaves a current one. */
    void remove(long account, long id) {
        if (dropUnlessCurrent(rows.find(account, id))) {
            tape.begin(TapeRecord.NAME)
                    .varint(account)
                    .varint(id ^ tape.baseline().id)
                    .varint(tape.baseline().id);
            tape.finish();
        }
    }

    /** For a new order, which must not inherit the names of an earlier one with its id. */
    void removeAllOf(long account, long order) {
        if (counts.find(account, order) != NONE) {
            slots().filter(row -> rows.keyA(row) == account && rows.get(row, ORDER) == order)
                    .forEach(row -> remove(account, rows.keyB(row)));
        }
    }

    /** The client has had every message up to this one, and can no longer use the names that they retired. */
    void expire(long seq) {
        while (!retired.isEmpty() && rows.get(retired.peekInt(), STAGE) <= seq) {
            expireOldest();
        }
    }

    /** For when the sequences start again, with the messages before this number brought over. A restatement must follow. */
    void renumber(long seq) {
        slots().filter(row -> rows.get(row, STAGE) > PENDING).forEach(row -> rows.set(row, STAGE, seq));
    }

    /** Takes a {@link TapeRecord#NAME}. */
    void load(Decoder in) {
        long account = in.varint();
        long id = in.varint() ^ tape.baselineRead().id;
        long order = in.varint() ^ tape.baselineRead().id;
        if (order == 0) {
            dropUnlessCurrent(rows.find(account, id));
        } else {
            put(account, id, order, in.hasRemaining() ? in.varint() : CURRENT);
        }
    }

    /** Releases before 0.6.0 stored a current alias as a row among the orders. */
    void loadRow(long account, long id, long order) {
        put(account, id, order, CURRENT);
    }

    /** The tape needs a restatement afterwards. */
    void clear() {
        slots().forEach(this::drop);
        retired.clear();
    }

    void log(int row) {
        Encoder out = tape.begin(TapeRecord.NAME)
                .varint(rows.keyA(row))
                .varint(rows.keyB(row) ^ tape.baseline().id)
                .varint(rows.get(row, ORDER) ^ tape.baseline().id);
        if (rows.get(row, STAGE) != CURRENT) {
            out.varint(rows.get(row, STAGE));
        }
        tape.finish();
    }

    void drop(int row) {
        if (row != NONE) {
            count(row, -1);
            rows.remove(row);
        }
    }

    private boolean dropUnlessCurrent(int row) {
        boolean goes = row != NONE && rows.get(row, STAGE) != CURRENT;
        drop(goes ? row : NONE);
        return goes;
    }

    private int put(long account, long id, long order, long stage) {
        if (Math.max(passing, retired.size()) >= MAX_PASSING) {
            makeRoom();
        }
        int row = rows.findOrInsert(account, id);
        count(row, -1);
        rows.set(row, ORDER, order);
        rows.set(row, STAGE, stage);
        count(row, 1);
        if (stage > PENDING) {
            retired.addInt(row);
        }
        return row;
    }

    /** Fewer than half as many replaces can be on their way, so if more are pending, gaps have hidden their outcomes. */
    private void makeRoom() {
        if (retired.size() > MAX_PASSING / 2) {
            expireOldest();
            return;
        }
        slots().filter(row -> rows.get(row, STAGE) == PENDING).forEach(row -> {
            rows.set(row, STAGE, nextSeq.getAsLong());
            retired.addInt(row);
        });
    }

    private void expireOldest() {
        int row = retired.pollInt();
        drop(rows.get(row, STAGE) > PENDING ? row : NONE);
    }

    private void count(int row, int more) {
        if (rows.get(row, ORDER) != 0 && rows.get(row, STAGE) != CURRENT) {
            passing += more;
            int count = counts.findOrInsert(rows.keyA(row), rows.get(row, ORDER));
            if (counts.add(count, 0, more) == 0) {
                counts.remove(count);
            }
        }
    }

    private IntStream slots() {
        return IntStream.range(1, rows.slotLimit()).filter(rows::inUse);
    }
}
