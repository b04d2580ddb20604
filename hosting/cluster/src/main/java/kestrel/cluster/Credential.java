package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import kestrel.runtime.FolderDisk;

/** A secret with its name, kept in a file of its own so that it can be handed out alone. */
public record Credential(String id, String secret) {
    private static final int SECRET_BYTES = 32;

    public static Credential generate(String id) {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return new Credential(id, HexFormat.of().formatHex(secret));
    }

    static Credential read(Path file) {
        return TomlFile.read(file, toml -> new Credential(toml.text("id"), toml.text("secret")));
    }

    /** A file that a user names. It must be private to its owner, or the secret may no longer be one. */
    public static Credential readPrivate(Path file) {
        try {
            String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
            if (!permissions.endsWith("------")) {
                throw new CommandException(file + " is open to other users (" + permissions
                        + "); run chmod 600 on it, or revoke the key if they may have read it");
            }
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        }
        return read(file);
    }

    /** Makes a secret, and saves it in a new file that only its owner can read. */
    public static Credential create(String id, Path file) {
        Credential made = generate(id);
        made.saveNew(file);
        return made;
    }

    public void saveNew(Path file) {
        try {
            Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
            FolderDisk.createFolders(folder, DurableFiles.permitting(DurableFiles.PRIVATE_FOLDER));
            Files.createFile(file, DurableFiles.permitting(DurableFiles.PRIVATE));
            DurableFiles.write(file, toml(), DurableFiles.PRIVATE);
            new FolderDisk(folder).syncFolder("");
        } catch (IOException e) {
            throw CommandException.cannot("create", file, e);
        }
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
