package kestrel.funds.legacy;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import kestrel.funds.retries.Receipt;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Lookahead;
import kestrel.state.Memory;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * The finished receipts of the {@link ReceiptTable}, packed in the order in which they finished. They never change and leave oldest first, so they are
 * written in sequence and dropped by the page. A page has one date. A <em>place</em> counts words from the first page ever.
 *
 * <p>A row is its length in words, in one byte, then the {@link Receipt}, then zeros to the end of a word.
 */
final class ReceiptFile {
    private static final int PAGE_WORDS = 256;
    private static final int MAX_PAGES = 1 << 21;
    private static final int MAX_ROW_BYTES = 96;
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
    private final Memory memory;
    private final UndoLog.Action unindex = (hash, place) -> index.remove(hash, place);
    private long salt;
    private int unindexed;
    private long wantedAccount;
    private long wantedId;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    ReceiptFile(Memory memory) {
        this.memory = memory;
        frames = memory.newArray(PAGE_WORDS);
        pages = memory.newArray();
        counters = memory.newArray();
    }

    /** Call it before all else, and after a load. The salt is a secret, so that clients cannot pick ids that collide. */
    void buildIndex(long newSalt) {
        salt = newSalt;
        index = new ReceiptIndex(counters.get(RECEIPTS));
        index.startAt(counters.get(FIRST_PAGE) * PAGE_WORDS);
        for (long page = counters.get(FIRST_PAGE); page < counters.get(END_PAGE); page++) {
            for (long place = page * PAGE_WORDS, words; (words = readStart(page, place)) > 0; place += words) {
                enter(found, place);
            }
        }
        finishAdding();
    }

    long bytes() {
        return counters.get(WORDS) * Long.BYTES + counters.get(RECEIPTS) * ReceiptIndex.BYTES_PER_ENTRY;
    }

    long lastDate() {
        return counters.get(LAST_DATE);
    }

    /** The result is valid until the next call. */
    @Nullable
    Receipt find(long account, long clientOrderId) {
        wantedAccount = account;
        wantedId = clientOrderId;
        if (!index.anyMatch(hash(account, clientOrderId), isWanted)) {
            return null;
        }
        readRest();
        return found;
    }

    /** Pulls what finding these keys will read into the processor's cache, so that the misses overlap. */
    void prefetch(long[] accounts, long[] ids, int count) {
        long loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += index.touch(hash(accounts[i], ids[i]));
        }
        touched += loaded;
    }

    /** It can be found after {@link #finishAdding}. */
    void add(Receipt receipt, long date) {
        write(receipt, out.clear().u8(0));
        int words = Math.ceilDiv(out.size(), Long.BYTES);
        out.i64(0).array()[0] = (byte) words;
        long place = counters.get(END_PLACE);
        if (place + words > counters.get(END_PAGE) * PAGE_WORDS || date != lastDate()) {
            place = startPage(date);
        }
        int frame = frameOf(place / PAGE_WORDS);
        int at = (int) (place % PAGE_WORDS);
        for (int i = 0; i < words; i++) {
            frames.set(frame, at + i, Bytes.getLong(out.array(), i * Long.BYTES));
        }
        counters.set(END_PLACE, place + words);
        counters.add(WORDS, words);
        counters.add(RECEIPTS, 1);
        enter(receipt, place);
    }

    void finishAdding() {
        long loaded = 0;
        for (int i = 0; i < unindexed; i++) {
            loaded += index.touch(hashes[i]);
        }
        touched += loaded;
        for (int i = 0; i < unindexed; i++) {
            memory.onUndo(unindex, hashes[i], places[i]);
            index.add(hashes[i], places[i]);
        }
        unindexed = 0;
    }

    boolean startsBefore(long date) {
        return counters.get(FIRST_PAGE) < counters.get(END_PAGE) && firstDate() < date;
    }

    long firstDate() {
        return pages.get(ringRow(counters.get(FIRST_PAGE))) >>> Integer.SIZE;
    }

    /** Shows each of its receipts, with only the account, the id, the action, the side and the state. */
    void dropOldestPage(Consumer<Receipt> dropped) {
        long page = counters.get(FIRST_PAGE);
        Invariant.check(page < counters.get(END_PAGE), "a page of receipts is dropped once");
        memory.onUndo(() -> indexAgain(page));
        long place = page * PAGE_WORDS;
        int count = 0;
        for (int words; (words = readStart(page, place)) > 0; place += words, count++) {
            dropped.accept(found);
        }
        counters.add(WORDS, page * PAGE_WORDS - place);
        counters.add(RECEIPTS, -count);
        int frame = frameOf(page);
        for (int word = 0; word < PAGE_WORDS; word++) {
            frames.set(frame, word, 0);
        }
        frames.set(frame, 0, counters.get(FREE_FRAME));
        counters.set(FREE_FRAME, frame);
        pages.set(ringRow(page), 0);
        counters.set(FIRST_PAGE, page + 1);
        counters.set(END_PLACE, Math.max(counters.get(END_PLACE), (page + 1) * PAGE_WORDS));
        index.startAt((page + 1) * PAGE_WORDS);
    }

    /** For the oldest page, once its dropping has been undone. Some of its entries may still be in the index. */
    private void indexAgain(long page) {
        index.startAt(page * PAGE_WORDS);
        for (long place = page * PAGE_WORDS, words; (words = readStart(page, place)) > 0; place += words) {
            long hash = hash(found.account, found.clientOrderId);
            index.remove(hash, place);
            index.add(hash, place);
        }
    }

    private long startPage(long date) {
        long page = counters.add(END_PAGE, 1) - 1;
        Invariant.check(page - counters.get(FIRST_PAGE) < MAX_PAGES, "the receipts fit their ring of pages");
        int frame = (int) counters.get(FREE_FRAME);
        if (frame == 0) {
            frame = (int) counters.add(FRAMES, 1);
        } else {
            counters.set(FREE_FRAME, frames.get(frame, 0));
        }
        pages.set(ringRow(page), date << Integer.SIZE | frame);
        counters.set(LAST_DATE, date);
        return page * PAGE_WORDS;
    }

    private void enter(Receipt receipt, long place) {
        hashes[unindexed] = hash(receipt.account, receipt.clientOrderId);
        places[unindexed++] = place;
        if (unindexed == hashes.length) {
            finishAdding();
        }
    }

    private boolean isWanted(long place) {
        return readStart(place / PAGE_WORDS, place) > 0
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
            in.wrap(row, 1, words * Long.BYTES - 1);
            found.account = in.signed();
            found.clientOrderId = in.varint();
            int packed = in.u8();
            found.kind = Receipt.kind(0, packed >> 4 & 7, packed >> 3 & 1, packed & 7, 0);
        }
        return words;
    }

    private void readRest() {
        found.kind |= in.u8() | in.signed() << Integer.SIZE;
        found.fingerprint = in.i32();
        found.price = in.varint();
        found.total = in.varint();
        found.detail = in.varint();
        found.filledValue = in.varint();
        // A row is padded with zeros.
        found.origin = in.remaining() < Integer.BYTES ? 0 : in.i32();
    }

    private static void write(Receipt receipt, Encoder out) {
        out.signed(receipt.account).varint(receipt.clientOrderId);
        out.u8(receipt.action() << 4 | receipt.side() << 3 | receipt.state());
        out.u8(receipt.ending()).signed(receipt.pair()).i32(receipt.fingerprint);
        out.varint(receipt.price).varint(receipt.total).varint(receipt.detail).varint(receipt.filledValue);
        if (receipt.origin != 0) {
            out.i32(receipt.origin);
        }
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
