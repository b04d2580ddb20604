package kestrel.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The venue's fee classes and firms, and which accounts have them. Each is known by its place in its list, from 1. Open orders
 * hold firms' numbers, so nothing ever leaves the lists.
 *
 * @param ranges in rising order, and only of accounts that have a class or a firm
 */
public record AccountTerms(List<FeeClass> classes, List<String> firms, List<Range> ranges) {
    public static final AccountTerms EMPTY = new AccountTerms(List.of(), List.of(), List.of());

    /** In place of a class's or a firm's number. */
    public static final int NONE = 0;

    /** In place of its name. */
    public static final String NO_NAME = "none";

    /** Both ends are included. */
    public record Range(long first, long last, int feeClass, int firm) {
        private Range within(long from, long to) {
            return new Range(Math.max(first, from), Math.min(last, to), feeClass, firm);
        }

        private void write(Encoder out) {
            out.varint(first).varint(last - first).varint(feeClass).varint(firm);
        }

        private static Range read(Decoder in) {
            long first = in.varint();
            return new Range(first, first + in.varint(), in.count(), in.count());
        }
    }

    /** {@link #NONE} if there is no such class. */
    public int classNumber(String name) {
        return numberOf(name, classes.stream().map(FeeClass::name).toList());
    }

    public int firmNumber(String name) {
        return numberOf(name, firms);
    }

    public long ratesOf(Range range) {
        return range.feeClass == NONE
                ? FeeRates.OF_PAIR
                : classes.get(range.feeClass - 1).rates();
    }

    /** With the class added, or with its rates changed. */
    public AccountTerms with(FeeClass feeClass) {
        List<FeeClass> next = new ArrayList<>(classes);
        int number = classNumber(feeClass.name());
        if (number == NONE) {
            next.add(feeClass);
        } else {
            next.set(number - 1, feeClass);
        }
        return new AccountTerms(List.copyOf(next), firms, ranges);
    }

    public AccountTerms withFirm(String name) {
        return firmNumber(name) != NONE
                ? this
                : new AccountTerms(
                        classes, Stream.concat(firms.stream(), Stream.of(name)).toList(), ranges);
    }

    /** The change is given each stretch of these accounts that has the same terms, or has none. */
    public AccountTerms change(long first, long last, UnaryOperator<Range> change) {
        List<Range> next = new ArrayList<>();
        for (Range range : withGaps()) {
            append(next, range.within(0, first - 1));
            append(next, change.apply(range.within(first, last)));
            if (last < Long.MAX_VALUE) {
                append(next, range.within(last + 1, Long.MAX_VALUE));
            }
        }
        return new AccountTerms(classes, firms, List.copyOf(next));
    }

    private List<Range> withGaps() {
        List<Range> all = new ArrayList<>();
        long covered = Listing.FEE_ACCOUNT;
        for (Range range : ranges) {
            all.add(new Range(covered + 1, range.first - 1, NONE, NONE));
            all.add(range);
            covered = range.last;
        }
        if (covered < Long.MAX_VALUE) {
            all.add(new Range(covered + 1, Long.MAX_VALUE, NONE, NONE));
        }
        return all;
    }

    private static void append(List<Range> ranges, Range next) {
        if (next.first > next.last || (next.feeClass == NONE && next.firm == NONE)) {
            return;
        }
        Range before = ranges.isEmpty() ? null : ranges.getLast();
        boolean joins = before != null
                && before.last + 1 == next.first
                && before.feeClass == next.feeClass
                && before.firm == next.firm;
        ranges.add(joins ? new Range(ranges.removeLast().first, next.last, next.feeClass, next.firm) : next);
    }

    private static int numberOf(String name, List<String> names) {
        return IntStream.rangeClosed(1, names.size())
                .filter(number -> names.get(number - 1).equalsIgnoreCase(name))
                .findFirst()
                .orElse(NONE);
    }

    void write(Encoder out) {
        out.list(classes, FeeClass::write)
                .list(firms, (name, to) -> to.text(name))
                .list(ranges, Range::write);
    }

    static AccountTerms read(Decoder in) {
        return new AccountTerms(in.list(FeeClass::read), in.list(Decoder::text), in.list(Range::read));
    }
}
