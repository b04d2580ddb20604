package kestrel.audit;

/** Something wrong with the cluster, after which a check cannot go on. */
public final class Violation extends RuntimeException {
    Violation(String message) {
        super(message);
    }
}
