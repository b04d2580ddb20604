package kestrel.protocol;

/** Bytes that are not the ones that were written, whatever their format. */
public final class ChecksumException extends MalformedException {
    public ChecksumException(String message) {
        super(message);
    }
}
