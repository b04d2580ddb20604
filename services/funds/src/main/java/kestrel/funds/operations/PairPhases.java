package kestrel.funds.operations;

import kestrel.protocol.Phase;
import kestrel.protocol.Rulebook;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Funds' replicated copy of each pair's trading {@link Phase}, as its shard last reported it, with the end of any
 * circuit breaker's pause. Funds uses it to turn orders down early, and to prompt a shard when a pause has run out.
 */
public final class PairPhases {
    private static final int PHASE = 0;
    private static final int PAUSE_END = 1;
    /** Of the venue, when the report came. */
    private static final int VERSION = 2;

    private static final Phase[] PHASES = Phase.values();

    private final LongArray rows;

    /** By pair, when triggered stops that rest want a prompt, or zero. */
    private final LongArray restEnds;

    public PairPhases(Memory memory) {
        restEnds = memory.addedIn(Rulebook.V0_8).newArray();
        rows = memory.newArray(VERSION + 1);
    }

    public void set(int pair, Phase phase, long pauseEndMicros, long venueVersion) {
        rows.set(pair, PHASE, phase.ordinal());
        rows.set(pair, PAUSE_END, pauseEndMicros);
        rows.set(pair, VERSION, venueVersion);
    }

    public void setRestEnd(int pair, long micros) {
        restEnds.set(pair, micros);
    }

    public long restEndMicros(int pair) {
        return restEnds.get(pair);
    }

    public Phase of(int pair) {
        return PHASES[(int) rows.get(pair, PHASE)];
    }

    /** Zero in a halt. */
    public long pauseEndMicros(int pair) {
        return of(pair) == Phase.BREAKER ? runningPauseEndMicros(pair) : 0;
    }

    /** Also of a pause that runs on in a halt. */
    public long runningPauseEndMicros(int pair) {
        return rows.get(pair, PAUSE_END);
    }

    /** False once an operator has done anything, since that may have ended the pause. The shard then judges. */
    public boolean isSurelyPaused(int pair, long nowMicros, long venueVersion) {
        return nowMicros < pauseEndMicros(pair) && rows.get(pair, VERSION) == venueVersion;
    }
}
