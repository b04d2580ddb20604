package kestrel.platform;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one end encrypts its connections. The end that connects checks that the other's certificate names the host that
 * it dialled.
 *
 * @param pems asked for each connection, on any thread, so that certificates can change while it listens
 */
public record Tls(Supplier<Pems> pems) {
    /**
     * As a supplier, they never change.
     *
     * @param authority the certificates to trust, or null for those that the JDK trusts
     * @param identity what a listener presents: its certificate chain and its PKCS #8 key
     */
    public record Pems(@Nullable String authority, @Nullable String identity) implements Supplier<Pems> {
        @Override
        public Pems get() {
            return this;
        }

        /** Leaves the key out. */
        @Override
        public String toString() {
            return "PEM";
        }
    }

    public Tls(@Nullable String authority, @Nullable String identity) {
        this(new Pems(authority, identity));
    }

    public @Nullable String authority() {
        return pems.get().authority();
    }
}
