package kestrel.funds.legacy;

import kestrel.state.LongArray;
import kestrel.state.Memory;

/** Which session set each cancel-on-disconnect timer, as releases up to 0.5.0 noted it. An upgrade copies it into the timer's own row. */
public final class TimerSetters {
    /** By the timer's slot: the session's id, or zero. */
    private final LongArray setters;

    public TimerSetters(Memory memory) {
        setters = memory.newArray();
    }

    public long setterOf(int timer) {
        return setters.get(timer);
    }

    public void bind(int timer, long sessionId) {
        setters.set(timer, sessionId);
    }
}
