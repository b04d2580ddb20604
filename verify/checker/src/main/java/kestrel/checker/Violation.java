package kestrel.checker;

/** One breach of a promise that the checker has found, with a message that says where. */
public record Violation(Promise promise, String message) {
    @Override
    public String toString() {
        return promise + ": " + message;
    }
}
