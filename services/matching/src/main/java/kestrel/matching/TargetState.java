package kestrel.matching;

import kestrel.protocol.OrderState;
import org.jspecify.annotations.Nullable;

/** What the {@code done} of the cancel or replace at hand will say of its target. */
final class TargetState {
    /** Whether the request is tracked, and so gets its target's state even if that is a plain order. */
    boolean wanted;

    /** Null unless the request or its target is tracked. */
    @Nullable
    OrderState latest;
}
