package kestrel.funds.retries;

import static kestrel.funds.retries.RingIndex.NOWHERE;
import static kestrel.state.LongArray.field;

import java.util.Arrays;
import java.util.function.LongPredicate;
import kestrel.protocol.Outcome;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Receipts in the order in which they were written, as {@link ReceiptRow}s in pages, which leave oldest first. A <em>place</em> counts
 * words from the first page ever. See journal/flat-receipts.md.
 *
 * <ul>
 *   <li>A page is dated after its last write, and nothing in it finishes later. So no receipt leaves before its window has passed.
 *   <li>A pending receipt whose page has been dated is written again when it finishes, and also when that page leaves.
 *   <li>An account and an id have at most one row that has not been superseded.
 * </ul>
 */
final class ReceiptRing {
    private static final int PAGE_SHIFT = 7;
    private static final int PAGE_WORDS = 1 << PAGE_SHIFT;
    private static final int LINE_WORDS = 8;
    private static final int MAX_PAGES = 1 << 22;
    private static final long[] EMPTY_PAGE = new long[PAGE_WORDS];
    private static final int INDEXED_TOGETHER = 8 * PAGE_WORDS;
    private static final int MARK_GROUPS = 1 << 10;
    /** Several times what a burst leaves waiting for the shards. */
    private static final int PENDING_SLOTS = 1 << 13;

    private static final long ODD_A = 0x9E37_79B9_7F4A_7C15L;
    private static final long ODD_B = 0xD6E8_FEB8_6659_FD93L;

    // The rows of {@link #counters}.
    private static final int FIRST_PAGE = 0;
    private static final int FIRST_UNDATED_PAGE = 1;
    private static final int END_PAGE = 2;
    private static final int LAST_DATE = 3;
    private static final int FRAMES = 4;

    /** A free frame's first word names the next. Frames count from 1. */
    private static final int FREE_FRAME = 5;

    // These two leave out the open page, so that a receipt changes no counter.
    private static final int RECEIPTS = 6;
    private static final int WORDS = 7;

    /** The memory of the pages, which is reused. Zeros follow a page's last row. */
    private final LongArray frames;

    /** A ring, with each page's date (high half) and frame (low half). */
    private final LongArray pages;

    private final LongArray counters;
    private final RingIndex index;

    /**
     * For groups of negated accounts, one more than the latest place that has one. Each order looks for such a mark, and few accounts have
     * any, so this spares it a second cache miss.
     */
    private final LongArray lastMarks;

    /**
     * By hash, the last pending receipt, as an entry of the index has it. Its shard answers within milliseconds, and this then spares a search.
     */
    private final long[] latestPending = new long[PENDING_SLOTS];

    /** The hashes of pending receipts, and then their words in {@link #frames}. */
    private final long[] expectedPending = new long[Lookahead.GROUP];

    private int expectedPendingCount;

    private final Receipt found = new Receipt();
    private final long[] row = new long[ReceiptRow.MAX_WORDS + 1];
    private final LongPredicate isWanted = this::isWanted;
    private long wantedAccount;
    private long wantedId;
    private long saltA = ODD_A;
    private long saltB = ODD_B;

    // Worked out from the counters and the open page, which is the last if that is undated.
    private long startPlace;
    private long undatedPlace;
    private long endPlace;
    private int openFrame;
    private int openWords;
    private int openReceipts;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    ReceiptRing(Memory memory) {
        frames = memory.newArray(PAGE_WORDS);
        pages = memory.newArray();
        counters = memory.newArray();
        index = new RingIndex(memory);
        lastMarks = memory.newDerivedArray(1);
        memory.afterUndo(() -> {
            Arrays.fill(latestPending, 0);
            readCounters();
            index.goBackTo(startPlace, endPlace);
        });
    }

    /** Call it once, before all else or after a load. The salt is a secret, so that clients cannot pick ids that collide. */
    void buildIndex(long salt) {
        Arrays.fill(latestPending, 0);
        saltA = ODD_A ^ salt;
        saltB = ODD_B ^ fold(salt, ODD_B);
        readCounters();
        followPages();
        for (long first = startPlace; first < endPlace; first += INDEXED_TOGETHER) {
            long end = Math.min(endPlace, first + INDEXED_TOGETHER);
            indexPages(first, end, true);
            index.fetch();
            indexPages(first, end, false);
        }
    }

    long bytes() {
        return (counters.get(WORDS) + openWords) * Long.BYTES
                + (counters.get(RECEIPTS) + openReceipts) * RingIndex.BYTES_PER_ENTRY;
    }

    long lastDate() {
        return counters.get(LAST_DATE);
    }

    boolean hasUndated() {
        return undatedPlace < endPlace;
    }

    boolean startsBefore(long date) {
        return startPlace < undatedPlace && firstDate() < date;
    }

    long firstDate() {
        return pages.get(ringRow(startPlace)) >>> Integer.SIZE;
    }

    void expect(long account, long id) {
        if (mayHold(account)) {
            index.expect(hash(account, id));
        }
    }

    void expectPending(long account, long id) {
        if (expectedPendingCount < expectedPending.length) {
            expectedPending[expectedPendingCount++] = hash(account, id);
        }
    }

    void fetch() {
        fetchPending();
        index.fetch();
    }

    /** Each step has a loop of its own, so that its cache misses overlap. */
    private void fetchPending() {
        long loaded = 0;
        for (int i = 0; i < expectedPendingCount; i++) {
            loaded += latestPending[slotOf((int) expectedPending[i])];
        }
        int count = 0;
        for (int i = 0; i < expectedPendingCount; i++) {
            int hash = (int) expectedPending[i];
            long place = likelyPending(hash);
            if (place == NOWHERE) {
                index.expect(hash);
            } else {
                expectedPending[count++] = (long) frameOf(place) * PAGE_WORDS + within(place);
            }
        }
        touched += loaded + frames.fetchRuns(expectedPending, count, ReceiptRow.MIN_WORDS);
        expectedPendingCount = 0;
    }

    private long likelyPending(int hash) {
        return index.placeIn(latestPending[slotOf(hash)], hash);
    }

    /** Returns the place of the receipt, or {@link RingIndex#NOWHERE}. */
    long find(long account, long id) {
        if (!mayHold(account)) {
            return NOWHERE;
        }
        int hash = hash(account, id);
        if (!index.mayHold(hash)) {
            return NOWHERE;
        }
        wantedAccount = account;
        wantedId = id;
        return index.find(hash, isWanted);
    }

    /** As {@link #find}, for a receipt that is likely to be pending, and to have been added lately. */
    long findPending(long account, long id) {
        long place = likelyPending(hash(account, id));
        wantedAccount = account;
        wantedId = id;
        return place != NOWHERE && isWanted(place) ? place : find(account, id);
    }

    /** The result is valid until the next call. */
    @Nullable
    Receipt lookUp(long account, long id) {
        long place = find(account, id);
        return place == NOWHERE ? null : read(place);
    }

    /** A short name for a place, which holds until the next receipt is added. */
    long distanceOf(long place) {
        return endPlace - place;
    }

    void add(Receipt receipt) {
        int words = ReceiptRow.write(receipt, row);
        if (openFrame == 0 || openWords + words > PAGE_WORDS) {
            openPage();
        }
        frames.set(openFrame, openWords, row, words);
        enter(receipt, endPlace - PAGE_WORDS + openWords);
        openWords += words;
        openReceipts++;
    }

    void finish(long distance, Outcome outcome) {
        long place = endPlace - distance;
        Invariant.check(place >= startPlace && place < endPlace, "a receipt that finishes is in the ring");
        int frame = frameOf(place);
        long head = frames.get(frame, within(place));
        Invariant.check(ReceiptRow.isPending(head), "a request finishes once");
        if (place >= undatedPlace) {
            frames.set(frame, within(place), ReceiptRow.finished(head, outcome));
        } else {
            Receipt receipt = read(place);
            receipt.kind = Receipt.finished(receipt.kind, outcome);
            frames.set(frame, within(place), ReceiptRow.superseded(head));
            add(receipt);
        }
    }

    /** Gives every page that has no date this one. */
    void date(long seconds) {
        closePage();
        for (long place = undatedPlace; place < endPlace; place += PAGE_WORDS) {
            pages.set(ringRow(place), seconds << Integer.SIZE | frameOf(place));
        }
        counters.set(FIRST_UNDATED_PAGE, endPlace >>> PAGE_SHIFT);
        counters.set(LAST_DATE, seconds);
        undatedPlace = endPlace;
    }

    /**
     * Returns how many rows it had.
     *
     * @param isOwn whether a shard's answer for this account will ever come here
     */
    int dropOldestPage(ForgottenIds forgotten, LongPredicate isOwn) {
        Invariant.check(startPlace < undatedPlace, "only a page that has a date is dropped");
        int frame = frameOf(startPlace);
        int count = 0;
        int at = 0;
        for (long head; (head = headAt(frame, at)) != 0; at += ReceiptRow.words(head), count++) {
            ReceiptRow.readStart(frames.read(frame), at, found);
            if (ReceiptRow.isPending(head) && isOwn.test(Math.abs(found.account))) {
                add(read(startPlace + at));
            } else if (!ReceiptRow.isSuperseded(head)) {
                forgotten.accept(found);
            }
        }
        frames.set(frame, 0, EMPTY_PAGE, at);
        frames.set(frame, 0, counters.get(FREE_FRAME));
        counters.set(FREE_FRAME, frame);
        counters.add(WORDS, -at);
        counters.add(RECEIPTS, -count);
        pages.set(ringRow(startPlace), 0);
        startPlace = counters.add(FIRST_PAGE, 1) << PAGE_SHIFT;
        followPages();
        return count;
    }

    private Receipt read(long place) {
        ReceiptRow.read(frames.read(frameOf(place)), within(place), found);
        return found;
    }

    private void openPage() {
        closePage();
        Invariant.check(endPlace - startPlace < (long) MAX_PAGES * PAGE_WORDS, "the receipts fit their ring of pages");
        openFrame = (int) counters.get(FREE_FRAME);
        if (openFrame == 0) {
            openFrame = (int) counters.add(FRAMES, 1);
        } else {
            counters.set(FREE_FRAME, frames.get(openFrame, 0));
        }
        // Each receipt would otherwise wait for memory, since the undo log reads what it replaces.
        long page = frames.read(openFrame);
        for (int word = 0; word < PAGE_WORDS; word += LINE_WORDS) {
            touched += field(page, word);
        }
        pages.set(ringRow(endPlace), openFrame);
        endPlace = counters.add(END_PAGE, 1) << PAGE_SHIFT;
        followPages();
    }

    private void closePage() {
        counters.add(WORDS, openWords);
        counters.add(RECEIPTS, openReceipts);
        openFrame = 0;
        openWords = 0;
        openReceipts = 0;
    }

    private void followPages() {
        index.follow(startPlace, endPlace, counters.get(RECEIPTS) + PAGE_WORDS / ReceiptRow.MIN_WORDS);
    }

    private void readCounters() {
        startPlace = counters.get(FIRST_PAGE) << PAGE_SHIFT;
        undatedPlace = counters.get(FIRST_UNDATED_PAGE) << PAGE_SHIFT;
        endPlace = counters.get(END_PAGE) << PAGE_SHIFT;
        openFrame = hasUndated() ? frameOf(endPlace - 1) : 0;
        openWords = 0;
        openReceipts = 0;
        for (long head; (head = headAt(openFrame, openWords)) != 0; openReceipts++) {
            openWords += ReceiptRow.words(head);
        }
    }

    private void indexPages(long first, long end, boolean onlyExpects) {
        for (long page = first; page < end; page += PAGE_WORDS) {
            int frame = frameOf(page);
            int at = 0;
            for (long head; (head = headAt(frame, at)) != 0; at += ReceiptRow.words(head)) {
                ReceiptRow.readStart(frames.read(frame), at, found);
                if (onlyExpects) {
                    index.expect(hash(found.account, found.clientOrderId));
                } else {
                    enter(found, page + at);
                }
            }
        }
    }

    private void enter(Receipt receipt, long place) {
        int hash = hash(receipt.account, receipt.clientOrderId);
        index.add(hash, place);
        if (Receipt.isPending(receipt.kind)) {
            latestPending[slotOf(hash)] = RingIndex.entry(hash, place);
        }
        if (receipt.account < 0) {
            lastMarks.set(groupOf(receipt.account), place + 1);
        }
    }

    private boolean mayHold(long account) {
        return account >= 0 || lastMarks.get(groupOf(account)) > startPlace;
    }

    /** An entry that lapsed 2^32 words ago looks live again, and may name any word. */
    private boolean isWanted(long place) {
        return within(place) <= PAGE_WORDS - ReceiptRow.MIN_WORDS
                && ReceiptRow.isOf(frames.read(frameOf(place)), within(place), wantedAccount, wantedId);
    }

    /** Zero after a page's last row. */
    private long headAt(int frame, int at) {
        return at == PAGE_WORDS ? 0 : frames.get(frame, at + ReceiptRow.HEAD);
    }

    private int frameOf(long place) {
        return (int) pages.get(ringRow(place));
    }

    /** Never zero. */
    private int hash(long account, long id) {
        return (int) fold(fold(account ^ saltA, id ^ saltB), ODD_A) | Integer.MIN_VALUE;
    }

    private static long fold(long a, long b) {
        return (a * b) ^ Math.multiplyHigh(a, b);
    }

    private static int slotOf(int hash) {
        return hash & (PENDING_SLOTS - 1);
    }

    private static int groupOf(long account) {
        return (int) account & (MARK_GROUPS - 1);
    }

    private static int within(long place) {
        return (int) place & (PAGE_WORDS - 1);
    }

    private static int ringRow(long place) {
        return (int) (place >>> PAGE_SHIFT) & (MAX_PAGES - 1);
    }
}
