package kestrel.state;

/** The most that a shard has had at once, whose memory it keeps, and what it has now. */
public record BookUse(BookPlaces made, BookPlaces taken) {
    public static final BookUse NONE = new BookUse(BookPlaces.NONE, BookPlaces.NONE);
}
