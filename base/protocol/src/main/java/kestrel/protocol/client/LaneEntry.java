package kestrel.protocol.client;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.Transfer;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReverseTrade;

/** The events in one entry of the transfer lane, read from its own log or from the ledger's copy. */
public final class LaneEntry {
    private final long stamp;
    private final List<LaneEvent> events = new ArrayList<>();
    /** A pair's new terms come just before the operation that says why they changed. */
    private final List<Pair> unexplained = new ArrayList<>();

    private long venueVersion;

    private LaneEntry(long stamp) {
        this.stamp = stamp;
    }

    public static LaneEntry ofLane(long stamp, Decoder payload) {
        LaneEntry entry = new LaneEntry(stamp);
        for (SliceReader slice = new SliceReader().wrap(payload); slice.hasNext(); ) {
            switch (slice.next()) {
                case TRANSFER -> entry.add(slice.transfer);
                case PAIR -> entry.unexplained.add(slice.pair());
                case OPERATION -> entry.add(slice.operated());
                default -> throw new MalformedException("the transfer lane holds no requests");
            }
        }
        entry.explain(Notice.Change.TERMS);
        return entry;
    }

    public static LaneEntry ofLedger(long stamp, LedgerReader records) {
        LaneEntry entry = new LaneEntry(stamp);
        while (records.hasNext()) {
            switch (records.next()) {
                case TRANSFER -> entry.add(records.transfer);
                case PAIR -> entry.unexplained.add(records.pair());
                case OPERATION -> entry.add(records.operated());
                case TRADE -> throw new MalformedException("the transfer lane holds no trades");
            }
        }
        entry.explain(Notice.Change.TERMS);
        return entry;
    }

    public List<LaneEvent> events() {
        return events;
    }

    /** The one that its last operation made, or zero. */
    public long venueVersion() {
        return venueVersion;
    }

    private void add(Transfer transfer) {
        events.add(Notice.Transferred.of(Stamp.micros(stamp), transfer));
    }

    private void add(Operated operated) {
        venueVersion = Math.max(venueVersion, operated.venueVersion());
        explain(
                switch (operated.operation().kind()) {
                    case LIST_PAIR -> Notice.Change.LISTED;
                    case RELIST_PAIR -> Notice.Change.RELISTED;
                    case SET_PAIR_STATE, SET_HALTED, DELIST_PAIR -> Notice.Change.STATE;
                    case SET_FEES -> Notice.Change.FEES;
                    default -> Notice.Change.TERMS;
                });
        if (operated.operation() instanceof ReverseTrade reversal && reversal.match() != null) {
            for (Side side : Side.values()) {
                events.add(ReversedFill.of(Stamp.micros(stamp), reversal, side));
            }
        }
    }

    private void explain(Notice.Change change) {
        // Its successor's notice says it all.
        unexplained.removeIf(pair -> pair.state() == PairState.RELISTED);
        unexplained.forEach(pair -> events.add(new Notice.PairChanged(Stamp.micros(stamp), change, pair)));
        unexplained.clear();
    }
}
