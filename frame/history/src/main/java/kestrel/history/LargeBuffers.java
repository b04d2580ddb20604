package kestrel.history;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Lends the buffers for pages' long entries. A service's JVM puts an array of 64 KiB straight into the old generation, where it would
 * stay until that is full. Safe from any thread.
 */
final class LargeBuffers {
    private static final int LEAST_BYTES = 32 * 1024;
    private static final Queue<Encoder> SPARE = new ConcurrentLinkedQueue<>();

    private LargeBuffers() {}

    /** An empty one, for so many bytes. */
    static Encoder take(int bytes) {
        return bytes < LEAST_BYTES
                ? new Encoder(bytes)
                : Objects.requireNonNullElseGet(SPARE.poll(), () -> new Encoder(bytes))
                        .clear();
    }

    /** Consumes the source. */
    static Encoder copyOf(Decoder source) {
        return take(source.remaining()).raw(source);
    }

    /** Nothing may use the page afterwards. */
    static void giveBack(Page page) {
        page.entries().stream()
                .map(Page.Found::payload)
                .filter(payload -> payload.array().length >= LEAST_BYTES)
                .forEach(SPARE::add);
    }
}
