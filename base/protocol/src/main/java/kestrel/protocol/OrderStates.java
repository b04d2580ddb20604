package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/** The states of tracked orders that came before the current record of a shard's log, or of a frame of reports. */
public final class OrderStates {
    /** Of the request's order, or of an own order that the request ends. */
    public @Nullable OrderState requester;

    public @Nullable OrderState maker;

    private String lastLabel = "";

    /** Takes any states that come next, and returns the first byte of the record that they belong to. */
    public int readUpToRecord(Decoder in) {
        if (requester != null || maker != null) {
            requester = null;
            maker = null;
        }
        int firstByte = in.u8();
        while (firstByte == OrderState.OF_REQUESTER || firstByte == OrderState.OF_MAKER) {
            if (firstByte == OrderState.OF_MAKER) {
                maker = read(in);
            } else {
                requester = read(in);
            }
            firstByte = in.u8();
        }
        return firstByte;
    }

    /** A label is mostly the last state's, and need not be made again. */
    private OrderState read(Decoder in) {
        lastLabel = in.skipsText(lastLabel) ? lastLabel : RequestOptions.readLabel(in);
        return OrderState.readAfter(lastLabel, in);
    }
}
