package kestrel.cli.input;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a row that can be read in two ways. An unquoted separator, as in 12,50, cuts a cell in two and pushes the later ones right.
 * If the row also leaves out its last cell, it is no wider than the header, and only its cells can show the mistake.
 */
final class SecondReading {
    static final int NONE = -1;

    /** A lone zero after the comma is apart, since it changes no amount. */
    private static final Pattern CUT_AMOUNT =
            Pattern.compile("[+-]?([0-9]*|[0-9]{1,3}([.\\h][0-9]{3})+),([0-9]{1,12}|[0-9]{3}\\.[0-9]+)");

    /** A side of a quote has no word, and no level with two colons. */
    private static final Pattern NOT_LEVELS = Pattern.compile(":[^ :]*:|[\\p{L}&&[^eE]]");

    private final char separator;
    private final boolean[] ignored;
    private final boolean[] optional;
    /** By place, what else each cell that the row has used could have held. */
    private final @Nullable Use[] uses;

    /**
     * @param mayBeCut given a cell and the next, joined by the separator
     * @param isLikelyCut the same, for a row that seems to leave nothing out
     */
    record Use(Predicate<String> fits, Predicate<String> mayBeCut, Predicate<String> isLikelyCut) {
        static final Use AMOUNT = new Use(NumberStyle::looksLikeNumber, CUT_AMOUNT.asMatchPredicate());
        static final Use STEP =
                new Use(AMOUNT.fits.and(cell -> !cell.equals("0")), AMOUNT.mayBeCut, SecondReading::isUsualStep);
        static final Use INTEGER = new Use(NumberStyle::looksLikeNumber, NumberStyle::isCommaGrouped);
        static final Use LEVELS =
                new Use(cell -> cell.contains(":"), NOT_LEVELS.asPredicate().negate());
        static final Use FREE_TEXT = new Use(_ -> true, _ -> true);

        Use(Predicate<String> fits, Predicate<String> mayBeCut) {
            this(fits, mayBeCut, _ -> false);
        }

        static Use name(Predicate<String> fits) {
            return new Use(fits, _ -> false);
        }
    }

    SecondReading(Header header, List<String> names, char separator) {
        this.separator = separator;
        ignored = new boolean[names.size()];
        optional = new boolean[names.size()];
        uses = new Use[names.size()];
        for (int place = 0; place < names.size(); place++) {
            ignored[place] = !header.all().contains(names.get(place));
            optional[place] = header.optional().contains(names.get(place));
        }
    }

    void note(int place, Use use) {
        uses[place] = use;
    }

    /** Ends a row. Returns the place of a cell that may be the first half of one, if the row then means something else. */
    int findCut(List<String> cells) {
        // Most full rows of whole numbers have a second reading, so only a likely one counts there.
        boolean isFull = cells.size() >= uses.length && !ignored[uses.length - 1];
        int cut = isFull && showsDecimalPoint(cells) ? NONE : search(cells, isFull);
        Arrays.fill(uses, null);
        return cut;
    }

    private boolean showsDecimalPoint(List<String> cells) {
        return IntStream.range(0, uses.length)
                .anyMatch(place ->
                        Use.STEP.equals(uses[place]) && cells.get(place).contains("."));
    }

    /** Halves, quarters and eighths that divide a round number, such as 2,5 and 1,25. */
    private static boolean isUsualStep(String joined) {
        if (!joined.matches("[1-9][0-9]{0,3},[0-9]{1,3}")) {
            return false;
        }
        BigDecimal eighths = new BigDecimal(joined.replace(',', '.')).multiply(BigDecimal.valueOf(8));
        int count = eighths.intValue();
        return eighths.stripTrailingZeros().scale() <= 0 && count % 8 != 0 && 80_000 % count == 0;
    }

    private int search(List<String> cells, boolean isFull) {
        boolean differs = false;
        for (int place = cells.size() - 1; place >= 0; place--) {
            Use use = uses[place];
            String next = place + 1 < cells.size() ? cells.get(place + 1) : "";
            if (!next.isEmpty() && (use != null || ignored[place])) {
                boolean changes = differs || (use != null && !next.equals("0")) || isGrouped(use, cells.get(place));
                if (changes
                        && (use == null
                                ? !isFull
                                : (isFull ? use.isLikelyCut : use.mayBeCut)
                                        .test(cells.get(place) + separator + next))) {
                    return place;
                }
            }
            if (use != null) {
                if (next.isEmpty() ? !optional[place] : !use.fits.test(next)) {
                    return NONE;
                }
                differs |= !next.equals(cells.get(place));
            }
        }
        return NONE;
    }

    /** Before a decimal comma, the point of 1.250 would mark thousands. */
    private static boolean isGrouped(@Nullable Use use, String cell) {
        return use != null && cell.contains(".");
    }
}
