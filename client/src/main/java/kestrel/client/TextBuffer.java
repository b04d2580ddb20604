package kestrel.client;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Bytes of text that grow as needed. Numbers are written without allocating, with no exponent or trailing zeros. */
public final class TextBuffer {
    private static final int MAX_DIGITS = 19;

    private final byte[] digits = new byte[MAX_DIGITS];
    private byte[] bytes;
    private int size;

    public TextBuffer(int capacity) {
        bytes = new byte[Math.max(1, capacity)];
    }

    /** Valid up to {@link #size}, until the next write. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public TextBuffer clear() {
        size = 0;
        return this;
    }

    public TextBuffer put(int oneByte) {
        reserve(1);
        bytes[size++] = (byte) oneByte;
        return this;
    }

    /** For text that is known to be ASCII. */
    public TextBuffer ascii(String text) {
        reserve(text.length());
        for (int i = 0; i < text.length(); i++) {
            bytes[size++] = (byte) text.charAt(i);
        }
        return this;
    }

    public TextBuffer number(long value) {
        return decimal(value, 0);
    }

    /** Writes {@code unscaled / 10^scale}. */
    public TextBuffer decimal(long unscaled, int scale) {
        if (unscaled == 0) {
            return put('0');
        }
        if (unscaled < 0) {
            put('-');
        }
        int count = 0;
        int places = scale;
        long rest = unscaled;
        // Amounts in units mostly end in many zeros.
        for (; places >= 4 && rest % 10_000 == 0; places -= 4) {
            rest /= 10_000;
        }
        for (; rest != 0; rest /= 10) {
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

    public TextBuffer decimal(BigDecimal value) {
        return ascii(value.stripTrailingZeros().toPlainString());
    }

    /** Writes a number of ticks, lots or units as the amount that it stands for. */
    public TextBuffer multiple(long count, Step step) {
        long unscaled = count * step.unscaled();
        if (step.unscaled() != 0 && Math.multiplyHigh(count, step.unscaled()) == unscaled >> 63) {
            return decimal(unscaled, step.scale());
        }
        return decimal(step.size().multiply(BigDecimal.valueOf(count)));
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, StandardCharsets.UTF_8);
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
        }
    }
}
