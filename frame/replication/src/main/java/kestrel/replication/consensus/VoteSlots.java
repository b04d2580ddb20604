package kestrel.replication.consensus;

import java.util.List;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Two small files that take a member's votes in turn. Each is overwritten in place, which costs one sync of data and none of a
 * folder. A write that a loss of power tears leaves the vote before it whole, and nothing was done on the strength of the torn one.
 */
final class VoteSlots {
    private static final List<String> NAMES = List.of("vote-0", "vote-1");

    /** A term, and the member that was voted for in it, or {@link Group#NOBODY}. */
    record Vote(long term, int candidate) {
        static final Vote NONE = new Vote(0, Group.NOBODY);

        boolean isAfter(Vote other) {
            return term != other.term
                    ? term > other.term
                    : candidate != Group.NOBODY && other.candidate == Group.NOBODY;
        }
    }

    private final Folder folder;
    private Vote latest;
    private int next;

    VoteSlots(Folder folder) {
        this.folder = folder;
        Vote first = read(0);
        Vote second = read(1);
        next = first.isAfter(second) ? 1 : 0;
        latest = next == 1 ? first : second;
    }

    Vote latest() {
        return latest;
    }

    /** Makes any file that is missing, so that no election has to. Blocks until that is durable. */
    void prepare() {
        for (String name : NAMES) {
            if (!folder.disk().exists(folder.file(name))) {
                RecordFile.replace(folder, name, encode(Vote.NONE));
            }
        }
    }

    /** Blocks until it is durable. */
    void write(Vote vote) {
        prepare();
        RecordFile.overwrite(folder, NAMES.get(next), encode(vote));
        next = 1 - next;
        latest = vote;
    }

    private Vote read(int slot) {
        Decoder saved = RecordFile.read(folder, NAMES.get(slot));
        return saved == null ? Vote.NONE : new Vote(saved.i64(), saved.i32());
    }

    /** Of a fixed size, since a file that grew would need its metadata synced too. */
    private static Encoder encode(Vote vote) {
        return new Encoder().i64(vote.term).i32(vote.candidate);
    }
}
