package kestrel.funds.retries;

import static kestrel.state.LongArray.field;

import kestrel.protocol.Label;
import kestrel.protocol.Outcome;
import kestrel.protocol.funds.Fate;

/**
 * The words of a {@link Receipt} in the {@link ReceiptRing}. A cancel's, or that of an order which had no fill and no label, takes four.
 *
 * <pre>
 * head         from the high bit: fingerprint (32), the pair's low bits (11), action (3), side (1), state (2), outcome or reason (7),
 *              the label's words (3), and which of the five optional words follow (5)
 * id
 * sender       the origin, and the account's low half
 * optional, each left out if it is zero:
 *              what the account and the pair have beyond those bits
 *              the low halves of the price and the total
 *              their high halves
 *              an order's filled lots, or another request's target
 *              the value of the fills
 * the label
 * </pre>
 */
final class ReceiptRow {
    static final int HEAD = 0;
    static final int MIN_WORDS = 3;

    private static final int ID = 1;
    private static final int SENDER = 2;
    private static final int OPTIONAL_WORDS = 5;

    static final int MAX_WORDS = MIN_WORDS + OPTIONAL_WORDS + Label.MAX_WORDS;

    private static final int LABEL_SHIFT = OPTIONAL_WORDS;
    private static final int ENDING_SHIFT = 8;
    private static final int STATE_SHIFT = 15;
    private static final int SIDE_SHIFT = 17;
    private static final int ACTION_SHIFT = 18;
    private static final int PAIR_SHIFT = 21;
    private static final int PAIR_BITS = 11;
    static final int ENDINGS = 1 << 7;

    private static final long LOW_HALF = 0xFFFF_FFFFL;

    // Two bits hold these states, and the ordinals of the two others that a receipt can have.
    private static final int SUPERSEDED = 0;
    private static final int DONE = 3;
    private static final int PENDING = Fate.State.PENDING.ordinal();

    private ReceiptRow() {}

    /** Returns how many words it has written. The array needs room for one more. */
    static int write(Receipt receipt, long[] words) {
        long account = receipt.account;
        int pair = receipt.pair();
        words[ID] = receipt.clientOrderId;
        words[SENDER] = (long) receipt.origin << Integer.SIZE | (account & LOW_HALF);
        int at = MIN_WORDS;
        int present = 0;
        long beyond = (account ^ (int) account) | pair >>> PAIR_BITS;
        if (beyond != 0) {
            present |= 1;
            words[at++] = beyond;
        }
        // A word that is as often zero as not is written in any case, and the next overwrites it if it is.
        long lows = receipt.price << Integer.SIZE | (receipt.total & LOW_HALF);
        present |= isSet(lows) << 1;
        words[at] = lows;
        at += isSet(lows);
        long highs = (receipt.price & ~LOW_HALF) | receipt.total >>> Integer.SIZE;
        if (highs != 0) {
            present |= 4;
            words[at++] = highs;
        }
        present |= isSet(receipt.detail) << 3;
        words[at] = receipt.detail;
        at += isSet(receipt.detail);
        if (receipt.filledValue != 0) {
            present |= 16;
            words[at++] = receipt.filledValue;
        }
        for (int i = 0; i < receipt.labelWords; i++) {
            words[at++] = receipt.label[i];
        }
        int low = pair << PAIR_SHIFT
                | receipt.action() << ACTION_SHIFT
                | receipt.side() << SIDE_SHIFT
                | Math.min(DONE, receipt.state()) << STATE_SHIFT
                | receipt.ending() << ENDING_SHIFT
                | receipt.labelWords << LABEL_SHIFT
                | present;
        words[HEAD] = (long) receipt.fingerprint << Integer.SIZE | (low & LOW_HALF);
        return at;
    }

    // The readers take a page's handle, and where in the page the row starts.

    /** Sets all that {@link ForgottenIds} needs: the account, the id and the kind. */
    static void readStart(long page, int at, Receipt into) {
        int head = (int) field(page, at);
        long beyond = beyond(page, at);
        int state = head >>> STATE_SHIFT & 3;
        into.account = account(page, at);
        into.clientOrderId = field(page, at + ID);
        into.kind = Receipt.kind(
                head >>> PAIR_SHIFT | (int) beyond << PAIR_BITS,
                head >>> ACTION_SHIFT & 7,
                head >>> SIDE_SHIFT & 1,
                state == DONE ? Fate.State.DONE.ordinal() : state,
                head >>> ENDING_SHIFT & (ENDINGS - 1));
    }

    static void read(long page, int at, Receipt into) {
        readStart(page, at, into);
        long head = field(page, at);
        into.fingerprint = (int) (head >> Integer.SIZE);
        into.origin = (int) (field(page, at + SENDER) >> Integer.SIZE);
        int next = at + MIN_WORDS + ((int) head & 1);
        long lows = (head & 2) == 0 ? 0 : field(page, next++);
        long highs = (head & 4) == 0 ? 0 : field(page, next++);
        into.price = (highs & ~LOW_HALF) | lows >>> Integer.SIZE;
        into.total = highs << Integer.SIZE | (lows & LOW_HALF);
        into.detail = (head & 8) == 0 ? 0 : field(page, next++);
        into.filledValue = (head & 16) == 0 ? 0 : field(page, next++);
        into.labelWords = (int) head >>> LABEL_SHIFT & 7;
        for (int i = 0; i < into.labelWords; i++) {
            into.label[i] = field(page, next + i);
        }
    }

    static boolean isOf(long page, int at, long account, long id) {
        return field(page, at + ID) == id && account(page, at) == account && !isSuperseded(field(page, at));
    }

    static int words(long head) {
        return MIN_WORDS
                + Integer.bitCount((int) head & ((1 << OPTIONAL_WORDS) - 1))
                + ((int) head >>> LABEL_SHIFT & 7);
    }

    static boolean isPending(long head) {
        return (head >>> STATE_SHIFT & 3) == PENDING;
    }

    /** Whether a later row has taken its place. */
    static boolean isSuperseded(long head) {
        return (head >>> STATE_SHIFT & 3) == SUPERSEDED;
    }

    // These two take a pending receipt's head. It is never an order's, and so stays above zero.

    static long finished(long head, Outcome outcome) {
        return head | DONE << STATE_SHIFT | outcome.ordinal() << ENDING_SHIFT;
    }

    static long superseded(long head) {
        return head & ~(3L << STATE_SHIFT);
    }

    private static long account(long page, int at) {
        return (int) field(page, at + SENDER) ^ (beyond(page, at) & ~LOW_HALF);
    }

    private static long beyond(long page, int at) {
        return (field(page, at) & 1) == 0 ? 0 : field(page, at + MIN_WORDS);
    }

    private static int isSet(long word) {
        return (int) ((word | -word) >>> (Long.SIZE - 1));
    }
}
