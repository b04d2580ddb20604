package kestrel.checker.spread;

import java.io.IOException;
import java.io.OutputStream;

/** Opens the writing ends of a check's streams. Whoever provides them closes them, which frees any thread that waits on one. */
@FunctionalInterface
public interface Outlets {
    OutputStream open(Route route) throws IOException;
}
