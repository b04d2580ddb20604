package kestrel.cli.input;

import java.math.BigDecimal;
import java.util.function.Function;
import java.util.regex.Pattern;
import kestrel.client.Amount;
import kestrel.cluster.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * How one file writes numbers. Spreadsheets may use a decimal comma and group thousands, so 1,234 alone could be either.
 * Such an amount is read as a fraction, and the file is refused unless its other amounts bear that out.
 */
final class NumberStyle {
    private static final int MAX_LENGTH = 80;
    private static final Pattern SPACED = Pattern.compile("[1-9]\\d{0,2}([ '\u00a0\u202f\u2019]\\d{3})+([.,]\\d+)?");
    private static final Pattern COMMA_GROUPED = Pattern.compile("[1-9]\\d{0,2}(,\\d{3})+(\\.\\d+)?");
    private static final Pattern POINT_GROUPED = Pattern.compile("[1-9]\\d{0,2}(\\.\\d{3})+(,\\d+)?");
    private static final Pattern NOT_DIGIT_OR_MARK = Pattern.compile("[^\\d.,]");
    private static final Pattern EXPONENT = Pattern.compile("[\\d.,]+[eE][+-]?\\d+");

    /** How spreadsheets and scripts write a small tick or lot, such as 1E-08. With more digits, some may be rounded off. */
    private static final Pattern SMALL_POWER = Pattern.compile("[1-9][eE]-\\d\\d?");

    /** Makes the error for the cell being read. */
    private final Function<String, CommandException> fault;

    private final boolean pointsMayGroup;
    private char decimalMark;
    private char doubtedMark;
    private @Nullable CommandException doubt;

    /** Only commas between the columns show that the decimal mark is a point. Elsewhere points may group thousands. */
    NumberStyle(char separator, Function<String, CommandException> fault) {
        this.pointsMayGroup = separator != ',';
        this.fault = fault;
    }

    /** In any style, and also if it would be refused as doubtful. */
    static boolean looksLikeNumber(String text) {
        String digits = unsigned(text);
        return digits.matches("[0-9.,]+")
                || SPACED.matcher(digits).matches()
                || EXPONENT.matcher(digits).matches();
    }

    static boolean isCommaGrouped(String text) {
        return COMMA_GROUPED.matcher(unsigned(text)).matches();
    }

    void parse(String text, Amount into) {
        if (text.length() > MAX_LENGTH) {
            throw fault.apply("is too long for a number");
        }
        if (into.parsePlain(text)) {
            noteMark(text, '.');
            return;
        }
        boolean negative = text.startsWith("-");
        String digits = unsigned(text);
        if (!into.parsePlain(normalize(digits))) {
            throw fault.apply(
                    EXPONENT.matcher(digits).matches()
                            ? "has an exponent, which may hide lost digits; write it in full"
                            : "is not a number");
        }
        if (negative) {
            into.negate();
        }
    }

    /** Call at the end of the file. */
    void checkNoDoubtRemains() {
        if (doubt != null && decimalMark != doubtedMark) {
            throw doubt;
        }
    }

    private static String unsigned(String text) {
        return text.startsWith("-") || text.startsWith("+") ? text.substring(1) : text;
    }

    private String normalize(String text) {
        if (SMALL_POWER.matcher(text).matches()) {
            return new BigDecimal(text).toPlainString();
        }
        int comma = text.indexOf(',');
        int point = text.indexOf('.');
        boolean oneMark = (comma < 0 || point < 0) && comma == text.lastIndexOf(',') && point == text.lastIndexOf('.');
        if (!oneMark && COMMA_GROUPED.matcher(text).matches()) {
            settle('.');
            return text.replace(",", "");
        }
        if (!oneMark && POINT_GROUPED.matcher(text).matches() && (pointsMayGroup || comma >= 0)) {
            settle(',');
            return text.replace(".", "").replace(',', '.');
        }
        if (!oneMark) {
            return text;
        }
        noteMark(text, comma < 0 ? '.' : ',');
        String ungrouped =
                SPACED.matcher(text).matches() ? NOT_DIGIT_OR_MARK.matcher(text).replaceAll("") : text;
        return ungrouped.replace(',', '.');
    }

    private void noteMark(String text, char mark) {
        int at = text.indexOf(mark);
        if (at < 0) {
            return;
        }
        boolean mayGroup = at >= 1 && at <= 3 && text.length() - at == 4 && text.charAt(0) != '0';
        if (!mayGroup || (mark == '.' && !pointsMayGroup)) {
            settle(mark);
        } else if (doubt == null) {
            doubtedMark = mark;
            doubt = fault.apply("could mean " + text.replace(String.valueOf(mark), "") + " or a fraction; write "
                    + text.replace(String.valueOf(mark), "") + " or " + text.replace(mark, '.') + "0");
        } else if (doubtedMark != mark) {
            throw doubt;
        }
    }

    private void settle(char mark) {
        if (decimalMark != 0 && decimalMark != mark) {
            throw fault.apply("has another decimal mark than earlier numbers; use a point throughout");
        }
        decimalMark = mark;
    }
}
