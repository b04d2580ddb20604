package kestrel.cluster;

/** What a process is for. */
public enum Role {
    FUNDS,
    MATCHING,
    SETTLEMENT,
    GATEWAY,
    SPARE
}
