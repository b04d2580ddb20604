package kestrel.pipeline.spec;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import kestrel.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's processes and tools prove to each other. Two link up if they have a secret in common. As a supplier, these never change.
 *
 * @param previous the one that is being replaced, if any
 * @param origin hashes of the cluster's first secret, in 24 hexadecimal digits. Its files are marked by them, so they outlive that secret
 */
public record Secrets(String newest, @Nullable String previous, String origin) implements Supplier<Secrets> {
    private static final int ERA_DIGITS = 16;

    public Secrets {
        if (!origin.matches("[0-9a-f]{24}")) {
            throw new IllegalArgumentException("origin must be 24 hexadecimal digits");
        }
    }

    public static Secrets first(String secret) {
        return new Secrets(
                secret, null, Key.hash("admitted " + secret).substring(0, ERA_DIGITS) + Key.hash(secret).substring(0, 8));
    }

    public List<String> all() {
        return previous == null ? List.of(newest) : List.of(newest, previous);
    }

    /** Stands for the history of a cluster whose file names none. */
    public long era() {
        return HexFormat.fromHexDigitsToLong(origin, 0, ERA_DIGITS);
    }

    /** Tells this cluster's files in a bucket from those of one that was restored from it. */
    public String bucketSuffix() {
        return origin.substring(ERA_DIGITS);
    }

    @Override
    public Secrets get() {
        return this;
    }

    @Override
    public String toString() {
        return "secrets";
    }
}
