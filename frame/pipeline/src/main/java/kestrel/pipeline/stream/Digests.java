package kestrel.pipeline.stream;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.ResultReader;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an entry of a shard's log down to what concerns other funds partitions than the one whose batch caused it: the
 * requests that traded, or touched another account, and all that no request caused. That is a few in a hundred, and the same for every consumer.
 */
public final class Digests {
    /** Consumers that fall behind must still share the work, or they would slow the shard and fall further. */
    private static final int CACHED = 4096;

    private final ResultReader results = new ResultReader();
    private final ResultWriter writer = new ResultWriter();
    private int partitions;
    private long[] stamps = {};
    private @Nullable Encoder[] digests = {};

    /** Points {@code entry} at its digest, which is a well-formed entry, often empty, and valid until the next call. */
    public void narrow(Listing listing, long stamp, Decoder entry) {
        // Accounts that have moved concern other partitions than they did.
        if (listing.partitions() != partitions) {
            partitions = listing.partitions();
            stamps = new long[CACHED];
            digests = new Encoder[CACHED];
        }
        int slot = (int) ((Stamp.micros(stamp) * 31 + Stamp.partition(stamp)) % CACHED);
        Encoder digest = digests[slot];
        if (digest == null) {
            digest = new Encoder(0);
            digests[slot] = digest;
        }
        if (stamps[slot] != stamp) {
            stamps[slot] = stamp;
            int offset = entry.offset();
            int length = entry.remaining();
            if (!write(listing, Stamp.partition(stamp), entry, digest.clear(), true)) {
                entry.wrap(entry.array(), offset, length);
                write(listing, Stamp.partition(stamp), entry, digest.clear(), false);
            }
        }
        entry.wrap(digest);
    }

    /** Returns false if it skimmed past a request that it should have kept, which is rare: that of another partition. */
    private boolean write(Listing listing, int origin, Decoder entry, Encoder out, boolean skims) {
        results.wrap(entry);
        writer.wrap(out);
        boolean kept = !results.isContinued() || listing.partitionOf(results.request.account) != origin;
        if (kept && results.isContinued()) {
            writeRequest();
        }
        int eventsAt = entry.offset();
        while (results.hasNext()) {
            if (skims && results.nextPlain()) {
                if (listing.partitionOf(results.plain.account) != origin) {
                    return false;
                }
                kept = false;
                continue;
            }
            int recordAt = entry.offset();
            LaneRecord kind = results.next();
            if (results.isUnrequested()) {
                out.raw(entry.array(), recordAt, entry.offset() - recordAt);
            } else if (kind == LaneRecord.REQUEST) {
                eventsAt = entry.offset();
                kept = listing.partitionOf(results.request.account) != origin;
                if (kept) {
                    writeRequest();
                }
            } else if (kept) {
                out.raw(entry.array(), recordAt, entry.offset() - recordAt);
            } else if (!concernsOnlyRequester(kind)) {
                kept = true;
                writeRequest();
                out.raw(entry.array(), eventsAt, entry.offset() - eventsAt);
            }
        }
        if (kept && results.isCutShort()) {
            writer.putOff(true);
        }
        return true;
    }

    private void writeRequest() {
        if (results.isContinued()) {
            writer.continued(results.request, results.pairSeq);
        } else {
            writer.request(results.request, results.pairSeq);
        }
    }

    private boolean concernsOnlyRequester(LaneRecord kind) {
        return (kind == LaneRecord.LADDER && results.ladder.account == results.request.account)
                || ((kind == LaneRecord.RESTING || kind == LaneRecord.DONE)
                        && results.account == results.request.account);
    }
}
