package kestrel.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import kestrel.cli.input.Step;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import org.jspecify.annotations.Nullable;

/**
 * Writes millions of rows a second without allocating. Fields are numbers, fixed words and listed names, so none needs
 * quoting, and text that would need it, or could be taken for a spreadsheet formula, is refused.
 */
final class CsvOutput implements AutoCloseable {
    private static final int FLUSH_BYTES = 64 * 1024;
    private static final int MAX_DIGITS = 19;

    private final OutputStream out;
    private final String name;
    private final byte[] digits = new byte[MAX_DIGITS];
    private byte[] buffer = new byte[2 * FLUSH_BYTES];
    private int size;
    private boolean inRow;
    private long rows = -1;
    private @Nullable Progress progress;

    CsvOutput(OutputStream out, String name, String header) {
        this.out = out;
        this.name = name;
        header.chars().forEach(this::put);
        endRow();
    }

    static CsvOutput toStandardOutput(String header) {
        return new CsvOutput(new StandardOutput(), "standard output", header);
    }

    static CsvOutput toFile(Path file, String header) {
        try {
            return new CsvOutput(Files.newOutputStream(file), file.toString(), header);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    CsvOutput withProgress(Progress rowsWritten) {
        progress = rowsWritten;
        return this;
    }

    CsvOutput empty() {
        if (inRow) {
            put(',');
        }
        inRow = true;
        return this;
    }

    CsvOutput text(String text) {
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

    CsvOutput number(long value) {
        return decimal(value, 0);
    }

    /** Writes {@code unscaled / 10^scale}, with no exponent and no trailing zeros. */
    CsvOutput decimal(long unscaled, int scale) {
        empty();
        if (unscaled == 0) {
            put('0');
            return this;
        }
        if (unscaled < 0) {
            put('-');
        }
        int count = 0;
        int places = scale;
        for (long rest = unscaled; rest != 0; rest /= 10) {
            int digit = (int) Math.abs(rest % 10);
            if (digit == 0 && count == 0 && places > 0) {
                places--;
            } else {
                digits[count++] = (byte) digit;
            }
        }
        for (int place = Math.max(count - 1, places); place >= 0; place--) {
            put(place < count ? '0' + digits[place] : '0');
            if (place == places && place > 0) {
                put('.');
            }
        }
        for (int zero = places; zero < 0; zero++) {
            put('0');
        }
        return this;
    }

    /** Writes a number of ticks, lots or units as the amount that it stands for. */
    CsvOutput multiple(long count, Step step) {
        long unscaled = count * step.unscaled();
        if (step.unscaled() != 0 && Math.multiplyHigh(count, step.unscaled()) == unscaled >> 63) {
            return decimal(unscaled, step.scale());
        }
        return decimal(step.size().multiply(BigDecimal.valueOf(count)));
    }

    CsvOutput decimal(BigDecimal value) {
        empty();
        value.stripTrailingZeros().toPlainString().chars().forEach(this::put);
        return this;
    }

    void endRow() {
        put('\n');
        inRow = false;
        rows++;
        if (size >= FLUSH_BYTES) {
            flush();
            if (progress != null) {
                progress.update(rows);
            }
        }
    }

    void flush() {
        try {
            out.write(buffer, 0, size);
        } catch (IOException e) {
            throw CommandException.cannot("write", name, e);
        } finally {
            size = 0;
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
        if (size == buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * size);
        }
        buffer[size++] = (byte) character;
    }

    /** Stays open, and does not hide a full disk or a closed pipe as {@code PrintStream} does. */
    private static final class StandardOutput extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            System.out.write(bytes, offset, length);
            if (System.out.checkError()) {
                throw new IOException("it is closed or full");
            }
        }
    }
}
