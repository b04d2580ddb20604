package kestrel.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * More fields for each row of a list, at the end of its message. A client of an earlier release leaves it unread, whereas a wider
 * row would shift all that follows. It is left out if no row needs it.
 */
public final class Appendix {
    private Appendix() {}

    public static <T> void write(List<T> rows, ToLongFunction<T> number, Encoder out) {
        write(rows, row -> number.applyAsLong(row) != 0, (row, to) -> to.varint(number.applyAsLong(row)), out);
    }

    /** For rows that have more than a number to add. */
    public static <T> void write(List<T> rows, Predicate<T> hasMore, BiConsumer<T, Encoder> more, Encoder out) {
        if (rows.stream().anyMatch(hasMore)) {
            rows.forEach(row -> more.accept(row, out));
        }
    }

    /** Returns the rows, each with its number. */
    public static <T> List<T> read(List<T> rows, BiFunction<T, Long, T> withNumber, Decoder in) {
        return readMore(rows, (row, from) -> withNumber.apply(row, from.varint()), in);
    }

    public static <T> List<T> readMore(List<T> rows, BiFunction<T, Decoder, T> withMore, Decoder in) {
        return in.hasRemaining()
                ? rows.stream().map(row -> withMore.apply(row, in)).collect(Collectors.toCollection(ArrayList::new))
                : rows;
    }
}
