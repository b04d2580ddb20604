package kestrel.state;

/**
 * A shard's use of its tables. {@code made} is the most rows that it has had at once, whose memory it never gives back,
 * and {@code taken} is those in use now.
 */
public record BookUse(BookPlaces made, BookPlaces taken) {
    public static final BookUse NONE = new BookUse(BookPlaces.NONE, BookPlaces.NONE);
}
