package kestrel.checker.recording;

/** Takes records: runs of longs that start with a {@link Header} and a tick. */
public interface Sink {
    /** The array is the caller's again when this returns, and the record's tick may have been changed. */
    void accept(long[] words, int at);
}
