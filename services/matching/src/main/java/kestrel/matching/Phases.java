package kestrel.matching;

import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.PhaseChange.Kind;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.market.Indication;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;

/**
 * Holds each pair's trading {@link Phase}, such as continuous trading, an auction or a breaker's pause. It writes each
 * change to the shard's log, under the pair's next sequence number.
 */
final class Phases {
    private static final int PHASE = 0;
    private static final int PAUSE_END = 1;
    /** Set from a trip of the breaker until its request has had its last event. */
    private static final int UNREPORTED = 2;

    private static final Phase[] PHASES = Phase.values();

    private final PairRegistry pairs;
    private final ResultWriter results;
    private final LongArray rows;

    Phases(Memory memory, PairRegistry pairs, ResultWriter results) {
        this.pairs = pairs;
        this.results = results;
        rows = memory.newArray(UNREPORTED + 1);
    }

    Phase of(int pair) {
        return PHASES[(int) rows.get(pair, PHASE)];
    }

    boolean collects(int pair) {
        return rows.get(pair, PHASE) != Phase.CONTINUOUS.ordinal();
    }

    /** Zero unless the breaker has paused the pair. */
    long pauseEndMicros(int pair) {
        return rows.get(pair, PAUSE_END);
    }

    /** Only an operator's auction replaces a pause. A halt does not, so the pause may still be on after it. */
    void collect(int pair, Phase phase) {
        set(pair, phase, phase == Phase.AUCTION ? 0 : pauseEndMicros(pair));
        report(pair, Kind.entering(phase), 0, 0);
    }

    /** The phase stays until the pair is next looked at. */
    void endPause(int pair) {
        rows.set(pair, PAUSE_END, 0);
    }

    void trip(int pair, long pauseEndMicros) {
        set(pair, Phase.BREAKER, pauseEndMicros);
        rows.set(pair, UNREPORTED, 1);
    }

    void reportAnyTrip(int pair) {
        if (rows.get(pair, UNREPORTED) != 0) {
            rows.set(pair, UNREPORTED, 0);
            report(pair, Kind.BREAKER, 0, 0);
        }
    }

    /** Goes before the trades, and {@link #reopen} after them. */
    void reportUncross(int pair, Indication terms) {
        report(pair, Kind.UNCROSS, terms.price(), terms.volume());
    }

    void reopen(int pair) {
        set(pair, Phase.CONTINUOUS, 0);
    }

    void reportReference(int pair, long price) {
        report(pair, Kind.REFERENCE, price, 0);
    }

    private void set(int pair, Phase phase, long pauseEndMicros) {
        rows.set(pair, PHASE, phase.ordinal());
        rows.set(pair, PAUSE_END, pauseEndMicros);
    }

    void report(int pair, Kind kind, long price, long volume) {
        long endsAt = kind == Kind.BREAKER ? pauseEndMicros(pair) : 0;
        results.phase(new PhaseChange(pair, pairs.nextPairSeq(pair), kind, price, volume, endsAt));
    }
}
