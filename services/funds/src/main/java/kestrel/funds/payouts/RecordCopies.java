package kestrel.funds.payouts;

import java.util.Arrays;
import kestrel.protocol.Bytes;
import kestrel.protocol.Rulebook;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * The latest records that funds has read from the payout log's present place, from which it mends a witness that loses one. The
 * funds log has them too, but it is trimmed, and nothing says where in it a record lies.
 */
final class RecordCopies {
    /** 16 MiB, which hold about 100,000 single withdrawals, or a million rows of files. */
    private static final int RING_WORDS = 1 << 21;

    private static final int MAX_RECORDS = 1 << 17;

    private static final int OLDEST = 0;
    private static final int NEWEST = 1;
    private static final int WORDS_WRITTEN = 2;

    private final LongArray counters;
    /** By record, how many words had been written before it. */
    private final LongArray starts;
    /** Each record's length, and then its bytes. */
    private final LongArray ring;

    RecordCopies(Memory memory) {
        counters = memory.addedIn(Rulebook.V0_8).newArray();
        starts = memory.addedIn(Rulebook.V0_8).newArray();
        ring = memory.addedIn(Rulebook.V0_8).newArray();
    }

    /** For a cursor at this number. There are copies from the result up to the cursor, and so none if it lies beyond that. */
    long oldestUpTo(long number) {
        return number > 0 && counters.get(NEWEST) == number ? counters.get(OLDEST) : number + 1;
    }

    void add(PayoutRecord record) {
        long number = record.number();
        long oldest = record.content() instanceof PayoutRecord.Moved ? number : oldestUpTo(number - 1);
        long at = counters.get(WORDS_WRITTEN);
        int length = record.bytes().length;
        starts.set(slotOf(number), at);
        ring.set(wordOf(at++), length);
        byte[] bytes = Arrays.copyOf(record.bytes(), padded(length));
        for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
            ring.set(wordOf(at++), Bytes.getLong(bytes, offset));
        }
        while (number - oldest >= MAX_RECORDS || at - starts.get(slotOf(oldest)) > RING_WORDS) {
            oldest++;
        }
        counters.set(OLDEST, oldest);
        counters.set(NEWEST, number);
        counters.set(WORDS_WRITTEN, at);
    }

    PayoutRecord get(long number) {
        long at = starts.get(slotOf(number));
        int length = (int) ring.get(wordOf(at++));
        byte[] bytes = new byte[padded(length)];
        for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
            Bytes.putLong(bytes, offset, ring.get(wordOf(at++)));
        }
        return PayoutRecord.read(Arrays.copyOf(bytes, length));
    }

    private static int padded(int length) {
        return Math.ceilDiv(length, Long.BYTES) * Long.BYTES;
    }

    private static int slotOf(long number) {
        return (int) (number % MAX_RECORDS);
    }

    private static int wordOf(long position) {
        return (int) (position % RING_WORDS);
    }
}
