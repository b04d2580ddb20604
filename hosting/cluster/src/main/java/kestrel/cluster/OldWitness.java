package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.UUID;
import kestrel.protocol.Sites;
import kestrel.replication.site.WitnessFiles;

/**
 * The witness of the two sites that a restored venue takes the place of. Their standby could otherwise be promoted beside it. A restore
 * only notes the witness, and it is told before the venue first trades or pays out.
 */
public final class OldWitness {
    static final String CREDENTIAL = "old-witness";

    private OldWitness() {}

    public static void note(ClusterFolder restored, Sites old) {
        if (!old.hasStandby()) {
            return;
        }
        Path file = restored.credentialFile(CREDENTIAL);
        try {
            DurableFiles.write(
                    file,
                    """
                    version = %s
                    pairing = "%016x"
                    witness = "%s"
                    handed_over = %s
                    """.formatted(
                            TomlFile.VERSION, old.pairing(), old.witness(), old.stage() == Sites.Stage.HANDED_OVER),
                    DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
        Progress.say("the old venue had a standby site, so this one opens only once the witness " + old.witness()
                + " shows that that was not promoted");
    }

    /** Returns once neither old site can be promoted or renew a lease. Throws if that cannot be. */
    static void tell(ClusterFolder restored) {
        Path file = restored.credentialFile(CREDENTIAL);
        if (Files.notExists(file)) {
            return;
        }
        TomlFile noted = TomlFile.read(file, toml -> toml);
        try {
            if (noted.flag("handed_over")
                    || !open(restored, noted.text("witness"), HexFormat.fromHexDigitsToLong(noted.text("pairing")))
                            .endBothSites()) {
                throw new CommandException("it has moved to its standby site, which no notice reaches");
            }
        } catch (UncheckedIOException e) {
            throw new CommandException(
                    "its witness " + noted.text("witness") + " cannot be reached: " + e.getMessage(), e);
        }
    }

    private static WitnessFiles open(ClusterFolder restored, String name, long pairing) {
        return new WitnessFiles(
                WitnessPlace.open(restored, name), pairing, UUID.randomUUID().toString());
    }
}
