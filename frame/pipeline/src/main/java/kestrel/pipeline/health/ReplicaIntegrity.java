package kestrel.pipeline.health;

import kestrel.pipeline.spec.ServiceNames;

/** Whether a replica of a service could do without the others. No replica is let go until another {@link #isVerified}. */
public enum ReplicaIntegrity {
    LOG_HOLE("lacks part of its log, and is repairing it from the other copies; keep them"),
    LOG_UNCHECKED("has yet to check its log and take a snapshot"),
    ARCHIVE_HOLE(
            "cannot read part of %s in its archive, or cannot add to it; keep the other copies, and check that the archive's storage is there and has room"),
    ARCHIVE_UNCHECKED("has yet to read its archive through"),
    ARCHIVE_LOSS("cannot read part of %s in its archive, and no other copy has it; put it back from a backup"),
    VERIFIED("is verified");

    private final String words;

    ReplicaIntegrity(String words) {
        this.words = words;
    }

    /** Whether its log has been read back over all that anyone needs, and it can restart from its files. */
    public boolean hasLog() {
        return this != LOG_HOLE && this != LOG_UNCHECKED;
    }

    /** Whether it has all that any replica has. */
    public boolean isVerified() {
        return this == VERIFIED || this == ARCHIVE_LOSS;
    }

    public boolean isHole() {
        return this == LOG_HOLE || this == ARCHIVE_HOLE || this == ARCHIVE_LOSS;
    }

    /** The rest of a sentence about a replica. */
    public String describe(String service) {
        return words.formatted(
                service.equals(ServiceNames.SETTLEMENT)
                        ? "the ledger"
                        : ServiceNames.isShard(service) ? "the record of orders" : "the funds log");
    }
}
