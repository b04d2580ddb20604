package kestrel.pipeline.health;

/** Whether a copy of a service could do without the others. No copy is let go until another is {@link #WHOLE}. */
public enum Wholeness {
    LOG_HOLE("lacks part of its log, and is mending it from the other copies; keep them"),
    LOG_UNCHECKED("has yet to check its log and take a snapshot"),
    ARCHIVE_HOLE(
            "cannot read part of the ledger in its archive; keep the other twins, and check the archive's storage"),
    ARCHIVE_UNCHECKED("has yet to read its archive through"),
    WHOLE("is whole");

    private final String words;

    Wholeness(String words) {
        this.words = words;
    }

    /** Whether its log has been read back over all that anyone needs, and it can restart from its files. */
    public boolean hasLog() {
        return this != LOG_HOLE && this != LOG_UNCHECKED;
    }

    public boolean isHole() {
        return this == LOG_HOLE || this == ARCHIVE_HOLE;
    }

    /** The rest of a sentence about a copy. */
    public String describe() {
        return words;
    }
}
