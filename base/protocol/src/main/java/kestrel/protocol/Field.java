package kestrel.protocol;

/** What a tag stands for in one kind of {@link Fields}. Each kind lists its own in an enum. */
public interface Field {
    /** Stored, and never given to another field of its kind. */
    int tag();
}
