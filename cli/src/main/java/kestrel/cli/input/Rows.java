package kestrel.cli.input;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** The rows of a CSV stream that are not empty, as trimmed cells with their line numbers. */
final class Rows implements AutoCloseable {
    private static final CsvMapper MAPPER = new CsvMapper();

    private final JsonParser parser;
    private final List<String> cells = new ArrayList<>();
    private long line;
    private long nextLine = 1;

    Rows(InputStream in, char separator) {
        parser = MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(separator))
                .createParser(in);
    }

    boolean next() {
        boolean filled = false;
        while (!filled) {
            line = nextLine++;
            cells.clear();
            if (parser.nextToken() == null) {
                return false;
            }
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                String cell = parser.getString();
                for (int at = cell.indexOf('\n'); at >= 0; at = cell.indexOf('\n', at + 1)) {
                    nextLine++;
                }
                cells.add(trim(cell));
                filled |= !cells.getLast().isEmpty();
            }
        }
        return true;
    }

    List<String> cells() {
        return cells;
    }

    long line() {
        return line;
    }

    @Override
    public void close() {
        parser.close();
    }

    private static String trim(String cell) {
        return cell.replace('\u00a0', ' ').strip();
    }
}
