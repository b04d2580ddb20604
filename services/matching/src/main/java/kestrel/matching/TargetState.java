package kestrel.matching;

import kestrel.protocol.Conditions;
import kestrel.protocol.Label;
import kestrel.protocol.ResultWriter;

/**
 * The state of the order that the request at hand places or acts on, as its events give it. Each request of a text API has one, so it is
 * reused: as objects they would have the collector stop the shard several times a second.
 */
final class TargetState {
    /** Whether the request is tracked, and so gets its target's state even if that is a plain order. */
    boolean wanted;

    /** Whether the {@code done} of a cancel or replace repeats it, as it does if the request or its target is tracked. */
    boolean isRepeated;

    // As in an OrderState.
    final Label label = new Label();
    long price;
    long total;
    long filled;
    long filledValue;
    Conditions conditions = Conditions.NONE;

    void report(ResultWriter results) {
        results.orderState(label, price, total, filled, filledValue, conditions);
    }
}
