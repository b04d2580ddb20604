package kestrel.checker.accounts;

import kestrel.checker.Violations;
import kestrel.checker.recording.Header;

/**
 * An answer of the venue that depends on an account's state, such as a balance read or a rejection, waiting to be
 * checked. The venue gave it at some moment between two ticks, so it is wrong only if no state that was possible in
 * that interval explains it.
 */
abstract class Question {
    final long account;
    final long startTick;
    final long endTick;

    Question(long[] words, int at) {
        account = words[at + Header.ACCOUNT];
        startTick = words[at + Header.TICK];
        endTick = Math.max(startTick, words[at + 3]);
    }

    /** Notes what was certain at the start. */
    abstract void start(Balances balances, OrderIds ids, InFlightEffects doubts);

    /** Notes an effect that the answer may or may not reflect. The object is reused afterwards. */
    abstract void uncertain(Effect effect);

    /** Whether a further call of {@link #uncertain} could change the verdict. */
    abstract boolean isCurious();

    abstract void judge(Violations violations, InFlightEffects doubts);
}
