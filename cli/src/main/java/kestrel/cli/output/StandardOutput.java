package kestrel.cli.output;

import java.io.IOException;
import java.io.OutputStream;

/** Stays open, and does not hide a full disk or a closed pipe as {@code PrintStream} does. */
public final class StandardOutput extends OutputStream {
    public static final String NAME = "standard output";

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
