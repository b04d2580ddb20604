package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.pipeline.spec.Secrets;

/** The file among a cluster's credentials that holds its {@link Secrets}. */
public record SecretFile(Path path) {
    public static SecretFile of(ClusterFolder folder) {
        return new SecretFile(folder.credentialFile("cluster"));
    }

    public Secrets read() {
        return TomlFile.read(path, toml -> {
            String newest = toml.text("secret");
            String previous = toml.has("previous") ? toml.text("previous") : null;
            if (newest.isEmpty() || "".equals(previous)) {
                throw new CommandException("a secret is empty");
            }
            String origin = toml.has("origin") ? toml.text("origin") : newest;
            return new Secrets(newest, previous, origin, toml.has("signing") ? toml.text("signing") : origin);
        });
    }

    /** Refuses a file that does not follow from the secrets in use, since that would cut a running process off. */
    Secrets readAfter(Secrets inUse) {
        Secrets next = read();
        if (!next.origin().equals(inUse.origin())) {
            throw new CommandException(path + " is another cluster's, or was not made by kestrel secret");
        }
        return next;
    }

    /** The newest comes last, so that a copy of the file cannot be read until it is whole. */
    public void write(Secrets secrets) {
        String previous = secrets.previous() == null ? "" : "previous = \"" + secrets.previous() + "\"\n";
        String toml = "version = " + TomlFile.VERSION + "\nid = \"cluster\"\norigin = \"" + secrets.origin() + "\"\n"
                + "signing = \"" + secrets.signing() + "\"\n" + previous + "secret = \"" + secrets.newest() + "\"\n";
        try {
            DurableFiles.replace(path, toml, DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", path, e);
        }
    }

    /** Makes a new secret, and keeps the present one beside it. */
    public void add() {
        Secrets now = read();
        if (now.previous() != null) {
            throw new CommandException("the secret is being changed already; finish that with kestrel secret retire");
        }
        write(new Secrets(Credential.generate("cluster").secret(), now.newest(), now.origin(), now.signing()));
    }
}
