package kestrel.fix.wire;

/** What a session-level Reject says. */
public final class InvalidField extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** For a tag that is no number. */
    public static final int NO_TAG = 0;

    /** With its SessionRejectReason. */
    public enum Fault {
        BAD_TAG(0, "is not a tag of FIX 4.4, or a private one from 5000 on"),
        MISSING(1, "is required"),
        NOT_OF_TYPE(2, "does not belong in this type of message, or outside its group"),
        EMPTY(4, "has no value"),
        VALUE(5, "has a value that is out of range or not supported"),
        FORMAT(6, "has the wrong format"),
        COMP_ID(9, "is not the one that logged on"),
        TIME(10, "is too far from the venue's clock, or after SendingTime"),
        MSG_TYPE(11, "is not a message type of FIX 4.4"),
        REPEATED(13, "appears more than once"),
        ORDER(14, "is out of order: the header comes first, then the body, then the trailer"),
        GROUP_ORDER(15, "is out of order in its repeating group"),
        GROUP_COUNT(16, "is not the number of entries that follow"),
        DELIMITER(17, "has a field delimiter in its value"),
        BUSY(99, "asks for a sync while too many wait");

        public final int code;
        private final String text;

        Fault(int code, String text) {
            this.code = code;
            this.text = text;
        }
    }

    public final int tag;
    public final Fault fault;

    public InvalidField(int tag, Fault fault) {
        super(null, null, false, false);
        this.tag = tag;
        this.fault = fault;
    }

    @Override
    public String getMessage() {
        return (tag == NO_TAG ? "a tag" : "tag " + tag) + " " + fault.text;
    }
}
