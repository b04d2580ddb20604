package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Reads the order states that may precede a record in a shard's log, or in a frame of reports. They give the terms,
 * label and filled amounts of the tracked orders that the record concerns.
 */
public final class OrderStates {
    /** Of the request's order, or of an own order that the request ends. */
    public @Nullable OrderState requester;

    public @Nullable OrderState maker;

    /** In a shard's log, in place of a label's length: it is the request's label, or the name of the request's target. */
    static final int OWN_LABEL = 0x7E;

    static final int TARGETS_NAME = 0x7F;

    /** Likewise: the state's {@link Conditions} come first. */
    static final int WITH_CONDITIONS = 0x7D;

    /** Of the next state, if they came in a record of their own. */
    private @Nullable Conditions nextConditions;

    private String lastLabel = "";
    private boolean skipsLabels;

    /** For a reader that needs none. Every state then has an empty one. */
    public void skipLabels() {
        skipsLabels = true;
    }

    public void readConditionsOfNext(Decoder in) {
        nextConditions = Conditions.read(in);
    }

    /** Takes any states that come next, and returns the first byte of the record that they belong to. */
    public int readUpToRecord(Decoder in, Request cause) {
        if (requester != null || maker != null) {
            requester = null;
            maker = null;
        }
        int firstByte = in.u8();
        while (firstByte == OrderState.OF_REQUESTER || firstByte == OrderState.OF_MAKER) {
            if (firstByte == OrderState.OF_MAKER) {
                maker = read(in, cause);
            } else {
                requester = read(in, cause);
            }
            firstByte = in.u8();
        }
        return firstByte;
    }

    /** A label is mostly the last state's, and need not be made again. */
    private OrderState read(Decoder in, Request cause) {
        int first = in.hasRemaining() ? in.array()[in.offset()] : 0;
        if (first == WITH_CONDITIONS) {
            in.skip(1);
            readConditionsOfNext(in);
            return read(in, cause);
        } else if (first == OWN_LABEL || first == TARGETS_NAME) {
            in.skip(1);
            Label label = first == OWN_LABEL ? cause.label() : cause.targetName();
            lastLabel = skipsLabels || label.is(lastLabel) ? lastLabel : label.toString();
        } else if (skipsLabels) {
            in.skip(in.count());
        } else if (!in.skipsText(lastLabel)) {
            lastLabel = RequestOptions.readLabel(in);
        }
        OrderState state = OrderState.readAfter(lastLabel, in);
        if (nextConditions != null) {
            state = state.with(nextConditions);
            nextConditions = null;
        }
        return state;
    }
}
