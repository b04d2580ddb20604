package kestrel.cli.input;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** The rows of a CSV stream that are not empty, as trimmed cells with their line numbers. The caller closes the stream. */
final class Rows {
    record Row(long line, List<String> cells) {}

    /** Rows, and what kept the next one from being read. */
    private record Block(List<Row> rows, @Nullable JacksonException failure) {}

    private static final CsvMapper MAPPER = new CsvMapper();
    private static final int BLOCK_ROWS = 4096;

    private final JsonParser parser;
    private Row latest = new Row(1, List.of());
    private long nextLine = 1;

    Rows(InputStream in, char separator) {
        parser = MAPPER.reader(CsvSchema.emptySchema().withColumnSeparator(separator))
                .createParser(in);
    }

    /** Null at the end. */
    @Nullable
    Row next() {
        boolean filled = false;
        while (!filled) {
            List<String> cells = new ArrayList<>(latest.cells.size());
            latest = new Row(nextLine++, cells);
            if (parser.nextToken() == null) {
                return null;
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
        return latest;
    }

    /** Splitting the text costs as much as using it, so another thread splits one block ahead. */
    void forEach(Consumer<Row> action) {
        Block block = nextBlock();
        while (block.rows.size() == BLOCK_ROWS) {
            CompletableFuture<Block> ahead = CompletableFuture.supplyAsync(this::nextBlock);
            block.rows.forEach(action);
            block = ahead.join();
        }
        block.rows.forEach(action);
        if (block.failure != null) {
            throw block.failure;
        }
    }

    /** After a failure: the row that it broke off, with the cells before it. */
    Row broken() {
        return latest;
    }

    private Block nextBlock() {
        List<Row> rows = new ArrayList<>(BLOCK_ROWS);
        try {
            for (Row row; rows.size() < BLOCK_ROWS && (row = next()) != null; ) {
                rows.add(row);
            }
            return new Block(rows, null);
        } catch (JacksonException e) {
            return new Block(rows, e);
        }
    }

    private static String trim(String cell) {
        return cell.replace('\u00a0', ' ').strip();
    }
}
