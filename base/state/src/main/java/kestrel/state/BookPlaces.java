package kestrel.state;

/**
 * An amount of a shard's memory, counted in rows of its tables. Funds admits orders by it.
 *
 * @param orders resting orders
 * @param notes orders that are tracked or expire
 */
public record BookPlaces(long orders, long notes) {
    public static final BookPlaces NONE = new BookPlaces(0, 0);

    /** A stop counts as so many orders. Its own tables then need only a few bytes of each place, whatever comes to use them. */
    public static final int OF_STOP = 16;

    public BookPlaces dividedBy(int parts) {
        return new BookPlaces(orders / parts, notes / parts);
    }

    public BookPlaces max(BookPlaces other) {
        return new BookPlaces(Math.max(orders, other.orders), Math.max(notes, other.notes));
    }
}
