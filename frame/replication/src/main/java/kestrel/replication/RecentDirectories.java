package kestrel.replication;

import java.util.Arrays;
import kestrel.protocol.Decoder;

/**
 * A cache of where each shard's slice lies within the latest committed batches of the funds log. Every shard asks for
 * its slice of every batch, so parsing a batch's directory anew for each would cost a member the square of the number
 * of shards.
 */
final class RecentDirectories {
    private static final int KEPT_BITS = 8;
    private static final long SCRAMBLER = 0x9E3779B97F4A7C15L;

    private final Directory[] directories = new Directory[1 << KEPT_BITS];

    RecentDirectories() {
        Arrays.setAll(directories, _ -> new Directory());
    }

    /** As {@link BatchReader#narrow}. A stamp must always come with the same batch, as those of a committed log do. */
    boolean narrow(long stamp, Decoder payload, int lane) {
        Directory directory = directories[(int) ((stamp * SCRAMBLER) >>> (Long.SIZE - KEPT_BITS))];
        if (directory.stamp != stamp) {
            directory.read(stamp, payload);
        }
        int index = Arrays.binarySearch(directory.lanes, 0, directory.count, lane);
        if (index < 0) {
            return false;
        }
        payload.skip(directory.starts[index]);
        int length = directory.starts[index + 1] - directory.starts[index];
        payload.wrap(payload.array(), payload.skip(length), length);
        return true;
    }

    private static final class Directory {
        long stamp = -1;
        int count;
        int[] lanes = {};
        /** From the start of the payload. One more than the lanes, for the end of the last. */
        int[] starts = {0};

        /** Leaves the payload as it was. */
        void read(long newStamp, Decoder payload) {
            int offset = payload.offset();
            int length = payload.remaining();
            payload.varint();
            payload.varint();
            count = payload.count();
            if (lanes.length < count) {
                lanes = new int[2 * count];
                starts = new int[2 * count + 1];
            }
            starts[0] = 0;
            for (int i = 0; i < count; i++) {
                lanes[i] = payload.count();
                starts[i + 1] = starts[i] + payload.count();
            }
            int headerBytes = payload.offset() - offset;
            for (int i = 0; i <= count; i++) {
                starts[i] += headerBytes;
            }
            payload.wrap(payload.array(), offset, length);
            stamp = newStamp;
        }
    }
}
