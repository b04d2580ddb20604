package kestrel.replication.consensus;

import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.log.SnapshotHeader;
import kestrel.protocol.Decoder;
import kestrel.state.Invariant;

/**
 * A member's log, with what is known to be committed and the identity of each entry after that.
 *
 * <p>Invariants, each checked where it could break:
 *
 * <ul>
 *   <li>Stamps rise along the log.
 *   <li>A committed entry is never dropped, and is the same in every member's log.
 * </ul>
 */
public final class ReplicatedLog {
    private static final class Mark {
        long end;
        int chain;
        long stamp;
        /** Zero for another site's entry. */
        long epoch;

        long loggedEpoch;
    }

    public final Log log;
    private final long firstTerm;
    private final LongConsumer onTruncated;
    private final Entry entry = new Entry();
    private final Decoder header = new Decoder();
    // A ring of the committed entry at `first`, then each entry after it.
    private Mark[] marks = newMarks(16);
    private int first;
    private int count = 1;

    private long lastSlicesStamp;

    /** For a site that was never a standby. */
    public ReplicatedLog(Log log, SnapshotHeader from, LongConsumer onTruncated) {
        this(log, from, 0, onTruncated);
    }

    /**
     * Reads the entries after a snapshot, which is committed.
     *
     * @param firstTerm entries of earlier terms are another site's. What they say of its members and commits does not hold here, so
     *     they all count as of term zero
     */
    public ReplicatedLog(Log log, SnapshotHeader from, long firstTerm, LongConsumer onTruncated) {
        this.firstTerm = firstTerm;
        this.log = log;
        this.onTruncated = onTruncated;
        fill(marks[0], from.output().position(), from.output().chain(), from.stamp(), from.epoch());
        lastSlicesStamp = from.stamp();
        while (last().end < log.end()) {
            Block block = log.readNow(last().end, last().chain);
            if (block == null) {
                throw new IllegalStateException("the funds log was damaged while it was read; start the process again");
            }
            entry.read(block, last().end);
            mark(entry.stamp(), entry.payload(), entry.end(), entry.chain());
        }
    }

    public long commit() {
        return marks[first].end;
    }

    public Cursor commitCursor() {
        return new Cursor(commit(), marks[first].chain);
    }

    public long commitStamp() {
        return marks[first].stamp;
    }

    boolean allCountAtCommit() {
        return marks[first].epoch == Membership.ALL.epoch(commitTerm());
    }

    long commitTerm() {
        return Membership.term(marks[first].epoch);
    }

    public long lastStamp() {
        return last().stamp;
    }

    /** As the last entry has it, even if that is another site's. */
    public long lastLoggedEpoch() {
        return last().loggedEpoch;
    }

    /** No later entry has anything for a lane. It may be that of an entry which has been dropped. */
    public long lastSlicesStamp() {
        return lastSlicesStamp;
    }

    /** The chain at the commit, or at the end of an entry after it. */
    int chainAt(long position) {
        return at(indexOf(position)).chain;
    }

    /** Whether this cursor is the commit, or the end of an entry after it. */
    boolean reaches(long position, int chain) {
        int index = indexOf(position);
        return index >= 0 && at(index).chain == chain;
    }

    /**
     * For a read that failed. No other member repairs entries after the commit, and the others would wait for them for
     * ever, so damage there stops the process. Its next start cuts the log.
     */
    void requireReadableEnd(Cursor from) {
        if (from.position() < log.durable()
                && reaches(from.position(), from.chain())
                && !log.segments().readAfter(from, log.durable(), log.options().blockBytes(), new Block(0))) {
            throw new IllegalStateException("the end of the funds log has been damaged; start the process again");
        }
    }

    /** The stamp of the last entry that ends at or before a position, or else of the commit. */
    public long stampAt(long position) {
        return at(lastWhere(mark -> mark.end <= position)).stamp;
    }

    /** The end of the last entry with a stamp up to this, or else the commit. */
    public long endAt(long stamp) {
        return at(lastWhere(mark -> mark.stamp <= stamp)).end;
    }

    /** Durably drops the entries after a stamp that have not committed. */
    public void dropAfter(long stamp) {
        int index = lastWhere(mark -> mark.stamp <= stamp);
        if (index < count - 1) {
            keepOnly(index + 1);
        }
    }

    public Tail tail() {
        return new Tail(last().epoch, last().end);
    }

    public void append(long stamp, Decoder payload) {
        Invariant.check(stamp > lastStamp(), "stamps rise");
        log.append(stamp, payload);
        mark(stamp, payload, log.end(), log.endChain());
    }

    /** For a log that holds only what another group has committed. */
    public void commitAll() {
        commitTo(log.end());
    }

    public void commitTo(long position) {
        while (count > 1 && at(1).end <= position) {
            first = (first + 1) & (marks.length - 1);
            count--;
        }
    }

    /**
     * Takes entries from a log that is at least as good as this one, dropping any of its own that conflict. Returns
     * false, having changed nothing, if the block does not follow on from this log.
     */
    boolean merge(Block block) {
        long position = block.start();
        while (position < block.end() && position < commit()) {
            position = entry.read(block, position).end();
        }
        if (position < commit()) {
            return true;
        }
        int index = indexOf(position);
        if (index < 0 || at(index).chain != block.chainAt(position)) {
            Invariant.check(block.start() > commit(), "members agree on the committed log; a history has been lost");
            return false;
        }
        Mark before = at(index);
        for (; position < block.end(); position = entry.end()) {
            entry.read(block, position);
            if (before.end < log.end()) {
                Mark own = at(++index);
                if (own.end == entry.end() && own.chain == entry.chain() && own.stamp == entry.stamp()) {
                    before = own;
                    continue;
                }
                keepOnly(index);
            }
            append(entry.stamp(), entry.payload());
            before = last();
        }
        return true;
    }

    /** Durably cuts the log after so many marks, of which the first is the commit. */
    private void keepOnly(int kept) {
        Invariant.check(kept > 0, "a committed entry is never dropped");
        count = kept;
        log.truncate(new Cursor(last().end, last().chain));
        onTruncated.accept(last().end);
    }

    private void mark(long stamp, Decoder payload, long end, int chain) {
        header.wrap(payload.array(), payload.offset(), payload.remaining());
        long epoch = header.varint();
        long knownCommit = last().end - header.varint();
        if (header.varint() > 0) {
            lastSlicesStamp = Math.max(lastSlicesStamp, stamp);
        }
        if (count == marks.length) {
            Mark[] larger = newMarks(count * 2);
            for (int i = 0; i < count; i++) {
                larger[i] = at(i);
            }
            marks = larger;
            first = 0;
        }
        fill(at(count++), end, chain, stamp, epoch);
        commitTo(isOwn(epoch) ? knownCommit : 0);
    }

    private boolean isOwn(long epoch) {
        return Membership.term(epoch) >= firstTerm;
    }

    /** The test holds for every entry up to some one. */
    private int lastWhere(Predicate<Mark> test) {
        int low = 0;
        for (int high = count - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (test.test(at(middle))) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private int indexOf(long position) {
        for (int index = count - 1; index >= 0 && at(index).end >= position; index--) {
            if (at(index).end == position) {
                return index;
            }
        }
        return -1;
    }

    private Mark at(int index) {
        return marks[(first + index) & (marks.length - 1)];
    }

    private Mark last() {
        return at(count - 1);
    }

    private void fill(Mark mark, long end, int chain, long stamp, long epoch) {
        mark.end = end;
        mark.chain = chain;
        mark.stamp = stamp;
        mark.epoch = isOwn(epoch) ? epoch : 0;
        mark.loggedEpoch = epoch;
    }

    private static Mark[] newMarks(int size) {
        Mark[] marks = new Mark[size];
        Arrays.setAll(marks, _ -> new Mark());
        return marks;
    }
}
