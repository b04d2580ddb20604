package kestrel.protocol;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * One more number for each row of a list, at the end of its message. A client of an earlier release leaves it unread, whereas a wider
 * row would shift all that follows. It is left out if every number is zero.
 */
public final class Appendix {
    private Appendix() {}

    public static <T> void write(List<T> rows, ToLongFunction<T> number, Encoder out) {
        if (rows.stream().anyMatch(row -> number.applyAsLong(row) != 0)) {
            rows.forEach(row -> out.varint(number.applyAsLong(row)));
        }
    }

    /** Returns the rows, each with its number. */
    public static <T> List<T> read(List<T> rows, BiFunction<T, Long, T> withNumber, Decoder in) {
        return in.hasRemaining()
                ? rows.stream().map(row -> withNumber.apply(row, in.varint())).toList()
                : rows;
    }
}
