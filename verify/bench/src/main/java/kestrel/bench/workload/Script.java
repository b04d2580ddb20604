package kestrel.bench.workload;

import kestrel.bench.workload.Message.Kind;
import kestrel.protocol.Request;

/**
 * A short, reusable queue of generated messages that must be sent one after the other, such as a cancel and the order
 * that spends what it frees. It is filled only when empty.
 */
final class Script {
    private final Message[] steps;
    private int size;
    private int taken;

    Script(int capacity) {
        steps = new Message[capacity];
        for (int i = 0; i < capacity; i++) {
            steps[i] = new Message();
        }
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns the request, to be filled in. */
    Request add(Kind kind) {
        Message step = steps[size++];
        step.kind = kind;
        return step.request;
    }

    void take(Message into) {
        Message step = steps[taken++];
        into.kind = step.kind;
        into.request.copyFrom(step.request);
        if (taken == size) {
            taken = 0;
            size = 0;
        }
    }
}
