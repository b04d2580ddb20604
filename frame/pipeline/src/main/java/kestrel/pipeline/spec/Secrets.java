package kestrel.pipeline.spec;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster's processes and tools prove to each other. Two link up if they have a secret in common. As a supplier, these never change.
 *
 * @param previous the one that is being replaced, if any
 * @param origin the cluster's first secret. Once retired it opens no link, but it still marks files and signs the ledger's cursors, which are permanent
 */
public record Secrets(String newest, @Nullable String previous, String origin) implements Supplier<Secrets> {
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
