package kestrel.fix;

import java.util.ArrayDeque;

/**
 * Holds a new order back until it cannot reach the funds log before the tape's record of it, and what the client sent after
 * it, so that nothing overtakes it.
 */
final class WriteAhead {
    private record Held(long position, long account, Runnable action) {}

    private final Tape tape;
    private final ArrayDeque<Held> held = new ArrayDeque<>();

    WriteAhead(Tape tape) {
        this.tape = tape;
    }

    boolean isEmpty() {
        return held.isEmpty();
    }

    /** Runs the action once a request of the account would follow all that is on the tape now. */
    void behindTape(long account, Runnable action) {
        held.add(new Held(tape.end(), account, action));
    }

    /** Runs the action as soon as nothing is held before it. */
    void inTurn(Runnable action) {
        if (held.isEmpty()) {
            action.run();
        } else {
            held.add(new Held(0, 0, action));
        }
    }

    void release() {
        while (!held.isEmpty() && tape.precedes(held.element().position, held.element().account)) {
            held.remove().action.run();
        }
    }

    /** The requests stay undecided, so the next connection asks for them again. */
    void drop() {
        held.clear();
    }
}
