package kestrel.pipeline.spec;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's processes and tools prove to each other. Two link up if they have a secret in common. As a supplier, these never change.
 *
 * @param previous the one that is being replaced, if any
 * @param origin the cluster's first secret. Once retired it opens no link, but it still marks files
 * @param signing signs the feeds' cursors, which are permanent. It is the origin of the venue's first site
 */
public record Secrets(String newest, @Nullable String previous, String origin, String signing)
        implements Supplier<Secrets> {
    public Secrets(String newest, @Nullable String previous, String origin) {
        this(newest, previous, origin, origin);
    }

    public static Secrets first(String secret) {
        return new Secrets(secret, null, secret);
    }

    public List<String> all() {
        return previous == null ? List.of(newest) : List.of(newest, previous);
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
