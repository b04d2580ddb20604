package kestrel.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The venue-wide part of the public {@link Listing}: whether trading is halted, and the histories that restores and
 * forced promotions have begun.
 *
 * @param histories those that restores and forced promotions began, oldest first
 * @param begunBy of the last of them
 * @param halted whether the whole venue is stopped, and withdrawals with it
 * @param suspended the pairs that opening the venue will change
 * @param hasFeeClasses whether any has been made, so that a fill can have a rebate
 */
public record Standing(
        List<History> histories,
        History.Cause begunBy,
        boolean halted,
        List<Suspended> suspended,
        boolean hasFeeClasses) {
    private static final int HALTED = 1;
    private static final int HAS_FEE_CLASSES = 2;
    private static final int CAUSE_SHIFT = 2;

    /** Of a venue that is open and was never restored. */
    public static final Standing PLAIN = new Standing(List.of(), History.Cause.UNKNOWN, false, List.of(), false);

    /** A pair that is halted only because the venue is, with the state that it goes back to. */
    public record Suspended(int pair, PairState state) {}

    public Standing with(History next, History.Cause cause) {
        return new Standing(
                Stream.concat(histories.stream(), Stream.of(next)).toList(), cause, halted, suspended, hasFeeClasses);
    }

    public Standing withHalt(boolean value, List<Suspended> pairs) {
        return new Standing(histories, begunBy, value, List.copyOf(pairs), hasFeeClasses);
    }

    public Standing withFeeClasses() {
        return new Standing(histories, begunBy, halted, suspended, true);
    }

    public void write(Encoder out) {
        out.list(histories, History::write)
                .u8((halted ? HALTED : 0) | (hasFeeClasses ? HAS_FEE_CLASSES : 0) | (begunBy.ordinal() << CAUSE_SHIFT))
                .list(suspended, (one, to) -> to.varint(one.pair).code(one.state));
    }

    /** Clients of 0.6.0 take any flag for a halt, so what they do not know comes last. Nothing may follow it. */
    public void writeForClient(Encoder out) {
        new Standing(histories, History.Cause.UNKNOWN, halted, suspended, false).write(out);
        out.flag(hasFeeClasses).code(begunBy);
    }

    public static Standing readAsClient(Decoder in) {
        Standing standing = read(in);
        boolean hasFeeClasses = in.hasRemaining() && in.flag();
        History.Cause cause = causeOf(in.hasRemaining() ? in.count() : 0);
        return new Standing(standing.histories, cause, standing.halted, standing.suspended, hasFeeClasses);
    }

    public static Standing read(Decoder in) {
        List<History> histories = in.list(History::read);
        int flags = in.u8();
        return new Standing(
                histories,
                causeOf(flags >> CAUSE_SHIFT),
                (flags & HALTED) != 0,
                in.list(one -> new Suspended(one.count(), one.openCode(PairState.values()))),
                (flags & HAS_FEE_CLASSES) != 0);
    }

    /** A later release may have more. */
    private static History.Cause causeOf(int code) {
        return code < History.Cause.values().length ? History.Cause.values()[code] : History.Cause.UNKNOWN;
    }
}
