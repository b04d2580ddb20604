package kestrel.web;

/** What the door takes from one client. The manual and the API's description state these. */
final class Limits {
    /** Room for a cursor of a venue with the most shards. */
    static final int REQUEST_LINE_BYTES = 32 * 1024;

    static final int HEADER_BYTES = 16 * 1024;
    static final int BODY_BYTES = 64 * 1024;
    /** From connecting, or from a later request's first byte, to its last. */
    static final long REQUEST_NANOS = 5_000_000_000L;

    static final long IDLE_NANOS = 60_000_000_000L;
    /** After this long, the answer is that the request's fate is not known. */
    static final long ANSWER_NANOS = 10_000_000_000L;

    private Limits() {}
}
