package kestrel.funds.results;

import static kestrel.state.LongArray.field;
import static kestrel.state.LongArray.setField;

import kestrel.protocol.Rulebook;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.OpenRows;
import kestrel.state.Rules;

/**
 * Replicated counters of the work in flight for each shard and for the transfer lane: requests sent and answered, and
 * movements (trades or transfers) made and settled. Back-pressure and the {@link Barriers} rest on them.
 */
public final class Lanes {
    private static final int SENT = 0;
    private static final int ANSWERED = 1;
    private static final int APPLIED_STAMP = 2;
    private static final int MOVED = 3;
    private static final int SETTLED = 4;
    /** A weighted sum of the amounts that the lane's movements have left unsettled. */
    private static final int CHECKSUM = 5;

    private static final int FIELDS = 6;

    private final LongArray words;
    private final OpenRows open;

    /** By lane, how many movements were made before {@link Rules#countAllUnsettled}. */
    private final LongArray earlier;

    private final Rules rules;

    public Lanes(Memory memory, Rules rules) {
        this.rules = rules;
        words = memory.newArray(FIELDS);
        open = memory.keepOpen(words);
        earlier = memory.addedIn(Rulebook.V0_5).newArray();
    }

    public long sent(int shard) {
        return words.get(shard, SENT);
    }

    public long answered(int shard) {
        return words.get(shard, ANSWERED);
    }

    /** Requests that the shard has yet to answer. */
    public long backlog(int shard) {
        long row = words.read(shard);
        return field(row, SENT) - field(row, ANSWERED);
    }

    public long appliedStamp(int shard) {
        return words.get(shard, APPLIED_STAMP);
    }

    public long moved(int lane) {
        return words.get(lane, MOVED);
    }

    public long settled(int lane) {
        return words.get(lane, SETTLED);
    }

    /** How many of the lane's next movements in the ledger were made before {@link Rules#countAllUnsettled}. */
    public long earlierLeft(int lane) {
        return Math.max(0, (rules.countAllUnsettled() ? earlier.get(lane) : moved(lane)) - settled(lane));
    }

    public void endEarlier(int lanes) {
        for (int lane = 0; lane < lanes; lane++) {
            earlier.set(lane, moved(lane));
        }
    }

    /** Counts a request, and returns its ticket: it is answered once {@link #answered} has reached that. */
    public long send(int shard) {
        return add(shard, SENT, 1);
    }

    public void applyResults(int shard, long stamp, int requests, int trades) {
        long row = open.edit(shard);
        Invariant.check(stamp > field(row, APPLIED_STAMP), "each entry of a shard's log is applied once");
        setField(row, APPLIED_STAMP, stamp);
        setField(row, ANSWERED, field(row, ANSWERED) + requests);
        Invariant.check(field(row, ANSWERED) <= field(row, SENT), "a shard answers only what it was sent");
        setField(row, MOVED, field(row, MOVED) + trades);
    }

    public void move(int lane, int movements) {
        add(lane, MOVED, movements);
    }

    public void settle(int lane, int movements) {
        long settled = add(lane, SETTLED, movements);
        Invariant.check(settled <= moved(lane), "the ledger holds only what funds has seen");
        Invariant.check(
                settled < moved(lane) || words.get(lane, CHECKSUM) == 0, "funds and settlement moved the same amounts");
    }

    /** The sum is linear in the units and wraps, so it does not matter how either side splits its postings. */
    public void addUnsettled(int shard, int balance, long units) {
        long weight = balance * 0x9E37_79B9_7F4A_7C15L;
        weight = (weight ^ (weight >>> 32)) * 0xD6E8_FEB8_6659_FD93L | 1;
        add(shard, CHECKSUM, weight * units);
    }

    private long add(int lane, int field, long delta) {
        long row = open.edit(lane);
        long sum = field(row, field) + delta;
        setField(row, field, sum);
        return sum;
    }
}
