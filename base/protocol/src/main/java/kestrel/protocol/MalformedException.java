package kestrel.protocol;

/** Bytes that do not follow their format. */
public sealed class MalformedException extends RuntimeException permits ChecksumException, UnknownFormatException {
    public MalformedException(String message) {
        super(message);
    }
}
