package kestrel.state;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * What a {@link Memory} held before the changes of log entries that may yet be dropped. Its arrays and tables write the records, so a
 * machine need not know of it. Only the thread that has the machine may use it. See journal/undo.md.
 *
 * <p>Invariants, each checked where it could break:
 *
 * <ul>
 *   <li>While it is recording, it holds every change since the entry that was last {@linkplain #forgetUpTo forgotten}.
 *   <li>Entries end in the order of their stamps, and are undone whole.
 *   <li>An entry that has been forgotten is never asked to be undone.
 * </ul>
 *
 * <p>Records are read backward, so each ends with the word that describes it:
 *
 * <pre>
 * kind (2 bits) | argument (14)  | subject (48)   the words before it
 * WORDS         | their count    | an address     what was there
 * TABLE         | which table    | that table's   see {@link RecordTable#undo}
 * ACTION        |                |                the two arguments for the last of {@link #actions}
 * GAP           |                | bytes          the unused end of a block
 * </pre>
 */
public final class UndoLog {
    private static final int WORDS = 0;
    private static final int TABLE = 1;
    private static final int ACTION = 2;
    private static final int GAP = 3;
    private static final int KIND_SHIFT = 62;
    private static final int ARGUMENT_MASK = (1 << (KIND_SHIFT - Handles.ADDRESS_BITS)) - 1;
    private static final long SUBJECT_MASK = (1L << Handles.ADDRESS_BITS) - 1;
    /** Small, so that a leader whose entries commit quickly writes the same few blocks again, which are in its cache. */
    private static final int BLOCK_BYTES = 1 << 14;

    private static final int FOUR_WORDS = 4 * Long.BYTES;

    /** Takes back a change outside the arrays and tables. */
    public interface Action {
        void putBack(long first, long second);
    }

    /** Where an entry's records end, in bytes and in actions since recording began. */
    private static final class End {
        long stamp;
        long place;
        long actions;
    }

    private final Chunks source = new Chunks();
    private final List<Rows> watched = new ArrayList<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final List<OpenRows> openRows = new ArrayList<>();
    private final LongArrayList blocks = new LongArrayList();
    private final LongArrayList freeBlocks = new LongArrayList();
    private final ArrayDeque<Action> actions = new ArrayDeque<>();
    private final ArrayDeque<End> ends = new ArrayDeque<>();
    private final ArrayDeque<End> unusedEnds = new ArrayDeque<>();
    /** Of the last entry that has been forgotten. */
    private End start = new End();
    /** The blocks before this index have been freed. */
    private int firstBlock;
    /** The place of the first byte of {@link #blocks}. */
    private long origin;

    private boolean isRecording;
    // Addresses in the last block.
    private long top;
    private long limit;
    /** The first field of the row that the open entry last saved or inserted. An order's steps often edit one row twice. */
    private long lastRow;

    UndoLog() {}

    /** Records every change from now on. The state is that after the entry with this stamp. Does nothing if it is recording. */
    public void start(long stamp) {
        if (!isRecording) {
            setRecording(true);
            if (blocks.isEmpty()) {
                addBlock();
            }
            start.stamp = stamp;
        }
    }

    /** For a state whose every entry is final. */
    public void stop() {
        if (isRecording) {
            requireNoOpenEntry();
            forgetUpTo(Long.MAX_VALUE);
            setRecording(false);
        }
    }

    /** The changes since the last call are those of the entry with this stamp. */
    public void endEntry(long stamp) {
        Invariant.check(isRecording && stamp > lastEnd().stamp, "entries end in the order of their stamps");
        End end = unusedEnds.isEmpty() ? new End() : unusedEnds.pop();
        end.stamp = stamp;
        end.place = place();
        end.actions = start.actions + actions.size();
        ends.add(end);
        closeRows();
    }

    /** The entries up to this stamp are final. */
    public void forgetUpTo(long stamp) {
        while (!ends.isEmpty() && ends.getFirst().stamp <= stamp) {
            for (long left = ends.getFirst().actions - start.actions; left > 0; left--) {
                actions.removeFirst();
            }
            unusedEnds.push(start);
            start = ends.removeFirst();
        }
        while (firstBlock < blocks.size() - 1 && origin + (firstBlock + 1L) * BLOCK_BYTES <= start.place) {
            freeBlocks.pushLong(blocks.getLong(firstBlock++));
        }
        if (firstBlock > blocks.size() / 2) {
            compactBlocks();
        }
    }

    /** Puts the state back as it was after the entry with this stamp. A capture from after that entry must have been stopped. */
    public void undoAfter(long stamp) {
        requireNoOpenEntry();
        while (!ends.isEmpty() && ends.getLast().stamp > stamp) {
            unusedEnds.push(ends.removeLast());
        }
        Invariant.check(isRecording && lastEnd().stamp == stamp, "only entries that are not final are undone");
        setRecording(false);
        for (long place = lastEnd().place; place() > place; ) {
            undoInLastBlock(place);
        }
        listeners.forEach(Runnable::run);
        setRecording(true);
    }

    /** What the records of the entries that have not been forgotten take. */
    public long bytes() {
        return isRecording ? place() - start.place : 0;
    }

    /** Returns the number by which a table's records name it. */
    int watch(Rows rows) {
        Invariant.check(!isRecording && watched.size() <= ARGUMENT_MASK, "a machine makes its tables first");
        watched.add(rows);
        return watched.size() - 1;
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    OpenRows watch(OpenRows rows) {
        openRows.add(rows);
        return rows;
    }

    /** Has the next write to any row save it anew, here and for a capture. */
    void closeRows() {
        lastRow = 0;
        for (int i = 0; i < openRows.size(); i++) {
            openRows.get(i).close();
        }
    }

    void addAction(Action action, long first, long second) {
        if (isRecording) {
            actions.add(action);
            long at = take(3 * Long.BYTES);
            putLong(at, first);
            putLong(at + Long.BYTES, second);
            putLong(at + 2 * Long.BYTES, (long) ACTION << KIND_SHIFT);
        }
    }

    /** Goes before the word at this address changes. */
    void saveWord(long address) {
        long at = take(2 * Long.BYTES);
        putLong(at, getLong(address));
        putLong(at + Long.BYTES, 1L << Handles.ADDRESS_BITS | address);
    }

    /** Goes before any of a row's fields changes. */
    void saveFields(long address, int count) {
        if (address == lastRow) {
            return;
        }
        lastRow = address;
        saveWords(address, count);
    }

    /** As {@link #saveWords}, within the row whose fields start at {@code row}. */
    void savePart(long row, long address, int count) {
        if (row != lastRow) {
            saveWords(address, count);
        }
    }

    /** Goes before any of so many words changes. */
    void saveWords(long address, int count) {
        long bytes = (long) count * Long.BYTES;
        long at = take(bytes + Long.BYTES);
        copy(address, at, bytes);
        putLong(at + bytes, (long) count << Handles.ADDRESS_BITS | address);
    }

    /** Adds a record that the table undoes itself. */
    void addForTable(int table, long subject) {
        putLong(take(Long.BYTES), describe(table, subject));
    }

    /** The same for a new row, whose fields need no saving, since the table will zero them. */
    void addInsert(int table, long subject, long firstField) {
        addForTable(table, subject);
        lastRow = firstField;
    }

    /** As {@link #addForTable(int, long)}, with a copy of so many bytes, and then one more word. */
    void addForTable(int table, long subject, long address, long bytes, long word) {
        long at = take(bytes + 2 * Long.BYTES);
        copy(address, at, bytes);
        putLong(at + bytes, word);
        putLong(at + bytes + Long.BYTES, describe(table, subject));
    }

    /** Most rows have four to twelve words, for which the compiler's loop takes longer to begin than the copy does. */
    static void copy(long from, long to, long bytes) {
        if (bytes == FOUR_WORDS) {
            copyFour(from, to);
        } else if (bytes >= 2 * FOUR_WORDS && bytes <= 3 * FOUR_WORDS) {
            copyFour(from, to);
            copyFour(from + FOUR_WORDS, to + FOUR_WORDS);
            copyFour(from + bytes - FOUR_WORDS, to + bytes - FOUR_WORDS);
        } else {
            copyAny(from, to, (int) bytes / Long.BYTES);
        }
    }

    private static void copyAny(long from, long to, int words) {
        for (int i = 0; i < words; i++) {
            putLong(to + (long) i * Long.BYTES, getLong(from + (long) i * Long.BYTES));
        }
    }

    private static void copyFour(long from, long to) {
        putLong(to, getLong(from));
        putLong(to + Long.BYTES, getLong(from + Long.BYTES));
        putLong(to + 2 * Long.BYTES, getLong(from + 2 * Long.BYTES));
        putLong(to + 3 * Long.BYTES, getLong(from + 3 * Long.BYTES));
    }

    private static long describe(int table, long subject) {
        return (long) TABLE << KIND_SHIFT | (long) table << Handles.ADDRESS_BITS | subject;
    }

    /** Returns the address of so many more bytes. */
    private long take(long bytes) {
        long at = top;
        if (at + bytes > limit) {
            at = leaveBlock();
        }
        top = at + bytes;
        return at;
    }

    private long leaveBlock() {
        if (top < limit) {
            putLong(limit - Long.BYTES, (long) GAP << KIND_SHIFT | (limit - Long.BYTES - top));
        }
        addBlock();
        return top;
    }

    private void addBlock() {
        top = freeBlocks.isEmpty() ? source.take(BLOCK_BYTES, false) : freeBlocks.popLong();
        limit = top + BLOCK_BYTES;
        blocks.addLong(top);
    }

    private void undoInLastBlock(long downToPlace) {
        if (top == limit - BLOCK_BYTES) {
            freeBlocks.pushLong(blocks.popLong());
            limit = blocks.getLong(blocks.size() - 1) + BLOCK_BYTES;
            top = limit;
        }
        long floor = Math.max(limit - BLOCK_BYTES, top - (place() - downToPlace));
        long at = top;
        while (at > floor) {
            at -= Long.BYTES;
            at -= undoRecord(at);
        }
        top = at;
    }

    /** Takes the address of the record's last word, and returns how many bytes it has before that. */
    private long undoRecord(long last) {
        long word = getLong(last);
        int argument = (int) (word >>> Handles.ADDRESS_BITS) & ARGUMENT_MASK;
        long subject = word & SUBJECT_MASK;
        return switch ((int) (word >>> KIND_SHIFT)) {
            case WORDS -> {
                long bytes = (long) argument * Long.BYTES;
                copy(last - bytes, subject, bytes);
                yield bytes;
            }
            case TABLE -> ((RecordTable) watched.get(argument)).undo(subject, last);
            case ACTION -> {
                actions.removeLast().putBack(getLong(last - 2 * Long.BYTES), getLong(last - Long.BYTES));
                yield 2 * Long.BYTES;
            }
            default -> subject;
        };
    }

    private void compactBlocks() {
        int kept = blocks.size() - firstBlock;
        for (int i = 0; i < kept; i++) {
            blocks.setLong(i, blocks.getLong(firstBlock + i));
        }
        while (blocks.size() > kept) {
            blocks.popLong();
        }
        origin += (long) firstBlock * BLOCK_BYTES;
        firstBlock = 0;
    }

    private long place() {
        return origin + (long) blocks.size() * BLOCK_BYTES - (limit - top);
    }

    private End lastEnd() {
        return ends.isEmpty() ? start : ends.getLast();
    }

    private void requireNoOpenEntry() {
        Invariant.check(place() == lastEnd().place, "every change belongs to an entry of the log");
    }

    private void setRecording(boolean value) {
        isRecording = value;
        closeRows();
        for (Rows rows : watched) {
            rows.undoLog = value ? this : null;
        }
    }
}
