package kestrel.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * What holds for the venue as a whole.
 *
 * @param histories those that restores began, oldest first
 * @param halted whether the whole venue is stopped, and withdrawals with it
 * @param suspended the pairs that opening the venue will change
 */
public record Standing(List<History> histories, boolean halted, List<Suspended> suspended) {
    /** Of a venue that is open and was never restored. */
    public static final Standing PLAIN = new Standing(List.of(), false, List.of());

    /** A pair that is halted only because the venue is, with the state that it goes back to. */
    public record Suspended(int pair, PairState state) {}

    public Standing with(History next) {
        return new Standing(Stream.concat(histories.stream(), Stream.of(next)).toList(), halted, suspended);
    }

    public Standing withHalt(boolean value, List<Suspended> pairs) {
        return new Standing(histories, value, List.copyOf(pairs));
    }

    public void write(Encoder out) {
        out.list(histories, History::write)
                .flag(halted)
                .list(suspended, (one, to) -> to.varint(one.pair).code(one.state));
    }

    public static Standing read(Decoder in) {
        return new Standing(
                in.list(History::read),
                in.flag(),
                in.list(one -> new Suspended(one.count(), one.openCode(PairState.values()))));
    }
}
