package kestrel.audit;

/** Something wrong with the cluster, after which a check cannot go on. */
public final class Violation extends RuntimeException {
    /** Whether entries could not be read, which is no damage if their archive is away. */
    final boolean isUnreadable;

    Violation(String message) {
        this(message, false);
    }

    Violation(String message, boolean isUnreadable) {
        super(message);
        this.isUnreadable = isUnreadable;
    }
}
