package kestrel.log;

/**
 * The result of checking a cursor from outside the cluster, such as a client's, against a log's files: whether the log
 * really has that checksum at that position.
 */
public enum Proof {
    GENUINE,
    FALSE,
    /** The entries before it are damaged or gone. */
    UNREADABLE
}
