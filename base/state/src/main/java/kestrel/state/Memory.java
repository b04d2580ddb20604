package kestrel.state;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Rulebook;
import kestrel.protocol.UnknownFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The bulk of one state machine's state. A machine creates its arrays and tables in its constructor, always in the
 * same order, and the frame captures them on another thread while the machine keeps running.
 *
 * <p>A machine whose entries can be dropped has them {@linkplain UndoLog undone}. What is in its arrays and tables needs nothing
 * more for that. Whatever else outlives an entry must be in a {@linkplain #newDerivedArray derived} one, or use
 * {@link #onUndo}, {@link #afterUndo} or {@link RecordTable#onUndo}.
 */
public final class Memory {
    private static final int LAST_PART = Rulebook.LATEST.ordinal();
    private static final int IN_NO_SNAPSHOT = -1;
    private static final int IDS_PER_RULEBOOK = 1 << 10;

    /** Of the whole machine, in the order made. */
    private final List<Rows> arrays;

    /** By rulebook. The first is the machine's own. */
    private final List<Memory> parts;

    private final List<Rows> ownArrays = new ArrayList<>();
    private final List<RecordTable> ownTables = new ArrayList<>();
    private final Chunks chunks;
    private final int firstId;
    private final UndoLog undoLog;
    private final List<RecordTable> derivedTables = new ArrayList<>();
    private final SavedRows savedRows = new SavedRows();
    private Rulebook alwaysSaved = Rulebook.BASE;
    private @Nullable Rules rules;
    private @Nullable Capture capture;

    public Memory() {
        this(Rulebook.BASE);
    }

    Memory(Rulebook alwaysSaved) {
        this(new ArrayList<>(), new ArrayList<>());
        this.alwaysSaved = alwaysSaved;
        while (parts.size() <= LAST_PART) {
            parts.add(new Memory(arrays, parts));
        }
    }

    private Memory(List<Rows> arrays, List<Memory> parts) {
        this.arrays = arrays;
        this.parts = parts;
        firstId = parts.size() * IDS_PER_RULEBOOK;
        chunks = parts.isEmpty() ? new Chunks() : parts.getFirst().chunks;
        undoLog = parts.isEmpty() ? new UndoLog() : parts.getFirst().undoLog;
        if (parts.isEmpty()) {
            parts.add(this);
        }
    }

    /**
     * Makes the arrays and tables that a release added. They are numbered apart from the others, and are empty after an
     * older snapshot has loaded, so nothing may write to them until that release's {@link Rules} hold.
     */
    public Memory addedIn(Rulebook rulebook) {
        return parts.get(rulebook.ordinal());
    }

    public LongArray newArray() {
        return newArray(1);
    }

    /** An array whose rows have this many fields. */
    public LongArray newArray(int fields) {
        return keep(new LongArray(firstId + ownArrays.size(), fields, chunks, undoLog));
    }

    public RecordTable newTable(int fields) {
        int id = firstId + ownArrays.size();
        LongArray freeSlots = new LongArray(id + 1, 1, chunks, undoLog);
        RecordTable table = keep(new RecordTable(id, fields, freeSlots, chunks, undoLog));
        keep(freeSlots);
        ownTables.add(table);
        return table;
    }

    /** An array that no snapshot holds, for what the machine works out again as it loads. It may be written under any rules. */
    public LongArray newDerivedArray(int fields) {
        return new LongArray(IN_NO_SNAPSHOT, fields, chunks, undoLog);
    }

    /** Likewise, a table. Its slots may differ between replicas. */
    public RecordTable newDerivedTable(int fields) {
        RecordTable table = new RecordTable(IN_NO_SNAPSHOT, fields, newDerivedArray(1), chunks, undoLog);
        parts.getFirst().derivedTables.add(table);
        return table;
    }

    public OpenRows keepOpen(LongArray busy) {
        return undoLog.watch(new OpenRows(busy));
    }

    /**
     * For a rare change outside the arrays and tables. If its entry is undone, the action runs, and finds the state as it was at this
     * call, but for what has been written through handles. The action must not write to an array or a table.
     */
    public void onUndo(Runnable putBack) {
        undoLog.addAction((_, _) -> putBack.run(), 0, 0);
    }

    /** The same for a frequent change. It allocates nothing if the caller keeps the action. */
    public void onUndo(UndoLog.Action action, long first, long second) {
        undoLog.addAction(action, first, second);
    }

    /** Has this run at the end of every undo, as to empty a cache. */
    public void afterUndo(Runnable listener) {
        undoLog.addListener(listener);
    }

    public UndoLog undoLog() {
        return undoLog;
    }

    /**
     * Makes the tables' hashing depend on a secret, so that clients cannot pick keys that collide. The tables must be
     * empty, and every copy of the machine must use the same value. It does not affect which slots records get.
     */
    public void salt(long salt) {
        Stream.concat(tables(), derivedTables.stream()).forEach(table -> table.salt(salt));
    }

    public long bytes() {
        return chunks.bytes();
    }

    /**
     * Fixes the state as of now: the counters go to {@code counters} at once, and the pages to whoever sweeps the capture.
     * It stops the capture before, which nothing may still be sweeping.
     */
    public Capture startCapture(Encoder counters) {
        if (capture != null) {
            capture.stop();
        }
        List<Rows> saved = saveCounters(counters);
        savedRows.clear();
        undoLog.closeRows();
        // The small arrays are the busy ones, and cost the machine nothing more once they are swept.
        capture = new Capture(saved.stream()
                .sorted(Comparator.comparingLong(Rows::bytes))
                .map(array -> array.freeze(savedRows))
                .toList());
        return capture;
    }

    /** Hands over what a snapshot would hold, at once, and leaves any capture alone. For the machine's thread. */
    void copyNow(Encoder counters, PageSink pages) {
        long[] copy = new long[Rows.MAX_CHUNK_WORDS];
        saveCounters(counters).forEach(array -> array.handOverAll(copy, pages));
    }

    /** Returns the arrays that they cover. */
    private List<Rows> saveCounters(Encoder counters) {
        // What is not active is left out, so that the release before can load the snapshot, and writes the same one.
        int layout = layout();
        List<Memory> saved = parts.subList(0, layout + 1);
        Invariant.check(
                arrays.stream().allMatch(array -> array.id / IDS_PER_RULEBOOK <= layout || array.isBlank()),
                "a table is empty until the rules that added it begin");
        counters.u8(layout);
        saved.stream().skip(1).forEach(part -> counters.varint(part.ownTables.size()));
        tablesOf(saved).forEach(table -> table.save(counters));
        return arrays.stream()
                .filter(array -> array.id / IDS_PER_RULEBOOK <= layout)
                .toList();
    }

    /** What the rows that were saved for the latest capture take. */
    public long savedBytes() {
        return savedRows.bytes();
    }

    /** The fields in a row of one of the arrays. */
    public int width(int array) {
        return array(array).width;
    }

    /** About how much memory a snapshot with these counters takes once it is loaded. */
    public long expectedBytes(Decoder counters) {
        loadCounters(counters);
        return tables().mapToLong(RecordTable::expectedBytes).sum();
    }

    /** Follows the last page. It builds the tables' indexes, which a snapshot leaves out. */
    public void finishLoad(Decoder counters) {
        loadCounters(counters);
        if (!ownTables.isEmpty()) {
            derivedTables.forEach(table -> table.saltLike(ownTables.getFirst()));
        }
        List<RecordTable> tables = tables().toList();
        List<Runnable> shares = new ArrayList<>();
        AtomicIntegerArray indexed = new AtomicIntegerArray(tables.size());
        for (int i = 0; i < tables.size(); i++) {
            int table = i;
            IntStream.range(0, tables.get(table).beginIndex())
                    .forEach(share -> shares.add(
                            () -> indexed.addAndGet(table, tables.get(table).indexShare(share))));
        }
        new LoaderThreads(bytes())
                .share(shares.size(), share -> shares.get(share).run());
        for (int table = 0; table < tables.size(); table++) {
            tables.get(table).requireIndexed(indexed.get(table));
        }
    }

    public void loadPage(int array, int page, long[] words) {
        new Loader().loadPage(array, page, words, 0);
    }

    private void loadCounters(Decoder counters) {
        int layout = counters.u8();
        if (layout > LAST_PART) {
            throw new UnknownFormatException("a snapshot's state", layout, LAST_PART);
        }
        int[] saved = new int[parts.size()];
        saved[0] = ownTables.size();
        for (int part = 1; part <= layout; part++) {
            saved[part] = counters.count();
            int known = parts.get(part).ownTables.size();
            if (saved[part] > known) {
                throw new UnknownFormatException("a snapshot's set of tables", saved[part], known);
            }
        }
        for (int part = 0; part < saved.length; part++) {
            List<RecordTable> tables = parts.get(part).ownTables;
            tables.subList(0, saved[part]).forEach(table -> table.load(counters));
            if (!ownTables.isEmpty()) {
                // A replay from the start would have salted them with the rest.
                tables.subList(saved[part], tables.size()).forEach(table -> table.saltLike(ownTables.getFirst()));
            }
        }
    }

    /** The first byte of the counters: how many rulebooks' additions they cover. */
    private int layout() {
        return Math.max(
                alwaysSaved.ordinal(), rules == null ? 0 : rules.active().ordinal());
    }

    /** A machine needs rules before it can use what a release after {@link Rulebook#BASE} added. */
    void follow(Rules machinesRules) {
        parts.getFirst().rules = machinesRules;
    }

    private Stream<RecordTable> tables() {
        return tablesOf(parts);
    }

    private static Stream<RecordTable> tablesOf(List<Memory> parts) {
        return parts.stream().flatMap(part -> part.ownTables.stream());
    }

    private <R extends Rows> R keep(R rows) {
        ownArrays.add(rows);
        arrays.add(rows);
        return rows;
    }

    private Rows array(int id) {
        Memory owner = parts.get(Math.clamp(id / IDS_PER_RULEBOOK, 0, LAST_PART));
        if (id < 0 || id - owner.firstId >= owner.ownArrays.size()) {
            throw new MalformedException("the machine has no array " + id);
        }
        return owner.ownArrays.get(id - owner.firstId);
    }

    /** Loads pages on one thread. Other threads may use loaders of their own at the same time. */
    public final class Loader {
        private int lastArray = -1;
        private int lastChunk;
        private long chunkAddress;

        public void loadPage(int array, int page, long[] words, int offset) {
            if (page < 0) {
                throw new MalformedException("the machine has no page " + page + " of array " + array);
            }
            int chunkPages = array(array).chunkPages();
            if (array != lastArray || page / chunkPages != lastChunk) {
                lastArray = array;
                lastChunk = page / chunkPages;
                chunkAddress = array(array).chunkToLoad(lastChunk);
            }
            long start = (long) (page % chunkPages) * LongArray.PAGE_WORDS * Long.BYTES;
            try {
                Chunks.copyIn(words, offset, chunkAddress + start, LongArray.PAGE_WORDS);
            } finally {
                Reference.reachabilityFence(this);
            }
        }
    }
}
