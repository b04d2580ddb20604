package kestrel.cli.input;

import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * Watches an ignored column that follows an amount, in a file with commas. In a row that leaves out its last cell, 1,250.50 or
 * 12,50 fills both columns. Only the other rows can tell that from a column of codes.
 */
final class Spills {
    private static final String WHOLE_PART = "[+-]?([0-9]*|[0-9]{1,3}([.\\h][0-9]{3})+)";
    private static final Pattern DECIMAL_COMMA = Pattern.compile(WHOLE_PART + ",[0-9]+");
    private static final Pattern NUMBER = Pattern.compile("[+-]?([0-9]+)(\\.[0-9]+)?");

    /** Cents with a last zero dropped have this width too. */
    private static final int CENTS = 2;

    private static final int THOUSANDS = 3;
    private static final int WIDEST = THOUSANDS + 2;

    /** By the digits of their whole parts, which numbers the column has. */
    private final boolean[] widths = new boolean[WIDEST + 1];

    private boolean hasOtherCells;

    // Whether every amount, with the cell after it, reads as one number in that style.
    private boolean allGrouped = true;
    private boolean allCents = true;

    private @Nullable CommandException first;
    private @Nullable CommandException firstCents;
    private @Nullable CommandException firstThousands;

    /** For every row, whether or not it has an amount. */
    void noteCell(String cell) {
        if (!hasOtherCells) {
            int width = widthOf(cell);
            widths[width] = true;
            hasOtherCells = width == 0;
        }
    }

    void noteAmount(String amount, String cell, Supplier<CommandException> fault) {
        String joined = amount + "," + cell;
        boolean grouped = NumberStyle.isCommaGrouped(joined);
        int width = grouped || DECIMAL_COMMA.matcher(joined).matches() ? widthOf(cell) : 0;
        allGrouped &= grouped;
        allCents &= width == CENTS;
        if (first == null && (grouped || width > 0)) {
            first = fault.get();
        }
        // One zero changes no amount. Two may be a group, as in 1,00,000, and a dot may mark thousands.
        if (firstCents == null && width == CENTS && !joined.matches("[0-9]+,0")) {
            firstCents = fault.get();
        }
        if (firstThousands == null && width == THOUSANDS) {
            firstThousands = fault.get();
        }
    }

    /** Call at the end of the file. */
    void check(boolean hasShortRows) {
        if (first != null && (hasShortRows || allGrouped || allCents)) {
            throw first;
        }
        if (firstCents != null && standsOut(CENTS)) {
            throw firstCents;
        }
        if (firstThousands != null && standsOut(THOUSANDS)) {
            throw firstThousands;
        }
    }

    /** Among text, empty cells, or numbers that are all much longer. */
    private boolean standsOut(int width) {
        return hasOtherCells || (!widths[width + 1] && (widths[width + 2] || widths[WIDEST]));
    }

    /** Zero for what is not a number. */
    private static int widthOf(String cell) {
        Matcher number = NUMBER.matcher(cell);
        return number.matches() ? Math.clamp(number.end(1) - number.start(1), CENTS, WIDEST) : 0;
    }
}
