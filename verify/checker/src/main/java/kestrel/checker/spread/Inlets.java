package kestrel.checker.spread;

import java.io.IOException;
import java.io.InputStream;

/** The counterpart of {@link Outlets}. */
@FunctionalInterface
public interface Inlets {
    /** Waits for the writer to open the stream. */
    InputStream open(Route route) throws IOException;
}
