package kestrel.checker.spread;

import java.io.IOException;
import java.io.InputStream;

/**
 * Opens the reading ends of the streams between the stages of a check that is spread over machines. {@link Outlets}
 * opens the writing ends.
 */
@FunctionalInterface
public interface Inlets {
    /** Waits for the writer to open the stream. */
    InputStream open(Route route) throws IOException;
}
