package kestrel.funds.tables;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.funds.Fate;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Receipts, packed in the order in which they were written. They leave oldest first, by the page, and a page has one date. A pending
 * one is finished where it is, or is moved to the end if it has outlasted its date. A <em>place</em> counts words from the first page ever.
 *
 * <p>A row is its length in words, in one byte, then the {@link Receipt}, then zeros to the end of a word.
 */
public final class ReceiptFile {
    /** A row of four words, and its share of the index. */
    public static final int USUAL_BYTES = 4 * Long.BYTES + ReceiptIndex.BYTES_PER_ENTRY;

    private static final int PAGE_WORDS = 256;
    private static final int MAX_PAGES = 1 << 21;
    static final int MAX_ROW_BYTES = 96;
    private static final long ODD_A = 0x9E37_79B9_7F4A_7C15L;
    private static final long ODD_B = 0xD6E8_FEB8_6659_FD93L;

    // The rows of {@link #counters}.
    private static final int FIRST_PAGE = 0;
    private static final int END_PAGE = 1;
    private static final int END_PLACE = 2;
    private static final int RECEIPTS = 3;
    private static final int WORDS = 4;
    private static final int LAST_DATE = 5;
    private static final int FRAMES = 6;

    /** A free frame's first word names the next. Frames count from 1. */
    private static final int FREE_FRAME = 7;

    private final LongArray frames;

    /** A ring, with each page's date (high half) and frame (low half). */
    private final LongArray pages;

    private final LongArray counters;
    private final Receipt found = new Receipt();
    private final LongPredicate isWanted = this::isWanted;
    private final Encoder out = new Encoder(MAX_ROW_BYTES);
    private final byte[] row = new byte[MAX_ROW_BYTES];
    private final Decoder in = new Decoder();
    private final long[] hashes = new long[2 * Lookahead.GROUP];
    private final long[] places = new long[hashes.length];
    private ReceiptIndex index = new ReceiptIndex(0);

    /** Of the rows under negated accounts. Every order looks there, and they are few, so it stays in the processor's cache. */
    private ReceiptIndex marks = new ReceiptIndex(0);

    private final long[] expected = new long[2 * Lookahead.GROUP];
    private int expectedCount;
    private long foundPlace;

    /** Since {@link #takeWrittenPages}. It is no part of the replicated state. */
    private long firstWrittenPage = Long.MAX_VALUE;

    private long salt;
    private int unindexed;
    private long wantedAccount;
    private long wantedId;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    ReceiptFile(Memory memory) {
        frames = memory.newArray(PAGE_WORDS);
        pages = memory.newArray();
        counters = memory.newArray();
    }

    /** Call it before all else, and after a load. The salt is a secret, so that clients cannot pick ids that collide. */
    public void buildIndex(long newSalt) {
        salt = newSalt;
        index = new ReceiptIndex(counters.get(RECEIPTS));
        marks = new ReceiptIndex(0);
        unindexed = 0;
        startIndexAt(counters.get(FIRST_PAGE));
        for (long page = counters.get(FIRST_PAGE); page < counters.get(END_PAGE); page++) {
            for (long place = page * PAGE_WORDS, words; (words = readStart(page, place)) > 0; place += words) {
                enter(found, place);
            }
        }
        finishAdding();
    }

    public long bytes() {
        return counters.get(WORDS) * Long.BYTES + counters.get(RECEIPTS) * ReceiptIndex.BYTES_PER_ENTRY;
    }

    public long lastDate() {
        return counters.get(LAST_DATE);
    }

    /** The result is valid until the next call. */
    @Nullable
    Receipt find(long account, long clientOrderId) {
        finishAdding();
        if (!search(account, clientOrderId)) {
            return null;
        }
        found.readRest(in);
        return found;
    }

    /** How many words before the end the receipt is, or zero if there is none. */
    long placeOf(long account, long clientOrderId) {
        // The rows that wait for the index are left to gather, if they can be.
        boolean exists = search(account, clientOrderId) || find(account, clientOrderId) != null;
        return exists ? counters.get(END_PLACE) - foundPlace : 0;
    }

    /** Takes what {@link #placeOf} gave. */
    public void finish(long wordsBeforeEnd, Outcome outcome) {
        long place = counters.get(END_PLACE) - wordsBeforeEnd;
        Invariant.check(
                wordsBeforeEnd > 0 && readStart(place / PAGE_WORDS, place) > 0 && found.isPending(),
                "a request finishes once");
        if (dateOf(place / PAGE_WORDS) == lastDate()) {
            setEnding(place, Fate.State.DONE.ordinal(), outcome.ordinal());
            firstWrittenPage = Math.min(firstWrittenPage, place / PAGE_WORDS);
        } else {
            takeFound(place);
            found.kind = Receipt.finished(found.kind, outcome);
            add(found);
        }
    }

    /** Names a key for the next {@link #prefetch}. */
    public void expect(long account, long clientOrderId) {
        if (expectedCount < expected.length) {
            expected[expectedCount++] = hash(account, clientOrderId);
        }
    }

    /** Pulls what finding those keys will read into the processor's cache, so that the misses overlap. */
    public void prefetch() {
        touched += index.touch(expected, expectedCount);
        expectedCount = 0;
    }

    /** What follows has this date. */
    void turnTo(long date) {
        if (date != lastDate()) {
            counters.set(LAST_DATE, date);
            counters.set(END_PLACE, counters.get(END_PAGE) * PAGE_WORDS);
        }
    }

    /** As {@link #turnTo}, and so have the last so many pages. */
    void redate(long date, int count) {
        turnTo(date);
        for (long page = counters.get(END_PAGE) - count; page < counters.get(END_PAGE); page++) {
            pages.set(ringRow(page), date << Integer.SIZE | frameOf(page));
        }
        firstWrittenPage = Long.MAX_VALUE;
    }

    /** How many of the last pages hold all that has been written since the last call. */
    public int takeWrittenPages() {
        long count = Math.max(0, counters.get(END_PAGE) - firstWrittenPage);
        firstWrittenPage = Long.MAX_VALUE;
        return (int) count;
    }

    void add(Receipt receipt) {
        receipt.write(out.clear().u8(0));
        int words = Math.ceilDiv(out.size(), Long.BYTES);
        out.i64(0).array()[0] = (byte) words;
        long place = counters.get(END_PLACE);
        if (place + words > counters.get(END_PAGE) * PAGE_WORDS) {
            place = startPage();
        }
        store(place, out.array());
        firstWrittenPage = Math.min(firstWrittenPage, place / PAGE_WORDS);
        counters.set(END_PLACE, place + words);
        counters.add(WORDS, words);
        counters.add(RECEIPTS, 1);
        enter(receipt, place);
    }

    private void store(long place, byte[] bytes) {
        int frame = frameOf(place / PAGE_WORDS);
        int at = (int) (place % PAGE_WORDS);
        for (int i = 0; i < bytes[0]; i++) {
            frames.set(frame, at + i, Bytes.getLong(bytes, i * Long.BYTES));
        }
    }

    /** For the row that has just been started on. */
    private void setEnding(long place, int state, int ending) {
        Receipt.setEnding(row, in.offset(), state, ending);
        store(place, row);
    }

    /** Reads the rest of a pending row, which is to be written again. */
    private void takeFound(long place) {
        setEnding(place, Receipt.MOVED, 0);
        found.readRest(in);
    }

    private boolean search(long account, long clientOrderId) {
        wantedAccount = account;
        wantedId = clientOrderId;
        return (account < 0 ? marks : index).anyMatch(hash(account, clientOrderId), isWanted);
    }

    private void finishAdding() {
        if (unindexed > 1) {
            touched += index.touch(hashes, unindexed);
        }
        for (int i = 0; i < unindexed; i++) {
            index.add(hashes[i], places[i]);
        }
        unindexed = 0;
    }

    public boolean startsBefore(long date) {
        return counters.get(FIRST_PAGE) < counters.get(END_PAGE) && firstDate() < date;
    }

    long firstDate() {
        return dateOf(counters.get(FIRST_PAGE));
    }

    private long dateOf(long page) {
        return pages.get(ringRow(page)) >>> Integer.SIZE;
    }

    /** Shows each of its finished receipts, with only what {@link Receipt#readStart} sets. */
    void dropOldestPage(Consumer<Receipt> dropped) {
        long page = counters.get(FIRST_PAGE);
        Invariant.check(page < counters.get(END_PAGE), "a page of receipts is dropped once");
        finishAdding();
        long place = page * PAGE_WORDS;
        int count = 0;
        for (int words; (words = readStart(page, place)) > 0; place += words, count++) {
            if (found.isPending()) {
                takeFound(place);
                add(found);
            } else if (!found.hasMoved()) {
                dropped.accept(found);
            }
        }
        counters.add(WORDS, page * PAGE_WORDS - place);
        counters.add(RECEIPTS, -count);
        int frame = frameOf(page);
        for (int at = 0; at < PAGE_WORDS; at++) {
            frames.set(frame, at, 0);
        }
        frames.set(frame, 0, counters.get(FREE_FRAME));
        counters.set(FREE_FRAME, frame);
        pages.set(ringRow(page), 0);
        counters.set(FIRST_PAGE, page + 1);
        counters.set(END_PLACE, Math.max(counters.get(END_PLACE), (page + 1) * PAGE_WORDS));
        startIndexAt(page + 1);
    }

    private void startIndexAt(long page) {
        index.startAt(page * PAGE_WORDS);
        marks.startAt(page * PAGE_WORDS);
    }

    private long startPage() {
        long page = counters.add(END_PAGE, 1) - 1;
        Invariant.check(page - counters.get(FIRST_PAGE) < MAX_PAGES, "the receipts fit their ring of pages");
        int frame = (int) counters.get(FREE_FRAME);
        if (frame == 0) {
            frame = (int) counters.add(FRAMES, 1);
        } else {
            counters.set(FREE_FRAME, frames.get(frame, 0));
        }
        pages.set(ringRow(page), lastDate() << Integer.SIZE | frame);
        return page * PAGE_WORDS;
    }

    private void enter(Receipt receipt, long place) {
        long hash = hash(receipt.account, receipt.clientOrderId);
        if (receipt.account < 0) {
            marks.add(hash, place);
            return;
        }
        hashes[unindexed] = hash;
        places[unindexed++] = place;
        if (unindexed == hashes.length) {
            finishAdding();
        }
    }

    private boolean isWanted(long place) {
        foundPlace = place;
        return readStart(place / PAGE_WORDS, place) > 0
                && !found.hasMoved()
                && found.account == wantedAccount
                && found.clientOrderId == wantedId;
    }

    /** Starts on the row, and returns its length in words, or zero at the end of the page's rows. */
    private int readStart(long page, long place) {
        if (place == (page + 1) * PAGE_WORDS) {
            return 0;
        }
        int frame = frameOf(page);
        int at = (int) (place % PAGE_WORDS);
        Bytes.putLong(row, 0, frames.get(frame, at));
        int words = row[0];
        for (int i = 1; i < words; i++) {
            Bytes.putLong(row, i * Long.BYTES, frames.get(frame, at + i));
        }
        if (words > 0) {
            found.readStart(in.wrap(row, 1, words * Long.BYTES - 1));
        }
        return words;
    }

    private int frameOf(long page) {
        return (int) pages.get(ringRow(page));
    }

    private long hash(long account, long clientOrderId) {
        return fold(fold(account ^ salt ^ ODD_A, clientOrderId ^ fold(salt, ODD_B) ^ ODD_B), ODD_A);
    }

    private static long fold(long a, long b) {
        return (a * b) ^ Math.multiplyHigh(a, b);
    }

    private static int ringRow(long page) {
        return (int) page & (MAX_PAGES - 1);
    }
}
