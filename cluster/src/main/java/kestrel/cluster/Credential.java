package kestrel.cluster;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A secret with its name, kept in a file of its own so that it can be handed out alone. */
public record Credential(String id, String secret) {
    private static final int SECRET_BYTES = 32;

    static Credential generate(String id) {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return new Credential(id, HexFormat.of().formatHex(secret));
    }

    static Credential read(Path file) {
        return TomlFile.read(file, toml -> new Credential(toml.text("id"), toml.text("secret")));
    }

    String toml() {
        return "version = " + TomlFile.VERSION + "\nid = \"" + id + "\"\nsecret = \"" + secret + "\"\n";
    }

    /** Leaves the secret out. */
    @Override
    public String toString() {
        return id;
    }
}
