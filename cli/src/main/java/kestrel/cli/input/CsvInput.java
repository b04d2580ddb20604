package kestrel.cli.input;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cli.input.SecondReading.Use;
import kestrel.client.Amount;
import kestrel.client.Step;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Words;
import kestrel.protocol.operate.Declined;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One pass over a CSV file as people save it, with typed cells. Every error names its line and column. */
final class CsvInput {
    private static final String SEPARATORS = ",;\t|";
    private static final int SAMPLE_BYTES = 64 * 1024;
    private static final int MAX_TITLE_ROWS = 20;
    private static final int MAX_QUOTED_CHARACTERS = 40;
    /** Odd, since some files have every other line empty. */
    private static final int PROGRESS_LINES = 10_001;

    private static final Pattern TOTALS = Pattern.compile(
            "((grand|sub)[ ._-]?)?(totals?|totale|totaal|totaux|sum|summe|somme|suma|gesamt|count|average)( .*|:)?",
            Pattern.CASE_INSENSITIVE);

    private record Layout(char separator, long headerLine, List<String> names) {}

    private final Path file;
    private final Header header;
    private final Layout layout;
    private final int[] places;
    private final NumberStyle style;
    private final Amount amount = new Amount();
    private final SecondReading secondReading;

    private int numberColumn;
    private Rows.Row row;

    private CsvInput(Path file, Header header, Layout layout) {
        this.file = file;
        this.header = header;
        this.layout = layout;
        row = new Rows.Row(layout.headerLine(), layout.names());
        places = header.all().stream().mapToInt(layout.names()::indexOf).toArray();
        style = new NumberStyle(layout.separator(), problem -> badValue(numberColumn, problem));
        secondReading = new SecondReading(header, layout.names(), layout.separator());
    }

    /** Hands over each row. A fault may show only at the end, so the caller must not act on any row before then. */
    static void read(Path file, Header header, Consumer<CsvInput> eachRow) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] sample = in.readNBytes(SAMPLE_BYTES);
            Layout layout = findHeader(file, header, sample);
            Ending whole = new Ending(new SequenceInputStream(new ByteArrayInputStream(sample), in));
            new CsvInput(file, header, layout).readRows(whole, eachRow);
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        }
    }

    static boolean isLabelOfTotals(String cell) {
        return TOTALS.matcher(cell).matches();
    }

    long line() {
        return row.line();
    }

    boolean has(int column) {
        return !cell(column).isEmpty();
    }

    /** A name, of which {@code isKnown} tells the others that the column could hold. */
    String name(int column, Predicate<String> isKnown) {
        return use(column, Use.name(isKnown));
    }

    String text(int column) {
        return use(column, Use.FREE_TEXT);
    }

    /** One side of a quote. */
    String levels(int column) {
        return use(column, Use.LEVELS);
    }

    boolean hasColumn(int column) {
        return places[column] >= 0;
    }

    /** Whether the row has such a heading and cell in a column that is ignored. */
    boolean ignores(BiPredicate<String, String> wanted) {
        return IntStream.range(0, layout.names().size())
                .filter(place -> !header.all().contains(layout.names().get(place)))
                .anyMatch(place -> wanted.test(layout.names().get(place), cellAt(place)));
    }

    private String use(int column, Use use) {
        String text = cell(column);
        if (text.isEmpty()) {
            throw fault(column, "is empty");
        }
        secondReading.note(places[column], use);
        return text;
    }

    /** Valid until the next number is read. */
    Amount amount(int column) {
        return number(column, Use.AMOUNT);
    }

    /** A tick or a lot. */
    Amount step(int column) {
        return number(column, Use.STEP);
    }

    /** One of several in a cell that has been read as {@link #levels}. */
    Amount amount(int column, String part) {
        numberColumn = column;
        style.parse(part, amount);
        return amount;
    }

    private Amount number(int column, Use use) {
        numberColumn = column;
        style.parse(use(column, use), amount);
        return amount;
    }

    long integer(int column, long min, long max) {
        long value = number(column, Use.INTEGER).count(Step.ONE);
        if (value < min || value > max || (value == 0 && amount.value().signum() != 0)) {
            throw badValue(
                    column,
                    "is not a whole number from " + min + " to " + max
                            + (cell(column).matches(".*[.,][0-9]{3}") ? "; leave out any thousands separator" : ""));
        }
        return value;
    }

    <E extends Enum<E>> E word(int column, E[] choices) {
        E word = choose(name(column, other -> choose(other, choices) != null), choices);
        if (word == null) {
            throw badValue(
                    column,
                    "is not one of " + Arrays.stream(choices).map(Words::of).collect(Collectors.joining(", ")));
        }
        return word;
    }

    private static <E extends Enum<E>> @Nullable E choose(String text, E[] choices) {
        for (E choice : choices) {
            if (choice.name().equalsIgnoreCase(text)) {
                return choice;
            }
        }
        return null;
    }

    CommandException badValue(int column, String problem) {
        return fault(column, quote(cell(column)) + " " + problem);
    }

    private CommandException fault(int column, String problem) {
        return fault(row.line(), places[column], problem);
    }

    private CommandException fault(long line, int place, String problem) {
        String name = place < layout.names().size() ? layout.names().get(place) : "";
        return new CommandException("%s: line %d, column %d%s: %s"
                .formatted(file, line, place + 1, name.matches("\\w+") ? " (" + name + ")" : "", problem));
    }

    private String cell(int column) {
        return cellAt(places[column]);
    }

    private String cellAt(int place) {
        return place >= 0 && place < row.cells().size() ? row.cells().get(place) : "";
    }

    private void readRows(Ending in, Consumer<CsvInput> eachRow) {
        checkColumnNames();
        Progress progress = new Progress("lines checked in " + file, 0);
        Rows rows = new Rows(in, layout.separator());
        try {
            rows.forEach(next -> {
                if (next.line() > layout.headerLine()) {
                    row = next;
                    take(eachRow);
                }
                if (next.line() % PROGRESS_LINES == 0) {
                    progress.update(next.line());
                }
            });
        } catch (JacksonException e) {
            throw fault(rows.broken().line(), rows.broken().cells().size(), "is not CSV in UTF-8: " + firstLine(e));
        }
        if (row.cells().size() < layout.names().size() && !in.isLineBreak()) {
            throw fault(row.line(), row.cells().size(), "is missing, so the file looks cut off");
        }
        style.checkNoDoubtRemains();
    }

    private void take(Consumer<CsvInput> eachRow) {
        try {
            checkNoStrayCells();
            eachRow.accept(this);
            checkOneReading();
        } catch (Declined e) {
            throw new CommandException(file + ": line " + row.line() + ": " + e.getMessage(), e);
        } catch (CommandException e) {
            // A row of totals fails on whichever cell is read first, which would not name the cause.
            String label = row.cells().stream()
                    .filter(cell -> !cell.isEmpty())
                    .findFirst()
                    .orElse("");
            throw isLabelOfTotals(label) && !String.valueOf(e.getMessage()).contains("totals")
                    ? new CommandException(e.getMessage() + "; if this is a row of totals, delete it", e)
                    : e;
        }
    }

    private void checkColumnNames() {
        List<String> names = layout.names();
        for (int place = 0; place < names.size(); place++) {
            String name = names.get(place);
            if (header.all().contains(name)) {
                if (names.indexOf(name) != place) {
                    throw fault(layout.headerLine(), place, "appears twice");
                }
            } else if (!name.isEmpty()) {
                List<String> meant = header.meantBy(name, names);
                if (!meant.isEmpty()) {
                    throw fault(layout.headerLine(), place, "is not known; is it " + String.join(" or ", meant) + "?");
                }
                Progress.say(file + ": ignoring column " + quote(name));
            }
        }
    }

    /** A cell with no heading is usually the second half of a number with a comma in it, or was pushed there by one. */
    private void checkNoStrayCells() {
        List<String> names = layout.names();
        for (int place = row.cells().size() - 1; place > 0; place--) {
            if (place < names.size() && !names.get(place).isEmpty()) {
                break;
            }
            if (!row.cells().get(place).isEmpty()) {
                throw fault(row.line(), place, quote(row.cells().get(place)) + " has no heading above it");
            }
        }
        if (row.cells().size() > names.size()) {
            throw fault(
                    row.line(),
                    names.size(),
                    "has no heading above it, so a number in this row may have been cut in two at a '"
                            + layout.separator() + "'; give every row as many cells as the header");
        }
    }

    private void checkOneReading() {
        int cut = secondReading.findCut(row.cells());
        if (cut != SecondReading.NONE) {
            throw fault(
                    row.line(),
                    cut,
                    quote(cellAt(cut) + layout.separator() + cellAt(cut + 1))
                            + " could be one cell or two, and the row makes sense either way; for one, write 12.50 and not"
                            + " 12,50, or put text in quotes; for two, end a whole amount with .0, or keep only the columns"
                            + " that this file needs and give every row as many cells as the header");
        }
    }

    /** Tries each separator on the start of the file, and takes the one under which a row names the columns. */
    private static Layout findHeader(Path file, Header header, byte[] sample) {
        List<String> fewestMissing = header.required();
        long bestLine = 1;
        String unreadable = "";
        for (int i = 0; i < SEPARATORS.length(); i++) {
            char separator = SEPARATORS.charAt(i);
            try {
                Rows rows = new Rows(new ByteArrayInputStream(sample), separator);
                Rows.Row row;
                for (int seen = 0; seen < MAX_TITLE_ROWS && (row = rows.next()) != null; seen++) {
                    List<String> names =
                            row.cells().stream().map(Header::normalize).toList();
                    List<String> missing = header.missingFrom(names);
                    if (missing.isEmpty()) {
                        return new Layout(separator, row.line(), names);
                    }
                    if (missing.size() < fewestMissing.size()) {
                        fewestMissing = missing;
                        bestLine = row.line();
                    }
                    if (looksLikeData(row.cells())) {
                        break;
                    }
                }
            } catch (JacksonException e) {
                unreadable = i == 0 ? " (it is not CSV in UTF-8: " + firstLine(e) + ")" : unreadable;
            }
        }
        throw new CommandException(
                fewestMissing.size() < header.required().size()
                        ? "%s: line %d: the header has no column %s; expected %s"
                                .formatted(file, bestLine, String.join(", ", fewestMissing), header)
                        : "%s: line 1, column 1: expected the header %s%s".formatted(file, header, unreadable));
    }

    /** Rows above the header are skipped as titles, which must never happen to data. */
    private static boolean looksLikeData(List<String> cells) {
        return cells.stream().filter(NumberStyle::looksLikeNumber).count() >= 2;
    }

    private static String firstLine(JacksonException e) {
        return String.valueOf(e.getOriginalMessage()).lines().findFirst().orElse("");
    }

    private static String quote(String text) {
        String shown = text.length() > MAX_QUOTED_CHARACTERS ? text.substring(0, MAX_QUOTED_CHARACTERS) + "..." : text;
        return "'" + shown.replaceAll("\\p{C}", "?") + "'";
    }

    /** Remembers how the stream ended. */
    private static final class Ending extends FilterInputStream {
        private byte last;

        Ending(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = in.read(into, offset, length);
            // Zeros are passed over, since they fill up every ASCII character of UTF-16.
            for (int at = offset + count - 1; at >= offset; at--) {
                if (into[at] != 0) {
                    last = into[at];
                    break;
                }
            }
            return count;
        }

        boolean isLineBreak() {
            return last == '\n' || last == '\r';
        }
    }
}
