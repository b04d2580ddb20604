package kestrel.cli.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import kestrel.client.Step;
import kestrel.client.TextBuffer;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Writes millions of rows a second without allocating. Fields are numbers, fixed words and listed names, so none needs
 * quoting, and text that would need it, or could be taken for a spreadsheet formula, is refused.
 */
public final class CsvOutput implements AutoCloseable {
    private static final int FLUSH_BYTES = 64 * 1024;

    private static final Pattern PLAIN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/:-]*");

    private final OutputStream out;
    private final String name;
    private final TextBuffer buffer = new TextBuffer(2 * FLUSH_BYTES);
    private boolean inRow;
    private long rows = -1;
    private @Nullable Progress progress;

    CsvOutput(OutputStream out, String name, String header) {
        this(out, name);
        header.chars().forEach(this::put);
        endRow();
    }

    private CsvOutput(OutputStream out, String name) {
        this.out = out;
        this.name = name;
    }

    /** Rows with no header, to {@link #append} to another output. */
    public static CsvOutput toMemory(ByteArrayOutputStream rows) {
        return new CsvOutput(rows, "memory");
    }

    public static CsvOutput toStandardOutput(String header) {
        return new CsvOutput(new StandardOutput(), StandardOutput.NAME, header);
    }

    public static CsvOutput toFile(Path file, String header) {
        try {
            return new CsvOutput(Files.newOutputStream(file), file.toString(), header);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    public CsvOutput withProgress(Progress rowsWritten) {
        progress = rowsWritten;
        return this;
    }

    public CsvOutput empty() {
        if (inRow) {
            put(',');
        }
        inRow = true;
        return this;
    }

    public CsvOutput empty(int columns) {
        for (int left = columns; left > 0; left--) {
            empty();
        }
        return this;
    }

    /** Any text, in quotes. A control character becomes a question mark, and what could start a formula gets an apostrophe. */
    public CsvOutput quoted(String text) {
        empty();
        String plain = text.replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
        String cell = '"' + (plain.matches("[\\p{L}0-9].*|") ? "" : "'") + plain.replace("\"", "\"\"") + '"';
        for (byte each : cell.getBytes(StandardCharsets.UTF_8)) {
            put(each);
        }
        return this;
    }

    /** As {@link #quoted}, but without quotes where it is plainly safe. */
    public CsvOutput anyText(String text) {
        return PLAIN.matcher(text).matches() ? text(text) : quoted(text);
    }

    public CsvOutput text(String text) {
        empty();
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            boolean plain = next < 128 && Character.isLetterOrDigit(next);
            if (!plain && (i == 0 || "._-/:".indexOf(next) < 0)) {
                throw new IllegalArgumentException("not safe to export: " + text);
            }
            put(next);
        }
        return this;
    }

    public CsvOutput number(long value) {
        return decimal(value, 0);
    }

    /** Writes {@code unscaled / 10^scale}, with no exponent and no trailing zeros. */
    public CsvOutput decimal(long unscaled, int scale) {
        empty();
        buffer.decimal(unscaled, scale);
        return this;
    }

    /** Writes a number of ticks, lots or units as the amount that it stands for. */
    public CsvOutput multiple(long count, Step step) {
        empty();
        buffer.multiple(count, step);
        return this;
    }

    public CsvOutput decimal(BigDecimal value) {
        empty();
        buffer.decimal(value);
        return this;
    }

    public void endRow() {
        put('\n');
        inRow = false;
        rows++;
        if (buffer.size() >= FLUSH_BYTES) {
            flush();
            if (progress != null) {
                progress.update(rows);
            }
        }
    }

    /** Writes whole rows that {@link #toMemory} has made. */
    public void append(ByteArrayOutputStream more) {
        flush();
        try {
            more.writeTo(out);
        } catch (IOException e) {
            throw CommandException.cannot("write", name, e);
        }
    }

    public void flush() {
        try {
            out.write(buffer.array(), 0, buffer.size());
        } catch (IOException e) {
            throw CommandException.cannot("write", name, e);
        } finally {
            buffer.clear();
        }
    }

    @Override
    public void close() {
        try (out) {
            flush();
        } catch (IOException e) {
            throw CommandException.cannot("write", name, e);
        }
    }

    private void put(int character) {
        buffer.put(character);
    }
}
