package kestrel.state;

/**
 * What a shard has had at once at most, and so keeps the memory of.
 *
 * @param orders resting orders
 * @param notes orders that are tracked or expire
 */
public record BookPlaces(long orders, long notes) {
    public static final BookPlaces NONE = new BookPlaces(0, 0);

    public BookPlaces max(BookPlaces other) {
        return new BookPlaces(Math.max(orders, other.orders), Math.max(notes, other.notes));
    }
}
